#include "bench/statistics.hpp"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <unordered_map>
#include <unordered_set>

#include "bench/parallel_tasks.hpp"
#include "simulation/formats/command.hpp"

namespace tickarena::bench {
namespace {

/// Adds one arena to the statistics of its group and of the run.
class ArenaAnalysis {
 public:
  ArenaAnalysis(const Workload& workload, const ArenaRecords& records,
                std::span<const FaultEffects> faults, RunStatistics& run)
      : load_(workload.arenas[records.arena_index]),
        group_(workload.get_group(records.arena_index)),
        records_(records),
        faults_(faults),
        warmup_us_(to_microseconds(workload.warmup)),
        run_(run),
        statistics_(run.groups[load_.group_index]) {}

  void add_arena() {
    for (const pb::BlockRecord* block : records_.blocks) {
      add_block(*block);
    }
    for (const pb::ReplayRecord* replay : records_.replays) {
      if (replay->due_us() >= warmup_us_) {
        add_interval(replay->due_us(), replay->error().empty() ? replay->finished_us() : 0,
                     statistics_.replay_latency);
      }
    }
    for (const auto& [tick, due_times_us] : due_times_us_by_tick_) {
      add_spectator_latency(tick, due_times_us);
    }
    add_tick_rate();
  }

 private:
  /// An `end_us` of 0 is a miss.
  static void add_interval(int64_t start_us, int64_t end_us, Histogram& histogram) {
    if (end_us == 0) {
      histogram.add_miss();
    } else {
      histogram.add_sample(end_us - start_us);
    }
  }

  void add_block(const pb::BlockRecord& block) {
    statistics_.resync_count += block.resync_count();
    for (const pb::JoinRecord& join : block.joins()) {
      add_interval(
          join.due_us(), join.live_us(),
          join.due_us() >= warmup_us_ ? statistics_.join_latency : statistics_.warmup_join_latency);
    }
    for (const pb::TickRecord& tick : block.ticks()) {
      if (tick.first_seen_us() >= warmup_us_) {
        statistics_.frame_bytes.add_sample(tick.frame_bytes(), tick.frame_count());
      }
    }
    for (const pb::StudentRecord& student : block.students()) {
      for (const pb::CommandRecord& command : student.commands()) {
        count_outcome(command);
        if (command.refusal_code() != 0 && !student.is_over_limit() &&
            !overlaps_fault_period(command, faults_)) {
          ++statistics_.steady_refusal_count;
        }
        if (command.due_us() >= warmup_us_) {
          add_server_timing(command);
        }
        if (command.due_us() >= warmup_us_ && !student.is_over_limit()) {
          add_command_latency(command);
        }
      }
    }
  }

  void count_outcome(const pb::CommandRecord& command) {
    ++statistics_.offered_count;
    if (command.resolved_us() == 0) {
      ++statistics_.unresolved_count;
    } else if (command.refusal_code() != 0) {
      ++statistics_.refusal_counts[std::string(
          get_error_name(static_cast<ErrorCode>(command.refusal_code())))];
    } else {
      ++statistics_.acknowledged_count;
    }
    if (command.has_status()) {
      ++statistics_.result_counts[std::string(
          world::get_status_name(static_cast<world::CommandStatus>(command.status())))];
    }
  }

  void add_server_timing(const pb::CommandRecord& command) {
    run_.generator_lateness.add_sample(command.submitted_us() - command.due_us());
    if (command.commit_latency_us() != 0 && timed_ticks_.insert(command.tick()).second) {
      run_.tick_commit.add_sample(command.commit_latency_us());
    }
  }

  void add_command_latency(const pb::CommandRecord& command) {
    const bool is_acknowledged = command.tick() != 0;
    add_view_latency(command, statistics_.student_latency);
    add_interval(command.due_us(), is_acknowledged ? command.resolved_us() : 0,
                 statistics_.ack_latency);
    if (is_acknowledged) {
      due_times_us_by_tick_[command.tick()].push_back(command.due_us());
    } else {
      const bool has_surged = command.due_us() >= to_microseconds(group_.surge_at);
      statistics_.spectator_latency.add_miss(load_.spectator_count +
                                             (has_surged ? load_.surge_count : 0));
    }
    if (overlaps_fault(command, faults_)) {
      return;
    }
    add_view_latency(command, statistics_.student_steady_latency);
    if (command.commit_latency_us() != 0 && command.seen_us() != 0) {
      statistics_.wait_and_transit.add_sample(command.resolved_us() - command.due_us() -
                                              command.commit_latency_us());
      statistics_.commit.add_sample(command.commit_latency_us());
      statistics_.ack_to_view.add_sample(command.seen_us() - command.resolved_us());
    }
  }

