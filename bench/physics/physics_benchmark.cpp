#include "physics_bench/physics_benchmark.hpp"

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include <algorithm>
#include <chrono>
#include <complex>
#include <fstream>
#include <numeric>

#include "physics_bench/benchmark_scene.hpp"
#include "physics_bench/penetration.hpp"
#include "simulation/physics/instruction_set.hpp"
#include "simulation/world/frame_producer.hpp"

namespace tickarena::bench {
namespace {

using Json = nlohmann::ordered_json;

constexpr size_t kWarmupTickCount = 600;
constexpr size_t kTimedTickCount = 1200;
/// Counts, penetrations and checkpoint times are sampled at this interval.
constexpr size_t kSamplePeriod = 120;

using Samples = std::vector<double>;

double compute_mean(const Samples& samples) {
  return samples.empty() ? 0 : std::reduce(samples.begin(), samples.end()) / samples.size();
}

double compute_percentile(Samples samples, double fraction) {
  std::ranges::sort(samples);
  return samples.empty() ? 0 : samples[static_cast<size_t>(fraction * (samples.size() - 1))];
}

/// Runs `action` and, after the warm-up, appends its duration to `durations_ms`.
template <typename Action>
void time_action(size_t tick, Samples& durations_ms, const Action& action) {
  const auto start_time = std::chrono::steady_clock::now();
  action();
  const std::chrono::duration<double, std::milli> duration =
      std::chrono::steady_clock::now() - start_time;
  if (tick >= kWarmupTickCount) {
    durations_ms.push_back(duration.count());
  }
}

bool is_sample_tick(size_t tick) {
  return tick >= kWarmupTickCount && (tick + 1) % kSamplePeriod == 0;
}

bool is_command_due(size_t tick, size_t rover_index) {
  return (tick + rover_index) % BenchmarkScene::kCommandPeriod == 0;
}

double measure_anchor_distance(const physics::Engine& engine,
                               const physics::JointDefinition& joint) {
  const auto to_complex = [](physics::Vector2 vector) {
    return std::complex(physics::to_double(vector.x), physics::to_double(vector.y));
  };
  const auto locate_anchor = [&](BodyId body_id, physics::Vector2 anchor) {
    const physics::Pose pose = engine.get_pose(*engine.find_body(body_id));
    return to_complex(pose.position) +
           to_complex(anchor) * std::polar(1.0, physics::to_radians(pose.angle));
  };
  return std::abs(locate_anchor(joint.body_a, joint.anchor_a) -
                  locate_anchor(joint.body_b, joint.anchor_b));
}

Result<void> measure_stepper(BenchmarkScene scene, Json& report) {
  physics::Engine engine(scene.get_settings());
  for (const physics::BodyDefinition& body : scene.get_bodies()) {
    TICKARENA_RETURN_IF_ERROR(engine.create_body(body));
  }
  for (const physics::JointDefinition& joint : scene.get_joints()) {
    TICKARENA_RETURN_IF_ERROR(engine.create_joint(joint));
  }
  std::vector<world::ForceCommand> commands(scene.get_rovers().size());
  Samples step_ms, hash_ms, awake_counts, contact_counts, depths_mm, gaps_mm;
  uint64_t state_hash = 0;
  for (size_t tick = 0; tick < kWarmupTickCount + kTimedTickCount; ++tick) {
    for (size_t index = 0; index < commands.size(); ++index) {
      const physics::BodyIndex body_index = scene.get_rovers()[index].body_index;
      if (is_command_due(tick, index)) {
        commands[index] = scene.steer_rover(index, engine.get_body_state(body_index));
      }
      engine.apply_force(body_index, commands[index].force, commands[index].torque);
    }
    time_action(tick, step_ms, [&] { engine.step(); });
    time_action(tick, hash_ms, [&] { state_hash = engine.compute_hash(); });
    if (is_sample_tick(tick)) {
      awake_counts.push_back(engine.get_statistics().awake_body_count);
      contact_counts.push_back(engine.get_statistics().contact_count);
      collect_penetrations(engine, depths_mm);
      for (const JointId joint_id : engine.get_joint_ids()) {
        gaps_mm.push_back(1000 * measure_anchor_distance(engine, *engine.find_joint(joint_id)));
      }
    }
  }
  uint32_t escaped_count = 0;
  for (physics::BodyIndex index = 0; index < engine.get_body_index_limit(); ++index) {
    const physics::BodyDefinition body = engine.get_body_definition(index);
    escaped_count += body.type == physics::BodyType::kDynamic && scene.has_escaped(body.position);
  }
  report.update({{"mean_ms", compute_mean(step_ms)},
                 {"p99_ms", compute_percentile(step_ms, 0.99)},
                 {"hash_mean_ms", compute_mean(hash_ms)},
                 {"awake_body_count", compute_mean(awake_counts)},
                 {"contact_count", compute_mean(contact_counts)},
                 {"penetration_mean_mm", compute_mean(depths_mm)},
                 {"penetration_max_mm", compute_percentile(depths_mm, 1)},
                 {"hinge_gap_max_mm", compute_percentile(gaps_mm, 1)},
                 {"escaped_count", escaped_count},
                 {"engine_memory_bytes", engine.get_statistics().memory_bytes},
                 {"state_hash", fmt::format("{:016x}", state_hash)}});
  return {};
}

ParticipantId get_rover_owner(size_t rover_index) {
  return {static_cast<uint32_t>(rover_index + 1)};
}

/// Returns a replica in which a student has claimed each rover of `scene`.
Result<FrameProducer> create_replica(const BenchmarkScene& scene) {
  const physics::Fixed half_extent = physics::to_fixed(std::max(scene.get_half_extent(), 100.0));
  const world::Rectangle bounds{{-half_extent, -half_extent}, {half_extent, half_extent}};
  world::Scene world_scene{
      .settings = scene.get_settings(), .bounds = bounds, .rovers = {.area = bounds}};
  // The scene's bodies exclude the rovers, which have no joints.
  const auto convert_id = [&](BodyId id) {
    return BodyId{id.value - static_cast<uint32_t>(std::ranges::count_if(
                                 scene.get_rovers(),
                                 [&](const auto& rover) { return rover.body_index < id.value; }))};
  };
  for (physics::JointDefinition joint : scene.get_joints()) {
    joint.body_a = convert_id(joint.body_a);
    joint.body_b = convert_id(joint.body_b);
    world_scene.joints.push_back(joint);
  }
  const Bytes claim = world::encode_command(world::ClaimRoverCommand{});
  std::vector<world::TickCommand> claims;
  for (size_t index = 0; index < scene.get_bodies().size(); ++index) {
    const physics::BodyDefinition& body = scene.get_bodies()[index];
    if (claims.size() < scene.get_rovers().size() &&
        scene.get_rovers()[claims.size()].body_index == index) {
      world_scene.rovers.start_poses.push_back({body.position, body.angle});
      claims.push_back({.sender = get_rover_owner(claims.size()), .data = claim});
    } else {
      world_scene.bodies.push_back(body);
    }
  }
  Result<FrameProducer> replica = FrameProducer::create(world::encode_scene(world_scene));
  TICKARENA_RETURN_IF_ERROR(replica);
  Bytes frame;
  replica->run_tick(claims, frame);
  return replica;
}

/// `encoded_commands` holds the bytes to which the result refers.
std::vector<world::TickCommand> steer_rovers(BenchmarkScene& scene, const world::World& world,
                                             size_t tick, std::vector<Bytes>& encoded_commands) {
  std::vector<world::TickCommand> commands;
  const world::EngineView engine = world.get_engine();
  for (size_t index = 0; index < encoded_commands.size(); ++index) {
    if (is_command_due(tick, index)) {
      const ParticipantId owner = get_rover_owner(index);
      const physics::BodyIndex body_index =
          *engine.find_body(world.get_ownership().rovers.get_value(owner));
      encoded_commands[index] =
          world::encode_command(scene.steer_rover(index, engine.get_body_state(body_index)));
      commands.push_back({.sender = owner, .data = encoded_commands[index]});
    }
  }
  return commands;
}

/// Decodes every frame, which checks its view hash.
Result<void> measure_replica(BenchmarkScene scene, Json& report) {
  Result<FrameProducer> replica = create_replica(scene);
  TICKARENA_RETURN_IF_ERROR(replica);
  view::View viewer = replica->get_view();
  std::vector<Bytes> encoded_commands(scene.get_rovers().size());
  Samples tick_ms, encode_ms, decode_ms, copy_ms, frame_sizes;
  Bytes frame;
  for (size_t tick = 0; tick < kWarmupTickCount + kTimedTickCount; ++tick) {
    const auto commands = steer_rovers(scene, replica->get_world(), tick, encoded_commands);
    time_action(tick, tick_ms, [&] { replica->get_world().run_tick(commands); });
    time_action(tick, encode_ms, [&] { replica->encode_tick(frame); });
    Result<void> decoded;
    time_action(tick, decode_ms, [&] { decoded = viewer.apply_frame(frame); });
    TICKARENA_RETURN_IF_ERROR(decoded);
    if (tick >= kWarmupTickCount) {
      frame_sizes.push_back(frame.size());
    }
    if (is_sample_tick(tick)) {
      std::optional<FrameProducer> copy;
      time_action(tick, copy_ms, [&] { copy.emplace(*replica); });
    }
  }
  report.update({{"world_tick_mean_ms", compute_mean(tick_ms)},
                 {"encode_mean_ms", compute_mean(encode_ms)},
                 {"decode_mean_ms", compute_mean(decode_ms)},
                 {"frame_bytes_mean", compute_mean(frame_sizes)},
                 {"snapshot_bytes", viewer.save_snapshot().size()},
                 {"checkpoint_copy_median_ms", compute_percentile(copy_ms, 0.5)},
                 {"checkpoint_copy_max_ms", compute_percentile(copy_ms, 1)},
                 {"checkpoint_bytes", replica->save().size()}});
  return {};
}

}  // namespace

Result<void> run_physics_benchmark(const PhysicsOptions& options) {
  if (std::ranges::count(kPhysicsSceneNames, options.scene_name) == 0) {
    return make_error(ErrorCode::kInvalidArgument, "scene={} is not one of {}", options.scene_name,
                      fmt::join(kPhysicsSceneNames, ", "));
  }
  if (!options.instruction_set.empty()) {
    TICKARENA_RETURN_IF_ERROR(physics::select_instruction_set(options.instruction_set));
  }
  Json report = {{"scene", options.scene_name},
                 {"engine_version", physics::kNewestEngineVersion},
                 {"instruction_set", physics::get_instruction_set()}};
  const BenchmarkScene scene(options.scene_name);
  TICKARENA_RETURN_IF_ERROR(measure_stepper(scene, report));
  TICKARENA_RETURN_IF_ERROR(measure_replica(scene, report));
  const std::string text = report.dump(2) + "\n";
  fmt::print("{}", text);
  if (!(std::ofstream(options.report_file) << text << std::flush)) {
    return make_error(ErrorCode::kIoError, "cannot write report_file={}", options.report_file);
  }
  return {};
}

}  // namespace tickarena::bench
