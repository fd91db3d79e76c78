// Usage: tick_cost prepare CASE | tick_cost measure CASE
//
// `prepare` warms up at full speed and writes the state. `measure` continues it under callgrind,
// which counts run_counted_ticks(), and prints the number of those ticks. CASE is a scene of the
// physics benchmark, `classroom_tick`, `match_tick`, or the same without rules, `no_match_tick`.

#include <fmt/core.h>

#include <algorithm>
#include <functional>
#include <iostream>
#include <iterator>

#include "base/assert.hpp"
#include "physics_bench/benchmark_scene.hpp"
#include "replica_bench/piloted_history.hpp"
#include "simulation/physics/instruction_set.hpp"
#include "simulation/replay/logged_ticks.hpp"
#include "simulation/scene/generators.hpp"
#include "simulation/world/frame_producer.hpp"
#include "team_event.hpp"

namespace tickarena::bench {
namespace {

constexpr uint32_t kWarmupTickCount = 600;
constexpr uint32_t kCountedStepCount = 30;
/// The cost of one classroom depends on the joints that its students happen to create.
constexpr uint32_t kClassroomCount = 12;
constexpr uint32_t kCountedTicksPerClassroom = 30;
constexpr uint32_t kEventWarmupTickCount = 180;
constexpr uint32_t kCountedEventTickCount = 120;

/// Tick 0 is not counted, because it allocates the scratch memory.
[[gnu::noinline]] void run_counted_ticks(uint32_t tick_count,
                                         const std::function<void(uint32_t)>& run_tick) {
  for (uint32_t tick = 1; tick <= tick_count; ++tick) {
    run_tick(tick);
  }
}

std::function<void(uint32_t)> make_stepper(BenchmarkScene& scene, physics::Engine& engine) {
  return [&, commands = std::vector<world::ForceCommand>(scene.get_rovers().size())](
             uint32_t tick) mutable {
    for (size_t index = 0; index < commands.size(); ++index) {
      const physics::BodyIndex body_index = scene.get_rovers()[index].body_index;
      if ((tick + index) % BenchmarkScene::kCommandPeriod == 0) {
        commands[index] = scene.steer_rover(index, engine.get_body_state(body_index));
      }
      engine.apply_force(body_index, commands[index].force, commands[index].torque);
    }
    engine.step();
    std::ignore = engine.compute_hash();
  };
}

Bytes prepare_scene(BenchmarkScene scene) {
  physics::Engine engine(scene.get_settings());
  for (const physics::BodyDefinition& body : scene.get_bodies()) {
    TICKARENA_ASSERT(engine.create_body(body).has_value());
  }
  const auto run_step = make_stepper(scene, engine);
  for (uint32_t tick = 0; tick < kWarmupTickCount; ++tick) {
    run_step(tick);
  }
  Bytes state;
  engine.save(state);
  return state;
}

uint32_t measure_scene(BenchmarkScene scene, ByteView state) {
  physics::Engine engine = physics::Engine::load(state).value();
  const auto run_step = make_stepper(scene, engine);
  run_step(0);
  run_counted_ticks(kCountedStepCount, run_step);
  return kCountedStepCount;
}

std::function<void(uint32_t)> make_ticker(const pb::HistoryPage& history, FrameProducer& replica) {
  return [&, commands = std::vector<world::TickCommand>(),
          frame = Bytes()](uint32_t /*tick*/) mutable {
    convert_commands(get_logged_commands(history, replica.get_world().get_tick().next()), commands);
    replica.run_tick(commands, frame);
  };
}

/// The arenas of `tickarena-bench replica --bodies 400 --rovers 28`.
Bytes prepare_classrooms() {
  constexpr uint32_t kRoverCount = 28;
  Bytes state;
  ByteWriter writer(state);
  for (uint64_t seed = 1; seed <= kClassroomCount; ++seed) {
    const pb::HistoryPage history = generate_piloted_history(
        world::encode_scene(scene::generate_scene({"field", 400, kRoverCount, seed}).value()),
        kRoverCount, kWarmupTickCount + 1 + kCountedTicksPerClassroom, seed);
    FrameProducer replica = FrameProducer::create(history.scene()).value();
    const auto run_tick = make_ticker(history, replica);
    for (uint32_t tick = 0; tick < kWarmupTickCount; ++tick) {
      run_tick(tick);
    }
    writer.write_sized_bytes(history.SerializeAsString());
    writer.write_sized_bytes(replica.save());
  }
  return state;
}

uint32_t measure_classrooms(ByteView state) {
  ByteReader reader(state);
  for (uint32_t index = 0; index < kClassroomCount; ++index) {
    pb::HistoryPage history;
    TICKARENA_ASSERT(history.ParseFromString(Bytes(reader.read_sized_bytes())));
    FrameProducer replica = FrameProducer::load(reader.read_sized_bytes()).value();
    const auto run_tick = make_ticker(history, replica);
    run_tick(0);
    run_counted_ticks(kCountedTicksPerClassroom, run_tick);
    TICKARENA_ASSERT_EQ(replica.get_world().get_hash(), *history.state_hashes().rbegin());
  }
  return kClassroomCount * kCountedTicksPerClassroom;
}

/// Also checks that the match changes no pose, and adds at most 10% to the bytes of the frames.
Bytes prepare_team_event(bool has_match) {
  constexpr uint32_t kTickCount = kEventWarmupTickCount + 1 + kCountedEventTickCount;
  Bytes state;
  std::array<size_t, 2> frame_byte_counts{};
  std::array<uint64_t, 2> engine_hashes{};
  for (const bool is_match : {false, true}) {
    const pb::HistoryPage history = generate_team_event(is_match, kTickCount);
    FrameProducer replica = FrameProducer::create(history.scene()).value();
    std::vector<world::TickCommand> commands;
    Bytes frame;
    for (const pb::LoggedTick& tick : history.ticks()) {
      convert_commands(tick.commands(), commands);
      replica.run_tick(commands, frame);
      frame_byte_counts[is_match] += tick.tick() > kEventWarmupTickCount ? frame.size() : 0;
      if (tick.tick() == kEventWarmupTickCount && is_match == has_match) {
        ByteWriter(state).write_sized_bytes(history.SerializeAsString());
        state += replica.save();
      }
    }
    engine_hashes[is_match] =
        replica.get_world().get_engine().find_current_engine()->compute_hash();
    if (is_match && has_match) {
      const uint32_t event_count =
          replica.get_world().find_match()->state.scoreboard.recent_events.back().number;
      fmt::print(stderr, "match_tick: {} events; frames of {} bytes, or {} without rules\n",
                 event_count, frame_byte_counts[1], frame_byte_counts[0]);
      TICKARENA_ASSERT(event_count > 10);
    }
  }
  TICKARENA_ASSERT_EQ(engine_hashes[0], engine_hashes[1]);
  TICKARENA_ASSERT(10 * frame_byte_counts[1] <= 11 * frame_byte_counts[0]);
  return state;
}

uint32_t measure_team_event(ByteView state) {
  ByteReader reader(state);
  pb::HistoryPage history;
  TICKARENA_ASSERT(history.ParseFromString(Bytes(reader.read_sized_bytes())));
  FrameProducer replica = FrameProducer::load(reader.get_remaining()).value();
  const auto run_tick = make_ticker(history, replica);
  run_tick(0);
  run_counted_ticks(kCountedEventTickCount, run_tick);
  return kCountedEventTickCount;
}

Result<void> run_command(const std::vector<std::string>& arguments) {
  if (arguments.size() != 2 || (arguments[0] != "prepare" && arguments[0] != "measure")) {
    return make_error(ErrorCode::kInvalidArgument, "expected prepare|measure CASE");
  }
  const std::string& name = arguments[1];
  const bool is_scene = std::ranges::count(kPhysicsSceneNames, name) != 0;
  const bool is_team_event = name == "match_tick" || name == "no_match_tick";
  if (!is_scene && !is_team_event && name != "classroom_tick") {
    return make_error(ErrorCode::kInvalidArgument, "case={} is unknown", name);
  }
  TICKARENA_RETURN_IF_ERROR(physics::select_instruction_set("AVX2"));
  if (arguments[0] == "prepare") {
    std::cout << (is_scene        ? prepare_scene(BenchmarkScene(name))
                  : is_team_event ? prepare_team_event(name == "match_tick")
                                  : prepare_classrooms());
  } else {
    const Bytes state(std::istreambuf_iterator<char>(std::cin), {});
    fmt::print("{}\n", is_scene        ? measure_scene(BenchmarkScene(name), state)
                       : is_team_event ? measure_team_event(state)
                                       : measure_classrooms(state));
  }
  return {};
}

}  // namespace
}  // namespace tickarena::bench

int main(int argument_count, char** arguments) {
  const auto result = tickarena::bench::run_command({arguments + 1, arguments + argument_count});
  if (!result) {
    fmt::print(stderr, "{}\n", result.error().message);
  }
  return result ? 0 : 1;
}
