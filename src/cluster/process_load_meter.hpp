#pragma once

#include <optional>

#include "base/environment.hpp"
#include "cluster/cpu_usage_window.hpp"
#include "cluster/lateness.hpp"
#include "cluster/stolen_time_meter.hpp"
#include "proto/cluster.pb.h"

namespace tickarena {

/// Measures the CPU use, memory use and lateness that a node of any role reports.
class ProcessLoadMeter {
 public:
  /// Rates are taken over at least `interval_min`.
  ProcessLoadMeter(Environment& environment, pb::NodeRole role, Duration interval_min)
      : environment_(environment), role_(role), interval_min_(interval_min) {}

  void measure_load(Instant now, pb::NodeLoad& load);

 private:
  Environment& environment_;
  pb::NodeRole role_;
  Duration interval_min_;
  Instant last_usage_time_ = environment_.get_time();
  Duration last_cpu_time_ = environment_.get_process_usage().cpu_time;
  float busy_core_count_ = 0;
  CpuUsageWindow cpu_usage_window_;
  StolenTimeMeter stolen_time_meter_;
  /// Empty before the first report, because the constructor may run on another thread.
  std::optional<Duration> last_thread_cpu_time_;
  float main_loop_utilization_ = 0;
  LatenessMeter tick_lateness_{kTickAgeMax};
  LatenessMeter sync_lateness_{kSyncDurationMax};
};

}  // namespace tickarena
