#pragma once

#include <optional>

#include "base/instruments.hpp"

namespace tickarena {

/// What the cores of one event loop record; see Environment::get_metrics(). Only load reports may
/// depend on these values. src/app/monitoring/metric_catalog.cpp names and describes each member,
/// and a scrape sums them over the loops of the node.
struct Metrics {
  // The age of a tick, from its deadline, at each stage.
  DurationHistogram tick_proposed;
  DurationHistogram tick_committed;
  DurationHistogram tick_acknowledged;
  DurationHistogram tick_received;
  DurationHistogram tick_published;
  DurationHistogram tick_verified;
  DurationHistogram tick_written_to_student;
  DurationHistogram tick_written_to_spectator;

  DurationHistogram command_forward;
  DurationHistogram wal_sync;
  DurationHistogram event_loop_lag;

  Counter acknowledged_commands;
  ErrorCounters refused_commands;
  ErrorCounters ended_epochs;
};

/// Records nothing for a tick whose deadline is unknown, as after a leader change or in a rebuild.
inline void record_tick_age(DurationHistogram& stage, std::optional<Instant> closed_at,
                            Instant now) {
  if (closed_at) {
    stage.record(now - *closed_at);
  }
}

}  // namespace tickarena
