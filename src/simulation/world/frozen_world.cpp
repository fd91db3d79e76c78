#include "simulation/world/frozen_world.hpp"

#include "simulation/frozen/world/world.hpp"
#include "simulation/world/frozen_types.hpp"
#include "simulation/world/scene_bodies.hpp"
#include "simulation/world/upgrade.hpp"

namespace tickarena::world {
namespace {

static_assert(kNewestFrozenVersion == frozen::physics::kNewestEngineVersion);

std::vector<frozen::world::TickCommand> make_frozen_commands(
    std::span<const TickCommand> commands) {
  std::vector<frozen::world::TickCommand> frozen_commands;
  frozen_commands.reserve(commands.size());
  for (const TickCommand& command : commands) {
    frozen_commands.push_back({command.sender, command.is_teacher, command.data});
  }
  return frozen_commands;
}

/// Most ticks change no owner, and a comparison costs far less than a conversion.
template <typename Key, typename Value>
void update_map(FlatMap<Key, Value>& map, const frozen::world::FlatMap<Key, Value>& frozen_map) {
  if (map.get_bytes() != frozen_map.get_bytes()) {
    map = convert_frozen(frozen_map);
  }
}

}  // namespace

FrozenWorld::FrozenWorld(frozen::world::World&& world)
    : world_(std::make_unique<frozen::world::World>(std::move(world))),
      bounds_(convert_frozen(world_->get_bounds())) {
  update_converted_state();
}

FrozenWorld::FrozenWorld(const FrozenWorld& other)
    : FrozenWorld(frozen::world::World(*other.world_)) {
  events_.is_step_unknown = other.events_.is_step_unknown;
}

FrozenWorld::FrozenWorld(FrozenWorld&& other) noexcept = default;
FrozenWorld& FrozenWorld::operator=(FrozenWorld&& other) noexcept = default;
FrozenWorld::~FrozenWorld() = default;

Result<FrozenWorld> FrozenWorld::create(ByteView scene_bytes) {
  Result<frozen::world::World> world = frozen::world::World::create(scene_bytes);
  TICKARENA_RETURN_IF_ERROR(world);
  return FrozenWorld(std::move(*world));
}

Result<FrozenWorld> FrozenWorld::load(ByteView checkpoint) {
  Result<frozen::world::World> world = frozen::world::World::load(checkpoint);
  TICKARENA_RETURN_IF_ERROR(world);
  FrozenWorld loaded(std::move(*world));
  loaded.events_.is_step_unknown =
      loaded.get_engine().get_version() < 3 && loaded.get_engine().get_step_count() != 0;
  return loaded;
}

void FrozenWorld::save(Bytes& output) const {
  world_->save(output);
}

void FrozenWorld::run_tick(std::span<const TickCommand> commands) {
  world_->run_tick(make_frozen_commands(commands));
  update_converted_state();
}

void FrozenWorld::apply_commands(std::span<const TickCommand> commands, size_t end_index) {
  world_->apply_commands(make_frozen_commands(commands), end_index);
}

std::optional<WorldState> FrozenWorld::create_upgraded_state() const {
  if (world_->get_state().tick != get_tick()) {
    return std::nullopt;
  }
  Result<WorldState> state = upgrade_state(world_->get_state());
  return state ? std::optional(std::move(*state)) : std::nullopt;
}

void FrozenWorld::update_converted_state() {
  const frozen::world::TickEvents& events = world_->get_events();
  events_ = {.command_count = events.command_count,
             .is_reset = events.is_reset,
             .has_stepped = events.has_stepped,
             .added_bodies = events.added_bodies,
             .added_joints = events.added_joints,
             .removed_bodies = events.removed_bodies,
             .removed_joints = events.removed_joints};
  for (const frozen::world::CommandResult& result : events.results) {
    events_.results.push_back(
        {result.index, static_cast<CommandStatus>(result.status), result.value});
  }
  controls_ = convert_frozen(world_->get_controls());
  const frozen::world::Ownership& ownership = world_->get_ownership();
  update_map(ownership_.body_owners, ownership.body_owners);
  update_map(ownership_.joint_owners, ownership.joint_owners);
  update_map(ownership_.rovers, ownership.rovers);
  update_map(ownership_.blocked_participants, ownership.blocked_participants);
}

Tick FrozenWorld::get_tick() const {
  return world_->get_tick();
}

uint64_t FrozenWorld::get_hash() const {
  return world_->get_hash();
}

bool FrozenWorld::is_idle() const {
  return world_->is_idle();
}

EngineView FrozenWorld::get_engine() const {
  return EngineView(world_->get_engine());
}

std::string_view FrozenWorld::get_body_name(BodyId body_id) const {
  return world_->get_body_name(body_id);
}

std::optional<BodyIdRange> FrozenWorld::find_scene_bodies() const {
  return deduce_scene_bodies(world_->get_state());
}

std::optional<std::string> FrozenWorld::find_difference(const FrozenWorld& other) const {
  return world_->find_difference(*other.world_);
}

void FrozenWorld::corrupt_body(bool is_awake, uint64_t seed) {
  world_->corrupt_body(is_awake, seed);
}

}  // namespace tickarena::world
