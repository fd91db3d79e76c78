#include "world_support/recorded_arena.hpp"

#include "simulation/replay/logged_ticks.hpp"
#include "simulation/scene/scene_document.hpp"
#include "world_support/random_commands.hpp"

namespace tickarena {

RecordedArena::RecordedArena(std::string_view scene_document, uint64_t seed)
    : scene_(scene::compile_scene(scene_document).value()),
      producer_(FrameProducer::create(scene_).value()),
      random_(seed) {}

const RecordedArena::Record& RecordedArena::run_tick(uint32_t command_count_max) {
  Record& record = records_.emplace_back();
  record.logged_tick.set_tick(records_.size());
  for (uint64_t count = random_.draw_below(command_count_max + 1); count > 0; --count) {
    *record.logged_tick.add_commands() = draw_command(producer_.get_world(), random_);
  }
  std::vector<world::TickCommand> commands;
  convert_commands(record.logged_tick.commands(), commands);
  producer_.run_tick(commands, record.frame);
  record.state_hash = producer_.get_world().get_hash();
  return record;
}

pb::HistoryPage RecordedArena::make_page(Tick first_tick, Tick last_tick,
                                         Tick verified_tick) const {
  pb::HistoryPage page;
  if (first_tick.value == 1) {
    page.set_scene(scene_);
  }
  page.set_first_tick(first_tick.value);
  page.set_tick_count(last_tick.value + 1 - first_tick.value);
  page.set_committed_tick(get_tick().value);
  for (Tick tick = first_tick; tick <= last_tick; tick = tick.next()) {
    const Record& record = get_record(tick);
    if (!record.logged_tick.commands().empty()) {
      *page.add_ticks() = record.logged_tick;
    }
    if (tick <= verified_tick) {
      page.add_state_hashes(record.state_hash);
    }
  }
  return page;
}

}  // namespace tickarena
