#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "io/environment.hpp"
#include "proto/replica.pb.h"
#include "simulator/frame_producer.hpp"
#include "simulator/rover_sensor.hpp"
#include "simulator/simulator.hpp"
#include "simulator/tick_queue.hpp"

namespace tickarena {

struct TickOutput {
  Tick tick;
  uint64_t state_hash = 0;
  uint64_t frame_hash = 0;
  std::optional<Instant> closed_at;
  Bytes frame;
  std::vector<SensorOutput> readings;
};

struct SeededFault {
  ReplicaFault kind;
  uint64_t seed = 0;
};

/// A replica found that its own state is wrong.
struct Divergence {
  Tick tick;
  std::string description;
};

/// A replica's state and one unit of work on it. The event loop fills in the requests, hands the
/// job to a task queue, and touches it again only after the task's completion.
struct ReplicaJob {
  /// Absent until a base state is loaded.
  std::optional<FrameProducer> producer;
  /// Spreads the periodic checks of the encoder state of different replicas over time.
  uint64_t view_check_phase = 0;

  // Requests, served in this order and cleared by run().
  std::shared_ptr<const pb::BaseState> base_state;
  std::optional<SeededFault> fault;
  std::vector<TickInput> ticks;
  /// Read after each of `ticks`. May be null.
  std::shared_ptr<const std::vector<RoverSensor>> sensors;
  bool copies_state = false;
  bool saves_snapshot = false;

  // Results, replaced by run().
  std::optional<Error> load_error;
  /// Ends before the tick of `divergence`.
  std::vector<TickOutput> outputs;
  std::optional<Divergence> divergence;
  std::shared_ptr<const FrameProducer> state_copy;
  Bytes snapshot;
  /// The time that `ticks` took.
  Duration tick_duration{};

  /// Reads only the clock of `environment`.
  void run(const Environment& environment);
};

}  // namespace tickarena
