#include "simulator/replica_job.hpp"

#include <utility>

#include "base/hash.hpp"
#include "simulator/base_state.hpp"

namespace tickarena {
namespace {

/// Frames do not reveal corruption of a resting body's encoder state, so the whole view is checked
/// once in this many ticks.
constexpr uint64_t kViewCheckIntervalTicks = 512;

void apply_fault(SeededFault fault, FrameProducer& producer) {
  if (fault.kind == ReplicaFault::kEncoderState) {
    producer.get_view().inject_corruption(fault.seed);
  } else {
    producer.get_world().corrupt_body(fault.kind == ReplicaFault::kAwakeBody, fault.seed);
  }
}

std::optional<Divergence> run_tick(const TickInput& input, uint64_t view_check_phase,
                                   FrameProducer& producer, TickOutput& output) {
  thread_local std::vector<world::TickCommand> commands;
  commands.clear();
  if (input.commands) {
    convert_commands(*input.commands, commands);
  }
  producer.run_tick(commands, output.frame);
  output.tick = input.tick;
  output.state_hash = producer.get_world().get_hash();
  output.frame_hash = hash_bytes(output.frame);
  output.closed_at = input.closed_at;
  output.readings.clear();
  if (input.logged_hash && *input.logged_hash != output.state_hash) {
    return Divergence{input.tick, fmt::format("state_hash={:016x} is not the logged {:016x}",
                                              output.state_hash, *input.logged_hash)};
  }
  if ((input.tick.value + view_check_phase) % kViewCheckIntervalTicks == 0 &&
      !producer.get_view().is_intact()) {
    return Divergence{input.tick, "encoder_state does not match the view hash"};
  }
  return std::nullopt;
}

void read_sensors(const std::vector<RoverSensor>& sensors, const world::World& world,
                  TickOutput& output) {
  for (const RoverSensor& sensor : sensors) {
    output.readings.push_back({sensor.router_id, sensor.key,
                               protocol::encode_rover_state(
                                   measure_rover(world, sensor.participant_id, sensor.settings))});
  }
}

}  // namespace

void ReplicaJob::run(const Environment& environment) {
  load_error.reset();
  divergence.reset();
  if (const auto state = std::exchange(base_state, nullptr)) {
    if (Result<FrameProducer> loaded = load_base_state(*state)) {
      producer.emplace(std::move(*loaded));
    } else {
      load_error = loaded.error();
    }
  }
  if (fault) {
    apply_fault(*std::exchange(fault, std::nullopt), *producer);
  }
  outputs.resize(ticks.size());
  const Instant start_time = environment.get_time();
  for (size_t index = 0; index < outputs.size(); ++index) {
    divergence = run_tick(ticks[index], view_check_phase, *producer, outputs[index]);
    if (divergence) {
      outputs.resize(index);
    } else if (sensors) {
      read_sensors(*sensors, producer->get_world(), outputs[index]);
    }
  }
  tick_duration = environment.get_time() - start_time;
  ticks.clear();
  sensors.reset();
  if (std::exchange(copies_state, false)) {
    state_copy = std::make_shared<const FrameProducer>(*producer);
  }
  if (std::exchange(saves_snapshot, false)) {
    snapshot = producer->get_view().save_snapshot();
  }
}

}  // namespace tickarena
