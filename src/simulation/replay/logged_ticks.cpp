#include "simulation/replay/logged_ticks.hpp"

#include <algorithm>

#include "simulation/formats/engine_upgrade.hpp"

namespace tickarena {

void convert_commands(const LoggedCommands& logged_commands,
                      std::vector<world::TickCommand>& commands) {
  commands.clear();
  for (const pb::LoggedCommand& command : logged_commands) {
    commands.push_back({{command.participant_id()}, command.is_teacher(), command.data()});
  }
}

Result<void> validate_page(const pb::HistoryPage& page, Tick first_tick) {
  if (page.first_tick() != first_tick.value) {
    return make_error(ErrorCode::kMalformed, "the page has first_tick={}, expected {}",
                      page.first_tick(), first_tick);
  }
  if (static_cast<uint32_t>(page.state_hashes_size()) > page.tick_count()) {
    return make_error(ErrorCode::kMalformed, "the page has {} hashes for tick_count={}",
                      page.state_hashes_size(), page.tick_count());
  }
  uint64_t tick_min = page.first_tick();
  for (const pb::LoggedTick& tick : page.ticks()) {
    if (tick.tick() < tick_min || tick.tick() - page.first_tick() >= page.tick_count()) {
      return make_error(ErrorCode::kMalformed,
                        "tick={} is out of order in the page with first_tick={} and tick_count={}",
                        tick.tick(), page.first_tick(), page.tick_count());
    }
    tick_min = tick.tick() + 1;
  }
  return {};
}

Result<void> check_engine_upgrades(const pb::HistoryPage& page,
                                   physics::EngineVersion version_max) {
  for (const pb::LoggedTick& tick : page.ticks()) {
    for (const pb::LoggedCommand& command : tick.commands()) {
      const auto version = world::decode_engine_upgrade({command.participant_id()}, command.data());
      if (version && *version > version_max) {
        return make_error(ErrorCode::kUnsupportedVersion,
                          "tick={} changes to engine_version={}, but the reader has "
                          "engine_version_max={}; update the SDK or program",
                          tick.tick(), *version, version_max);
      }
    }
  }
  return {};
}

pb::HistoryPage slice_page(const pb::HistoryPage& page, Tick first_tick, Tick last_tick) {
  pb::HistoryPage slice;
  slice.set_first_tick(std::max(page.first_tick(), first_tick.value));
  if (slice.first_tick() == page.first_tick()) {
    slice.set_scene(page.scene());
    slice.set_checkpoint(page.checkpoint());
  }
  for (Tick tick{slice.first_tick()};
       tick <= last_tick && tick.value - page.first_tick() < page.tick_count();
       tick = tick.next()) {
    slice.set_tick_count(slice.tick_count() + 1);
    if (const LoggedCommands& commands = get_logged_commands(page, tick); !commands.empty()) {
      pb::LoggedTick& logged_tick = *slice.add_ticks();
      logged_tick.set_tick(tick.value);
      *logged_tick.mutable_commands() = commands;
    }
    if (const std::optional<uint64_t> hash = find_logged_hash(page, tick)) {
      slice.add_state_hashes(*hash);
    }
  }
  return slice;
}

const LoggedCommands& get_logged_commands(const pb::HistoryPage& page, Tick tick) {
  const auto entry = std::partition_point(
      page.ticks().begin(), page.ticks().end(),
      [&](const pb::LoggedTick& logged_tick) { return logged_tick.tick() < tick.value; });
  const bool is_listed = entry != page.ticks().end() && entry->tick() == tick.value;
  return (is_listed ? *entry : pb::LoggedTick::default_instance()).commands();
}

std::optional<uint64_t> find_logged_hash(const pb::HistoryPage& page, Tick tick) {
  const uint64_t index = tick.value - page.first_tick();
  if (index >= static_cast<uint64_t>(page.state_hashes_size())) {
    return std::nullopt;
  }
  return page.state_hashes(static_cast<int>(index));
}

}  // namespace tickarena
