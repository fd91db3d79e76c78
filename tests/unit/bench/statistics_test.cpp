#include "bench/statistics.hpp"

#include <gtest/gtest.h>

#include "base/random.hpp"
#include "bench/view_recorder.hpp"

namespace tickarena::bench {
namespace {

TEST(Histogram, QuantilesMatchSortingWithinItsPrecision) {
  Random random(1);
  Histogram histogram;
  std::vector<int64_t> values;
  for (int count = 0; count < 10'000; ++count) {
    values.push_back(static_cast<int64_t>(random.draw() >> random.draw_between(30, 63)));
    histogram.add_sample(values.back());
  }
  std::ranges::sort(values);
  for (const size_t rank : {1, 1250, 5000, 8750, 10'000}) {
    const int64_t quantile = histogram.get_quantile(static_cast<double>(rank) / 10'000).value();
    EXPECT_GE(quantile, values[rank - 1]);
    EXPECT_LE(quantile, values[rank - 1] + values[rank - 1] / 256);
  }
}

TEST(Histogram, MissesRankAboveEverySample) {
  Histogram histogram;
  histogram.add_sample(5, 99);
  histogram.add_miss();
  EXPECT_EQ(histogram.get_quantile(0.99), 5);
  EXPECT_EQ(histogram.get_quantile(0.999), std::nullopt);
}

/// A run of 10 s with 1 s of warm-up and one arena.
class StatisticsTest : public ::testing::Test {
 protected:
  pb::CommandRecord& add_command(Duration due, Duration latency, int student_index = 0) {
    while (block.students_size() <= student_index) {
      block.add_students();
    }
    pb::CommandRecord& command = *block.mutable_students(student_index)->add_commands();
    command.set_due_us(to_microseconds(due));
    command.set_submitted_us(to_microseconds(due + latency / 2));
    command.set_resolved_us(to_microseconds(due + latency));
    command.set_seen_us(command.resolved_us());
    command.set_tick(1);
    return command;
  }

  void add_refused_command(Duration due, int student_index) {
    pb::CommandRecord& command = add_command(due, 1ms, student_index);
    command.clear_tick();
    command.clear_seen_us();
    command.set_refusal_code(static_cast<uint32_t>(ErrorCode::kRateLimited));
  }

  RunStatistics compute(std::span<const FaultEffects> faults = {}) {
    const Workload workload{
        .duration = 10s, .warmup = 1s, .groups = {group}, .arenas = {{.spectator_count = 4}}};
    const ArenaRecords records{.blocks = {&block}};
    return compute_statistics(workload, {&records, 1}, faults);
  }

  ArenaGroup group{.stop = 10s};
  pb::ShardRecord shard;
  pb::BlockRecord& block = *shard.add_blocks();
};

TEST_F(StatisticsTest, CountsInLimitRefusalsOutsideFaultPeriods) {
  for (const Duration due : {1500ms, 2500ms, 9000ms}) {
    add_refused_command(due, 0);
    add_refused_command(due, 1);
  }
  block.mutable_students(1)->set_is_over_limit(true);
  const FaultEffects fault{.injected = {.started_at = 2s, .ended_at = 3s}, .recovered_at = 10s};
  EXPECT_EQ(compute().groups[0].steady_refusal_count, 3);
  EXPECT_EQ(compute({&fault, 1}).groups[0].steady_refusal_count, 2);
}

TEST_F(StatisticsTest, LatencyRunsFromTheDueTimeAndOmitsWarmupAndOverLimitStudents) {
  add_command(500ms, 900ms);
  add_command(2s, 30ms);
  add_refused_command(2s, 1);
  block.mutable_students(1)->set_is_over_limit(true);
  const RunStatistics run = compute();
  EXPECT_EQ(run.groups[0].student_latency.get_quantile(1), 30'000);
  EXPECT_EQ(run.generator_lateness.get_quantile(1), 15'000);
  EXPECT_EQ(run.groups[0].offered_count, 3);
  EXPECT_EQ(run.groups[0].refusal_counts.at("rate_limited"), 1);

  add_refused_command(2s, 0);
  EXPECT_EQ(compute().groups[0].student_latency.get_quantile(1), std::nullopt);
}

TEST_F(StatisticsTest, SpectatorLatencyCountsEverySpectatorThatWaited) {
  add_command(2s, 20ms);
  ViewRecorder recorder(block);
  recorder.record_update(2020ms, Tick{0}, {.header = {{1}}});
  recorder.record_arrival(2020ms - 1us, {0}, {1});
  recorder.record_arrival(2020ms - 1us, {0}, {1});
  recorder.record_update(
      3s, Tick{0}, {.header = {{9}}, .snapshot_reason = protocol::SnapshotReason::kSlowViewer});
  recorder.record_arrival(3s - 1us, {0}, {9});
  block.add_lagging_spectator_ticks(0);
  const Histogram latency = compute().groups[0].spectator_latency;
  EXPECT_NEAR(latency.get_quantile(0.5).value(), 20'000, 100);
  EXPECT_EQ(latency.get_quantile(0.75), 1'000'000);
  EXPECT_EQ(latency.get_quantile(1), std::nullopt);
}

TEST_F(StatisticsTest, ArenaThatStopsTickingIsSlowAndStalled) {
  block.add_joins()->set_due_us(1);
  ViewRecorder recorder(block);
  for (uint32_t tick = 1; tick <= 330; ++tick) {
    recorder.record_update(tick * kTickPeriod, Tick{tick - 1}, {.header = {{tick}}});
  }
  const RunStatistics run = compute();
  EXPECT_NEAR(run.groups[0].tick_rates_hz.at(0), 30, 0.2);
  EXPECT_EQ(run.stalled_arena_ids.size(), 1);
}

TEST_F(StatisticsTest, RefusableArenaWithoutTicksIsStalledUnlessItWaits) {
  group.may_be_refused = true;
  block.add_joins()->set_due_us(1);
  EXPECT_EQ(compute().stalled_arena_ids.size(), 1);
  block.set_is_waiting(true);
  EXPECT_EQ(compute().stalled_arena_ids.size(), 0);
  group.may_be_refused = false;
  EXPECT_EQ(compute().stalled_arena_ids.size(), 1);
}

TEST_F(StatisticsTest, RecoveryEndsWithTheOutagesThatTheFaultStarted) {
  get_timeline_slot(shard, 4990ms).set_outage_end_us(5'200'000);
  get_timeline_slot(shard, 4990ms).set_student_gap_us(210'000);
  get_timeline_slot(shard, 6s).set_outage_end_us(6'060'000);
  get_timeline_slot(shard, 3s).set_student_gap_us(900'000);
  add_command(5250ms, 150ms);
  add_command(7s, 25ms);
  block.mutable_students(0)->add_reopened_us(5'100'000);
  add_command(5100ms, 40ms, 1);
  for (const int64_t time_us : {5'100'000, 5'300'000}) {
    block.add_displacements()->set_time_us(time_us);
  }
  const InjectedFault fault{.started_at = 5s, .ended_at = 6s};
  const std::vector<FaultEffects> effects = analyze_faults({&fault, 1}, {&shard, 1});
  EXPECT_EQ(effects[0].recovered_at, 5400ms);
  EXPECT_EQ(effects[0].student_gap_max, 210ms);
  EXPECT_EQ(effects[0].displaced_viewer_count, 1);
  EXPECT_EQ(effects[0].unaffected_student_latency_us.get_quantile(1), 40'000);
  const GroupStatistics group = compute(effects).groups[0];
  EXPECT_EQ(group.student_latency.get_quantile(1), 150'000);
  EXPECT_EQ(group.student_steady_latency.get_quantile(1), 25'000);
}

}  // namespace
}  // namespace tickarena::bench
