#include "simulation/world/world.hpp"

namespace tickarena::world {
namespace {

/// Returns false for an invalid header, so that CurrentWorld reports it.
bool has_frozen_version(ByteView bytes) {
  const Result<physics::EngineVersion> version = parse_engine_version(bytes);
  return version && *version <= kNewestFrozenVersion;
}

}  // namespace

Result<World> World::create(ByteView scene_bytes) {
  const auto wrap_world = [](auto world) { return World(std::move(world)); };
  return has_frozen_version(scene_bytes) ? FrozenWorld::create(scene_bytes).map(wrap_world)
                                         : CurrentWorld::create(scene_bytes).map(wrap_world);
}

Result<World> World::load(ByteView checkpoint) {
  const auto wrap_world = [](auto world) { return World(std::move(world)); };
  return has_frozen_version(checkpoint) ? FrozenWorld::load(checkpoint).map(wrap_world)
                                        : CurrentWorld::load(checkpoint).map(wrap_world);
}

void World::save(Bytes& output) const {
  std::visit([&](const auto& world) { world.save(output); }, world_);
}

void World::run_tick(std::span<const TickCommand> commands) {
  upgrade_if_logged(commands);
  std::visit([&](auto& world) { world.run_tick(commands); }, world_);
}

void World::apply_commands(std::span<const TickCommand> commands, size_t end_index) {
  upgrade_if_logged(commands);
  std::visit([&](auto& world) { world.apply_commands(commands, end_index); }, world_);
}

void World::upgrade_if_logged(std::span<const TickCommand> commands) {
  const auto* frozen_world = std::get_if<FrozenWorld>(&world_);
  if (frozen_world != nullptr && find_engine_upgrade(commands) > kNewestFrozenVersion) {
    // Otherwise the frozen world fails the command as invalid.
    if (std::optional<WorldState> state = frozen_world->create_upgraded_state()) {
      world_ = CurrentWorld(std::move(*state));
    }
  }
}

void World::prefetch(PrefetchStage stage) const {
  if (const auto* world = std::get_if<CurrentWorld>(&world_)) {
    world->prefetch(stage);
  }
}

Tick World::get_tick() const {
  return std::visit([](const auto& world) { return world.get_tick(); }, world_);
}

uint64_t World::get_hash() const {
  return std::visit([](const auto& world) { return world.get_hash(); }, world_);
}

const TickEvents& World::get_events() const {
  return *std::visit([](const auto& world) { return &world.get_events(); }, world_);
}

bool World::is_idle() const {
  return std::visit([](const auto& world) { return world.is_idle(); }, world_);
}

EngineView World::get_engine() const {
  return std::visit([](const auto& world) { return world.get_engine(); }, world_);
}

std::string_view World::get_body_name(BodyId body_id) const {
  return std::visit([&](const auto& world) { return world.get_body_name(body_id); }, world_);
}

Result<ByteView> World::find_scene_bytes() const {
  if (const auto* world = std::get_if<CurrentWorld>(&world_)) {
    return world->get_scene_bytes();
  }
  return make_error(ErrorCode::kUnsupportedVersion, "the arena runs the older engine_version={}",
                    get_engine().get_version());
}

std::optional<BodyIdRange> World::find_scene_bodies() const {
  return std::visit([](const auto& world) { return world.find_scene_bodies(); }, world_);
}

const Rectangle& World::get_bounds() const {
  return *std::visit([](const auto& world) { return &world.get_bounds(); }, world_);
}

const Controls& World::get_controls() const {
  return *std::visit([](const auto& world) { return &world.get_controls(); }, world_);
}

std::optional<MotorTarget> World::find_motor_target(JointId joint_id) const {
  const auto* world = std::get_if<CurrentWorld>(&world_);
  return world != nullptr ? world->find_motor_target(joint_id) : std::nullopt;
}

const Ownership& World::get_ownership() const {
  return *std::visit([](const auto& world) { return &world.get_ownership(); }, world_);
}

std::optional<MatchReference> World::find_match() const {
  const auto* world = std::get_if<CurrentWorld>(&world_);
  return world != nullptr ? world->find_match() : std::nullopt;
}

Result<match::Results> World::collect_results() const {
  const std::optional<MatchReference> reference = find_match();
  if (!reference) {
    return make_error(ErrorCode::kNotFound, "the arena's scene has no match");
  }
  match::Results results{reference->definition, get_tick(), get_engine().get_step_count()};
  for (const auto& round : reference->state.past_rounds) {
    results.rounds.push_back(*round);
  }
  if (reference->state.scoreboard.status.phase >= match::Phase::kRunning) {
    results.rounds.push_back(reference->state.scoreboard);
  }
  return results;
}

std::optional<std::string> World::find_difference(const World& other_world) const {
  return std::visit(
      [&]<typename Version>(const Version& world) -> std::optional<std::string> {
        if (const auto* other = std::get_if<Version>(&other_world.world_)) {
          return world.find_difference(*other);
        }
        return fmt::format("engine_version is {} and {}", get_engine().get_version(),
                           other_world.get_engine().get_version());
      },
      world_);
}

void World::corrupt_body(bool is_awake, uint64_t seed) {
  std::visit([&](auto& world) { world.corrupt_body(is_awake, seed); }, world_);
}

}  // namespace tickarena::world
