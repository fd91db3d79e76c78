#include "bench/fault_analysis.hpp"

#include <algorithm>
#include <set>

#include "bench/view_recorder.hpp"

namespace tickarena::bench {
namespace {

/// A wait that a fault causes begins with the last tick before it: up to four ticks earlier.
constexpr Duration kLeadTime = 5 * kTickPeriod;
/// The effects of a fault are sought until this long after its end.
constexpr Duration kSettleTime = 3s;
/// An outage that starts within this time of the previous one's end belongs to the same recovery.
constexpr Duration kOutageSpacingMax = 100ms;
/// A command that takes longer is an outage for its sender.
constexpr Duration kCommandLatencyMax = 100ms;
/// Gives the percentile of unaffected students enough samples when the recovery is immediate.
constexpr Duration kUnaffectedPeriodMin = 1s;

struct Interval {
  Duration start{};
  Duration end{};

  [[nodiscard]] bool has_time(Duration time) const { return time >= start && time < end; }
};

Interval get_lifetime(const pb::CommandRecord& command) {
  return {command.due_us() * 1us,
          std::max({command.due_us(), command.seen_us(), command.resolved_us()}) * 1us};
}

template <typename Visitor>
void visit_in_limit_students(std::span<const pb::ShardRecord> shards, Visitor visit) {
  for (const pb::ShardRecord& shard : shards) {
    for (const pb::BlockRecord& block : shard.blocks()) {
      for (const pb::StudentRecord& student : block.students()) {
        if (!student.is_over_limit()) {
          visit(student);
        }
      }
    }
  }
}

/// Returns the outages of viewers and commands in order of their start.
std::vector<Interval> collect_outages(std::span<const pb::ShardRecord> shards) {
  std::vector<Interval> outages;
  for (const pb::ShardRecord& shard : shards) {
    for (int index = 0; index < shard.timeline_size(); ++index) {
      if (const int64_t end_us = shard.timeline(index).outage_end_us(); end_us != 0) {
        outages.push_back({index * kTimelineSlotWidth, end_us * 1us});
      }
    }
  }
  visit_in_limit_students(shards, [&](const pb::StudentRecord& student) {
    for (const pb::CommandRecord& command : student.commands()) {
      const Interval lifetime = get_lifetime(command);
      const bool was_refused_by_fault =
          command.refusal_code() != 0 &&
          command.refusal_code() != static_cast<uint32_t>(ErrorCode::kRateLimited);
      if (was_refused_by_fault || lifetime.end - lifetime.start > kCommandLatencyMax) {
        outages.push_back(lifetime);
      }
    }
  });
  std::ranges::sort(outages, {}, &Interval::start);
  return outages;
}

/// Returns the period in which a wait must begin to be attributed to `injected`.
Interval get_window(const InjectedFault& injected, std::span<const InjectedFault> faults) {
  Interval window{injected.started_at - kLeadTime, injected.ended_at + kSettleTime};
  for (const InjectedFault& other : faults) {
    if (other.started_at - kLeadTime > injected.ended_at) {
      window.end = std::min(window.end, other.started_at - kLeadTime);
    }
  }
  return window;
}

Duration find_recovery(Duration started_at, Interval window, std::span<const Interval> outages) {
  Duration recovered_at = started_at;
  for (const Interval& outage : outages) {
    if (window.has_time(outage.start) && outage.start <= recovered_at + kOutageSpacingMax) {
      recovered_at = std::max(recovered_at, outage.end);
    }
  }
  return recovered_at;
}

void add_viewer_effects(const pb::ShardRecord& shard, Interval window, FaultEffects& effects) {
  for (int index = 0; index < shard.timeline_size(); ++index) {
    if (window.has_time(index * kTimelineSlotWidth)) {
      const pb::TimelineSlot& slot = shard.timeline(index);
      effects.student_gap_max =
          std::max<Duration>(effects.student_gap_max, slot.student_gap_us() * 1us);
      effects.spectator_gap_max =
          std::max<Duration>(effects.spectator_gap_max, slot.spectator_gap_us() * 1us);
    }
  }
  for (const pb::BlockRecord& block : shard.blocks()) {
    std::set<uint32_t> viewer_indices;
    for (const pb::Displacement& displacement : block.displacements()) {
      if (window.has_time(displacement.time_us() * 1us)) {
        viewer_indices.insert(displacement.viewer_index());
      }
    }
    effects.displaced_viewer_count += viewer_indices.size();
  }
}

void add_unaffected_latency(std::span<const pb::ShardRecord> shards, FaultEffects& effects) {
  const Duration started_at = effects.injected.started_at;
  const Interval period{started_at,
                        std::max(effects.recovered_at, started_at + kUnaffectedPeriodMin)};
  const Fault& fault = effects.injected.fault;
  const bool can_end_epochs =
      fault.can_hit_role(NodeRole::kGateway) || fault.can_hit_role(NodeRole::kSequencer);
  const auto is_in_period = [&](int64_t time_us) { return period.has_time(time_us * 1us); };
  visit_in_limit_students(shards, [&](const pb::StudentRecord& student) {
    if ((fault.can_hit_role(NodeRole::kRouter) &&
         std::ranges::any_of(student.displaced_us(), is_in_period)) ||
        (can_end_epochs && std::ranges::any_of(student.reopened_us(), is_in_period))) {
      return;
    }
    for (const pb::CommandRecord& command : student.commands()) {
      if (is_in_period(command.due_us())) {
        add_view_latency(command, effects.unaffected_student_latency_us);
      }
    }
  });
}

}  // namespace

void FaultEffects::merge_effects(const FaultEffects& other) {
  recovered_at = std::max(recovered_at, other.recovered_at);
  student_gap_max = std::max(student_gap_max, other.student_gap_max);
  spectator_gap_max = std::max(spectator_gap_max, other.spectator_gap_max);
  displaced_viewer_count += other.displaced_viewer_count;
  unaffected_student_latency_us.merge_samples(other.unaffected_student_latency_us);
}

std::vector<InjectedFault> get_planned_faults(const Workload& workload) {
  std::vector<InjectedFault> faults;
  faults.reserve(workload.faults.size());
  for (const Fault& fault : workload.faults) {
    faults.push_back({.fault = fault,
                      .started_at = fault.at,
                      .ended_at = fault.duration ? fault.at + *fault.duration : workload.duration});
  }
  return faults;
}

void add_view_latency(const pb::CommandRecord& command, Histogram& histogram_us) {
  if (command.seen_us() == 0) {
    histogram_us.add_miss();
  } else {
    histogram_us.add_sample(command.seen_us() - command.due_us());
  }
}

std::vector<FaultEffects> analyze_faults(std::span<const InjectedFault> faults,
                                         std::span<const pb::ShardRecord> shards) {
  const std::vector<Interval> outages = collect_outages(shards);
  std::vector<FaultEffects> results;
  for (const InjectedFault& injected : faults) {
    const Interval window = get_window(injected, faults);
    FaultEffects effects{.injected = injected,
                         .recovered_at = find_recovery(injected.started_at, window, outages)};
    for (const pb::ShardRecord& shard : shards) {
      add_viewer_effects(shard, window, effects);
    }
    add_unaffected_latency(shards, effects);
    results.push_back(std::move(effects));
  }
  return results;
}

bool overlaps_fault(const pb::CommandRecord& command, std::span<const FaultEffects> faults) {
  const Interval lifetime = get_lifetime(command);
  return std::ranges::any_of(faults, [&](const FaultEffects& effects) {
    return lifetime.start <= effects.recovered_at && lifetime.end >= effects.injected.started_at;
  });
}

bool overlaps_fault_period(const pb::CommandRecord& command, std::span<const FaultEffects> faults) {
  const Interval lifetime = get_lifetime(command);
  return std::ranges::any_of(faults, [&](const FaultEffects& effects) {
    // Refusals are outages, so without a bound they would extend the period that excuses them.
    const Duration ended_at = effects.injected.ended_at;
    return lifetime.start <= std::clamp(effects.recovered_at, ended_at, ended_at + kSettleTime) &&
           lifetime.end >= effects.injected.started_at;
  });
}

}  // namespace tickarena::bench
