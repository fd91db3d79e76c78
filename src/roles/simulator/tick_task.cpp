#include "roles/simulator/tick_task.hpp"

#include <tuple>
#include <utility>

#include "base/coverage.hpp"
#include "base/hash.hpp"

namespace tickarena {
namespace {

/// Frames do not reveal corruption of a resting body's encoder state, so the whole view is checked
/// once in this many ticks.
constexpr uint64_t kViewCheckIntervalTicks = 512;

template <typename Array>
uint32_t get_end_index(const Array& elements) {
  return static_cast<uint32_t>(elements.size());
}

/// Returns what is wrong with the state after a tick, if anything.
std::optional<std::string> check_state(const TickJob& job, std::optional<uint64_t> logged_hash) {
  const world::World& world = job.producer->get_world();
  if (logged_hash && *logged_hash != world.get_hash()) {
    return fmt::format("state_hash={:016x} is not the logged {:016x}", world.get_hash(),
                       *logged_hash);
  }
  if ((world.get_tick().value + job.view_check_phase) % kViewCheckIntervalTicks == 0 &&
      !job.producer->get_view().is_intact()) {
    return "encoder_state does not match the view hash";
  }
  return std::nullopt;
}

}  // namespace

void TickTask::add_job(TickJob job, std::span<const TickInput> inputs) {
  job.first_tick_index = get_end_index(ticks_);
  job.tick_count = get_end_index(inputs);
  jobs_.push_back(std::move(job));
  for (const TickInput& input : inputs) {
    const uint32_t first_command_index = get_end_index(commands_);
    if (input.commands) {
      for (const pb::LoggedCommand& command : *input.commands) {
        const uint32_t offset = get_end_index(command_bytes_);
        command_bytes_ += command.data();
        commands_.push_back({{command.participant_id()},
                             command.is_teacher(),
                             {offset, get_end_index(command_bytes_)}});
      }
    }
    ticks_.push_back({.tick = input.tick,
                      .closed_at = input.closed_at,
                      .logged_hash = input.logged_hash,
                      .commands = {first_command_index, get_end_index(commands_)}});
  }
}

void TickTask::run(const Environment& environment) {
  prefetch_elements(jobs_);
  prefetch_elements(ticks_);
  prefetch_elements(commands_);
  prefetch_elements(command_bytes_);
  Instant time = environment.get_time();
  visit_with_prefetch(
      jobs_.size(),
      [this](size_t index, PrefetchStage stage) { jobs_[index].producer->prefetch(stage); },
      [&](size_t index) {
        run_job(jobs_[index]);
        const Instant start_time = std::exchange(time, environment.get_time());
        jobs_[index].duration = time - start_time;
      });
}

void TickTask::run_job(TickJob& job) {
  for (TickRecord& record : std::span(ticks_).subspan(job.first_tick_index, job.tick_count)) {
    run_tick(*job.producer, record);
    if (std::optional<std::string> fault = check_state(job, record.logged_hash)) {
      job.divergence = std::make_unique<Divergence>(Divergence{record.tick, std::move(*fault)});
      break;
    }
    if (job.sensors) {
      read_sensors(job, record);
    }
    ++job.output_count;
  }
  if (job.tests_saving && !job.divergence) {
    record_coverage("simulator.trial_save");
    std::ignore = job.producer->save();
    std::ignore = job.producer->get_view().save_snapshot();
  }
  job.is_idle = job.producer->get_world().is_idle();
  job.awake_body_count =
      job.is_idle ? 0 : job.producer->get_world().get_engine().get_statistics().awake_body_count;
}

void TickTask::run_tick(FrameProducer& producer, TickRecord& record) {
  thread_local std::vector<world::TickCommand> commands;
  thread_local Bytes frame;
  commands.clear();
  for (uint32_t index = record.commands.begin; index < record.commands.end; ++index) {
    const auto& [sender, is_teacher, bytes] = commands_[index];
    commands.push_back(
        {sender, is_teacher, {&command_bytes_[bytes.begin], bytes.end - bytes.begin}});
  }
  record.previous_state_hash = producer.get_world().get_hash();
  producer.run_tick(commands, frame);
  record.state_hash = producer.get_world().get_hash();
  record.frame_hash = hash_bytes(frame);
  record.frame_bytes.begin = get_end_index(frame_bytes_);
  frame_bytes_ += frame;
  record.frame_bytes.end = get_end_index(frame_bytes_);
}

void TickTask::read_sensors(const TickJob& job, TickRecord& record) {
  record.readings.begin = get_end_index(readings_);
  for (const RoverSensor& sensor : *job.sensors) {
    readings_.push_back({sensor.router_id, sensor.key,
                         protocol::encode_rover_state(measure_rover(
                             job.producer->get_world(), sensor.participant_id, sensor.settings))});
  }
  record.readings.end = get_end_index(readings_);
}

void TickTask::clear() {
  jobs_.clear();
  ticks_.clear();
  commands_.clear();
  command_bytes_.clear();
  frame_bytes_.clear();
  readings_.clear();
}

TickOutput TickTask::get_output(const TickJob& job, uint32_t index) const {
  const TickRecord& record = ticks_[job.first_tick_index + index];
  const Range frame = record.frame_bytes;
  return {record.tick,
          record.state_hash,
          record.frame_hash,
          record.closed_at,
          ByteView(frame_bytes_).substr(frame.begin, frame.end - frame.begin),
          std::span(readings_).first(record.readings.end).subspan(record.readings.begin),
          record.previous_state_hash};
}

void TickTask::prefetch_outputs() const {
  prefetch_elements(jobs_);
  prefetch_elements(ticks_);
  prefetch_elements(frame_bytes_);
}

}  // namespace tickarena
