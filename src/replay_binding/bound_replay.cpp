#include "replay_binding/bound_replay.hpp"

#include <algorithm>

#include "simulator/frame_producer.hpp"

namespace tickarena::binding {

Result<void> BoundReplay::load_scene(ByteView scene) {
  const auto world = world::World::create(scene);
  TICKARENA_RETURN_IF_ERROR(world);
  cursors_ = std::vector(kCursorCount, *world);
  store_keyframe(*world);
  return {};
}

void BoundReplay::add_command(Tick tick, ParticipantId sender, bool is_teacher, ByteView data) {
  commands_[tick].push_back({sender, is_teacher, Bytes(data)});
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
  std::vector<world::TickCommand> commands;
  if (const auto entry = commands_.find(tick); entry != commands_.end()) {
    for (const StoredCommand& command : entry->second) {
      commands.push_back({command.sender, command.is_teacher, command.data});
    }
  }
  world.run_tick(commands);
  if (tick.value <= state_hashes_.size() && state_hashes_[tick.value - 1] != world.get_hash()) {
    differing_tick_ = std::min(tick, differing_tick_.value_or(tick));
  }
}

void BoundReplay::store_keyframe(const world::World& world) {
  if (world.get_tick().value % keyframe_interval_ticks_ != 0) {
    return;
  }
  keyframes_.try_emplace(world.get_tick(), world);
  if (keyframes_.size() >= kKeyframeCountMax) {
    keyframe_interval_ticks_ *= 2;
    std::erase_if(keyframes_, [&](const auto& entry) {
      return entry.first.value % keyframe_interval_ticks_ != 0;
    });
  }
}

}  // namespace tickarena::binding
