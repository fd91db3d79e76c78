#include <gmock/gmock.h>

#include "app/monitoring/event_counters.hpp"
#include "app/monitoring/metric_catalog.hpp"
#include "base/coverage.hpp"

namespace tickarena {
namespace {

using ::testing::HasSubstr;
using ::testing::Not;

size_t find_bucket_by_search(Duration duration) {
  size_t index = 0;
  while (index + 1 < DurationHistogram::kBucketCount &&
         duration > DurationHistogram::get_upper_bound(index)) {
    ++index;
  }
  return index;
}

TEST(DurationHistogram, BucketMatchesLinearSearchAroundEveryBound) {
  std::vector<Duration> durations = {-1s, 0ns, 1ns, 1000h, Duration::max()};
  for (size_t index = 0; index + 1 < DurationHistogram::kBucketCount; ++index) {
    for (const Duration offset : {-1ns, 0ns, 1ns, 1000ns}) {
      durations.push_back(DurationHistogram::get_upper_bound(index) + offset);
    }
  }
  for (const Duration duration : durations) {
    DurationHistogram histogram;
    histogram.record(duration);
    EXPECT_EQ(histogram.get_count(find_bucket_by_search(duration)), 1) << duration.count();
    EXPECT_EQ(histogram.get_sum(), std::max(duration, 0ns));
  }
}

TEST(MetricCatalog, SumsEventLoopsAndOmitsOtherRoles) {
  std::array<Metrics, 2> loops;
  for (Metrics& metrics : loops) {
    metrics.tick_acknowledged.record(250ms);
    metrics.refused_commands.add(ErrorCode::kTickClosed);
  }
  MetricWriter writer;
  write_recorded_metrics(NodeRole::kGateway, std::array<const Metrics*, 2>{loops.data(), &loops[1]},
                         writer);
  const std::string text = writer.format_text();
  EXPECT_THAT(text, HasSubstr("tickarena_tick_age_seconds_sum{stage=\"acknowledged\"} 0.5\n"));
  EXPECT_THAT(text, HasSubstr("_bucket{stage=\"acknowledged\",le=\"+Inf\"} 2\n"));
  EXPECT_THAT(text, HasSubstr("tickarena_commands_refused_total{reason=\"tick_closed\"} 2\n"));
  EXPECT_THAT(text, HasSubstr("tickarena_commands_refused_total{reason=\"no_quorum\"} 0\n"));
  EXPECT_THAT(text, Not(HasSubstr("wal_sync")));
}

TEST(EventCounters, CountOnlyListedBranches) {
  start_event_counting();
  record_coverage("sequencer.fence");
  record_coverage("sequencer.hibernation");
  record_coverage("zzz");
  MetricWriter writer;
  write_event_counts(writer);
  const std::string text = writer.format_text();
  EXPECT_THAT(text, HasSubstr("{event=\"sequencer.fence\"} 1\n"));
  EXPECT_THAT(text, HasSubstr("{event=\"sequencer.suspension\"} 0\n"));
  EXPECT_THAT(text, Not(HasSubstr("hibernation")));
}

}  // namespace
}  // namespace tickarena
