#include "cluster/process_load_meter.hpp"

#include "cluster/resource_limits.hpp"

namespace tickarena {
namespace {

/// Long enough that a failover or a burst of joins does not count as saturation.
constexpr Duration kUtilizationTimeConstant = 10s;

}  // namespace

void ProcessLoadMeter::measure_load(Instant now, pb::NodeLoad& load) {
  const ProcessUsage usage = environment_.get_process_usage();
  if (now - last_usage_time_ >= interval_min_) {
    busy_core_count_ = std::chrono::duration<float>(usage.cpu_time - last_cpu_time_) /
                       std::chrono::duration<float>(now - last_usage_time_);
    const std::chrono::duration<float> elapsed = now - last_usage_time_;
    const Duration loop_time =
        usage.thread_cpu_time - last_thread_cpu_time_.value_or(usage.thread_cpu_time);
    const float weight = elapsed / (elapsed + kUtilizationTimeConstant);
    main_loop_utilization_ += (loop_time / elapsed - main_loop_utilization_) * weight;
    cpu_usage_window_.add_sample(now, usage.cpu_time);
    const Metrics& metrics = environment_.get_metrics();
    tick_lateness_.add_samples(get_tick_ages(metrics, role_), now - last_usage_time_);
    sync_lateness_.add_samples(metrics.wal_sync, now - last_usage_time_);
    last_thread_cpu_time_ = usage.thread_cpu_time;
    last_usage_time_ = now;
    last_cpu_time_ = usage.cpu_time;
  }
  load.set_core_count(usage.core_count);
  load.set_busy_core_count(busy_core_count_);
  load.set_mean_busy_core_count(cpu_usage_window_.get_mean_core_count());
  load.set_cpu_set_id(usage.cpu_set_id);
  load.set_main_loop_utilization(main_loop_utilization_);
  load.set_throttled_core_count(usage.throttled_core_count);
  if (role_ == pb::NODE_ROLE_SIMULATOR) {
    load.set_stolen_core_count(static_cast<float>(get_nominal_core_count(load)) *
                               stolen_time_meter_.measure_stolen_share(environment_));
  }
  load.set_memory_utilization(usage.memory_utilization);
  load.set_memory_limit_mib(usage.memory_limit_mib);
  load.set_memory_group_id(usage.memory_group_id);
  load.set_late_tick_share(tick_lateness_.get_late_share());
  load.set_slow_sync_share(sync_lateness_.get_late_share());
}

}  // namespace tickarena
