#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/environment.hpp"
#include "roles/simulator/rover_sensor.hpp"
#include "roles/simulator/tick_queue.hpp"
#include "simulation/world/frame_producer.hpp"

namespace tickarena {

class Replica;

/// A replica found that its own state is wrong.
struct Divergence {
  Tick tick;
  std::string description;
};

/// Consecutive ticks of one replica.
struct TickJob {
  /// Keeps `producer` alive. Only the event loop uses it.
  std::shared_ptr<Replica> replica;
  FrameProducer* producer = nullptr;
  /// Spreads the periodic checks of the encoder state of different replicas over time.
  uint64_t view_check_phase = 0;
  /// Read after each tick. May be null.
  std::shared_ptr<const std::vector<RoverSensor>> sensors;
  /// Saves and discards a checkpoint and a snapshot of the final state, so that a crash in either
  /// precedes the report of the job's hashes.
  bool tests_saving = false;

  // Set by TickTask.
  uint32_t first_tick_index = 0;
  uint32_t tick_count = 0;
  /// The ticks before that of `divergence`, or all.
  uint32_t output_count = 0;
  uint32_t awake_body_count = 0;
  bool is_idle = false;
  Duration duration{};
  std::unique_ptr<Divergence> divergence;
};

struct TickOutput {
  Tick tick;
  uint64_t state_hash = 0;
  uint64_t frame_hash = 0;
  std::optional<Instant> closed_at;
  ByteView frame;
  std::span<const SensorOutput> readings;
  uint64_t previous_state_hash = 0;
};

/// The jobs that one thread runs in sequence. Their inputs and outputs lie in a few flat arrays, so
/// that the thread and the event loop exchange no other cache lines. The event loop adds jobs,
/// hands the task to a task queue, and touches it again only after its completion.
class TickTask {
 public:
  /// Copies the commands of `inputs`.
  void add_job(TickJob job, std::span<const TickInput> inputs);
  /// Reads only the clock of `environment`.
  void run(const Environment& environment);
  /// Keeps the capacity of the arrays.
  void clear();

  [[nodiscard]] std::span<const TickJob> get_jobs() const { return jobs_; }
  /// `index` is below `job.output_count`. The result points into this task.
  [[nodiscard]] TickOutput get_output(const TickJob& job, uint32_t index) const;
  /// Prefetches what get_output() reads.
  void prefetch_outputs() const;

 private:
  /// Indices into one of the arrays below.
  struct Range {
    uint32_t begin = 0;
    uint32_t end = 0;
  };

  struct Command {
    ParticipantId sender;
    bool is_teacher = false;
    Range bytes;
  };

  struct TickRecord {
    Tick tick;
    std::optional<Instant> closed_at;
    std::optional<uint64_t> logged_hash;
    Range commands;
    uint64_t previous_state_hash = 0;
    uint64_t state_hash = 0;
    uint64_t frame_hash = 0;
    Range frame_bytes;
    Range readings;
  };

  void run_job(TickJob& job);
  void run_tick(FrameProducer& producer, TickRecord& record);
  void read_sensors(const TickJob& job, TickRecord& record);

  std::vector<TickJob> jobs_;
  std::vector<TickRecord> ticks_;
  std::vector<Command> commands_;
  Bytes command_bytes_;
  Bytes frame_bytes_;
  std::vector<SensorOutput> readings_;
};

}  // namespace tickarena