  /// Adds one sample for each pair of a command of `tick` and a spectator.
  void add_spectator_latency(uint64_t tick, std::span<const int64_t> due_times_us) {
    boost::unordered_flat_map<int64_t, uint64_t> arrival_counts;
    for (const pb::BlockRecord* block : records_.blocks) {
      const auto lagging_count = std::ranges::count_if(
          block->lagging_spectator_ticks(), [&](uint64_t last_tick) { return last_tick < tick; });
      statistics_.spectator_latency.add_miss(lagging_count * due_times_us.size());
      if (std::cmp_less(tick, block->ticks_size())) {
        const pb::TickRecord& record = block->ticks(static_cast<int>(tick));
        for (int index = 0; index < record.arrival_us_size(); ++index) {
          arrival_counts[record.arrival_us(index)] += record.arrival_counts(index);
        }
      }
    }
    for (const auto& [arrival_us, count] : arrival_counts) {
      for (const int64_t due_us : due_times_us) {
        statistics_.spectator_latency.add_sample(arrival_us - due_us, count);
      }
    }
  }

  /// Returns the newest tick that a viewer had received by `time_us`; 0 if none.
  [[nodiscard]] int find_newest_tick(int64_t time_us) const {
    int newest_tick = 0;
    for (const pb::BlockRecord* block : records_.blocks) {
      for (int tick = newest_tick + 1; tick < block->ticks_size(); ++tick) {
        const int64_t seen_us = block->ticks(tick).first_seen_us();
        newest_tick = seen_us != 0 && seen_us <= time_us ? tick : newest_tick;
      }
    }
    return newest_tick;
  }

  void add_tick_rate() {
    const int64_t stop_us = to_microseconds(group_.stop);
    int64_t first_join_us = stop_us;
    for (const pb::BlockRecord* block : records_.blocks) {
      for (const pb::JoinRecord& join : block->joins()) {
        first_join_us = std::min(first_join_us, join.due_us());
      }
    }
    if (first_join_us == stop_us) {
      return;
    }
    const int last_tick = find_newest_tick(stop_us);
    const bool is_excused =
        group_.may_be_refused && std::ranges::any_of(records_.blocks, &pb::BlockRecord::is_waiting);
    if (find_newest_tick(INT64_MAX) == last_tick && !is_excused) {
      run_.stalled_arena_ids.push_back(records_.arena_id.value);
    }
    // An arena does not tick before its first client, whose wait is reported as join latency.
    const int64_t start_us = std::max(warmup_us_, first_join_us + to_microseconds(1s));
    if (start_us < stop_us) {
      statistics_.tick_rates_hz.push_back((last_tick - find_newest_tick(start_us)) /
                                          to_seconds((stop_us - start_us) * 1us));
    }
  }

  const ArenaLoad& load_;
  const ArenaGroup& group_;
  const ArenaRecords& records_;
  std::span<const FaultEffects> faults_;
  int64_t warmup_us_;
  RunStatistics& run_;
  GroupStatistics& statistics_;
  std::unordered_map<uint64_t, std::vector<int64_t>> due_times_us_by_tick_;
  /// The ticks whose commit latency was added, so that each counts once.
  std::unordered_set<uint64_t> timed_ticks_;
};

}  // namespace

void GroupStatistics::merge_statistics(const GroupStatistics& other) {
  using Group = GroupStatistics;
  for (const auto member :
       {&Group::student_latency, &Group::student_steady_latency, &Group::spectator_latency,
        &Group::ack_latency, &Group::join_latency, &Group::warmup_join_latency,
        &Group::replay_latency, &Group::wait_and_transit, &Group::commit, &Group::ack_to_view,
        &Group::frame_bytes}) {
    (this->*member).merge_samples(other.*member);
  }
  for (const auto member :
       {&Group::offered_count, &Group::acknowledged_count, &Group::unresolved_count,
        &Group::resync_count, &Group::steady_refusal_count}) {
    this->*member += other.*member;
  }
  for (const auto member : {&Group::refusal_counts, &Group::result_counts}) {
    for (const auto& [name, count] : other.*member) {
      (this->*member)[name] += count;
    }
  }
  std::ranges::copy(other.tick_rates_hz, std::back_inserter(tick_rates_hz));
}

void RunStatistics::merge_statistics(const RunStatistics& other) {
  for (size_t index = 0; index < groups.size(); ++index) {
    groups[index].merge_statistics(other.groups.at(index));
  }
  tick_commit.merge_samples(other.tick_commit);
  generator_lateness.merge_samples(other.generator_lateness);
  std::ranges::copy(other.stalled_arena_ids, std::back_inserter(stalled_arena_ids));
}

RunStatistics compute_statistics(const Workload& workload, std::span<const ArenaRecords> arenas,
                                 std::span<const FaultEffects> faults) {
  RunStatistics run{.groups = std::vector<GroupStatistics>(workload.groups.size())};
  const auto analyze_arena = [&, empty_run = run](size_t index) {
    RunStatistics part = empty_run;
    ArenaAnalysis(workload, arenas[index], faults, part).add_arena();
    return part;
  };
  for (const RunStatistics& part : compute_in_parallel(arenas.size(), analyze_arena)) {
    run.merge_statistics(part);
  }
  return run;
}

}  // namespace tickarena::bench
