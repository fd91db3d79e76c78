#include "simulation/replay/replayer.hpp"

#include "simulation/replay/logged_ticks.hpp"

namespace tickarena {

Result<void> Replayer::open_page(const pb::HistoryPage& page) {
  if (!world_ && !page.checkpoint().empty()) {
    Result<world::World> world = world::World::load(page.checkpoint());
    TICKARENA_RETURN_IF_ERROR(world);
    world_.emplace(std::move(*world));
  }
  TICKARENA_RETURN_IF_ERROR(validate_page(page, get_tick().next()));
  TICKARENA_RETURN_IF_ERROR(check_engine_upgrades(page, physics::kNewestEngineVersion));
  if (!world_) {
    Result<world::World> world = world::World::create(page.scene());
    TICKARENA_RETURN_IF_ERROR(world);
    world_.emplace(std::move(*world));
  }
  return {};
}

Result<size_t> Replayer::apply_commands(const pb::HistoryPage& page, size_t first_index,
                                        const std::function<bool()>& is_interrupted) {
  // A command may search the world, which takes up to 2 ms in a crowd.
  constexpr size_t kBatchSize = 8;
  TICKARENA_RETURN_IF_ERROR(open_page(page));
  std::vector<world::TickCommand> commands;
  convert_commands(get_logged_commands(page, {page.first_tick()}), commands);
  size_t index = first_index;
  do {
    index = std::min(index + kBatchSize, commands.size());
    world_->apply_commands(commands, index);
  } while (index < commands.size() && !is_interrupted());
  return index;
}

Result<void> Replayer::replay_page(const pb::HistoryPage& page) {
  TICKARENA_RETURN_IF_ERROR(open_page(page));
  std::vector<world::TickCommand> commands;
  for (uint32_t index = 0; index < page.tick_count(); ++index) {
    const Tick tick = get_tick().next();
    convert_commands(get_logged_commands(page, tick), commands);
    world_->run_tick(commands);
    if (const std::optional<uint64_t> logged_hash = find_logged_hash(page, tick)) {
      if (*logged_hash != world_->get_hash()) {
        differing_tick_ = tick;
        return make_error(ErrorCode::kCorruptData,
                          "the replay first differs at tick={}: state_hash={:016x}, logged {:016x}",
                          tick, world_->get_hash(), *logged_hash);
      }
      ++matched_hash_count_;
    }
    if (observer_) {
      observer_(*world_);
    }
  }
  return {};
}

}  // namespace tickarena
