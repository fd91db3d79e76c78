#include "bench/stage_histograms.hpp"

#include <gtest/gtest.h>

namespace tickarena::bench {
namespace {

StageHistograms parse_scrape(int fast_count, int total_count, double sum_s) {
  return parse_stage_histograms(
      fmt::format("# HELP tickarena_tick_age_seconds text\n"
                  "tickarena_tick_age_seconds_sum{{stage=\"committed\"}} {2}\n"
                  "tickarena_tick_age_seconds_bucket{{stage=\"committed\",le=\"1e-03\"}} {0}\n"
                  "tickarena_tick_age_seconds_bucket{{stage=\"committed\",le=\"0.002\"}} {1}\n"
                  "tickarena_tick_age_seconds_bucket{{stage=\"committed\",le=\"+Inf\"}} {1}\n"
                  "tickarena_wal_sync_seconds_bucket{{le=\"+Inf\"}} 3\n"
                  "tickarena_cpu_seconds_total 4\n",
                  fast_count, total_count, sum_s),
      NodeRole::kSequencer);
}

TEST(StageHistograms, DifferenceOfScrapesExcludesWarmUp) {
  const StageHistograms earlier = parse_scrape(1000, 1000, 0.5);
  const StageHistograms later = parse_scrape(1050, 1100, 0.75);
  EXPECT_EQ(later.size(), 2);
  EXPECT_EQ(later.at("sequencer.wal_sync").get_count(), 3);
  StageHistogram total;
  total.add_difference(later.at("tick_age.committed"), earlier.at("tick_age.committed"));
  EXPECT_EQ(total.get_count(), 100);
  EXPECT_DOUBLE_EQ(total.sum_s, 0.25);
  EXPECT_DOUBLE_EQ(total.get_quantile_s(0.25), 0.0005);
  EXPECT_DOUBLE_EQ(total.get_quantile_s(0.75), 0.0015);
}

}  // namespace
}  // namespace tickarena::bench
