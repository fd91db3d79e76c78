#include "client/binding/bound_replay.hpp"

#include <algorithm>

#include "client/binding/history_page.hpp"
#include "simulation/formats/engine_upgrade.hpp"
#include "simulation/world/frame_producer.hpp"

namespace tickarena::binding {

Result<void> BoundReplay::add_page(ByteView bytes) {
  // A vector that grows holds up to three times its elements.
  if (commands_.get_byte_count() + 3 * sizeof(uint64_t) * state_hashes_.size() >
      history_bytes_max_) {
    return make_error(ErrorCode::kTooLarge,
                      "the history up to tick={} fills a replay's maximum of {} bytes; replay a "
                      "shorter range",
                      get_last_tick(), history_bytes_max_);
  }
  const Result<HistoryPage> page = parse_history_page(bytes);
  TICKARENA_RETURN_IF_ERROR(page);
  for (const auto& [tick, commands] : page->ticks) {
    for (const world::TickCommand& command : commands) {
      TICKARENA_RETURN_IF_ERROR(world::validate_engine_upgrade(command.sender, command.data));
    }
  }
  std::optional<world::World> start;
  if (cursors_.empty()) {
    auto world = page->checkpoint.empty() ? world::World::create(page->scene)
                                          : world::World::load(page->checkpoint);
    TICKARENA_RETURN_IF_ERROR(world);
    start.emplace(std::move(*world));
  }
  const Tick expected_tick = (start ? start->get_tick() : get_last_tick()).next();
  if (page->first_tick != expected_tick) {
    return make_error(ErrorCode::kMalformed, "the history page has first_tick={}, expected {}",
                      page->first_tick, expected_tick);
  }
  if (start) {
    first_tick_ = start->get_tick();
    cursors_ = std::vector(kCursorCount, *start);
    store_keyframe(*start);
  }
  state_hashes_.insert(state_hashes_.end(), page->state_hashes.begin(), page->state_hashes.end());
  for (const auto& [tick, commands] : page->ticks) {
    // The next page repeats the ticks that have no hash yet.
    if (tick >= expected_tick && tick <= get_last_tick()) {
      commands_.add_tick(tick, commands);
    }
  }
  return {};
}

Tick BoundReplay::advance_cursor(size_t cursor, Tick target) {
  world::World& world = cursors_.at(cursor);
  const auto& [keyframe_tick, keyframe] = *std::prev(keyframes_.upper_bound(target));
  if (world.get_tick() > target || world.get_tick() < keyframe_tick) {
    world = world::World(keyframe);
  } else if (world.get_tick() < target) {
    step_world(world);
    store_keyframe(world);
  }
  return world.get_tick();
}

const view::View* BoundReplay::find_view() {
  if (!view_ || view_->get_header().tick != get_world(0).get_tick()) {
    view_ = std::move(FrameProducer::create_from_world(get_world(0)).get_view());
  }
  return &*view_;
}

void BoundReplay::step_world(world::World& world) {
  const Tick tick = world.get_tick().next();
  world.run_tick(commands_.read_tick(tick));
  if (state_hashes_.at(tick.value - first_tick_.value - 1) != world.get_hash()) {
    differing_tick_ = std::min(tick, differing_tick_.value_or(tick));
  }
  if (const auto reference = world.find_match();
      reference && match_events_.size() < kEventCountMax) {
    for (const match::Event& event : reference->state.tick_events) {
      match_events_.try_emplace(event.number, tick, event);
    }
  }
}

Bytes BoundReplay::format_match_events() const {
  std::vector<std::string> events;
  events.reserve(match_events_.size());
  for (const auto& [number, entry] : match_events_) {
    events.push_back(
        match::format_event(get_world(0).find_match()->definition, entry.second, entry.first));
  }
  return fmt::format("[{}]", fmt::join(events, ","));
}

bool BoundReplay::is_keyframe_tick(Tick tick) const {
  return (tick.value - first_tick_.value) % keyframe_interval_ticks_ == 0;
}

void BoundReplay::store_keyframe(const world::World& world) {
  if (!is_keyframe_tick(world.get_tick())) {
    return;
  }
  keyframes_.try_emplace(world.get_tick(), world);
  if (keyframes_.size() >= kKeyframeCountMax) {
    keyframe_interval_ticks_ *= 2;
    std::erase_if(keyframes_, [&](const auto& entry) { return !is_keyframe_tick(entry.first); });
  }
}

}  // namespace tickarena::binding
