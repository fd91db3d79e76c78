#include "bench/link_model.hpp"

#include <gtest/gtest.h>

namespace tickarena::bench {
namespace {

TEST(LinkModel, QueuesAtTheBitRateAndDropsTheTail) {
  LinkModel model({.round_trip = 30ms, .bits_per_s = 800'000}, 1, {});
  for (int count = 1; count <= 21; ++count) {
    EXPECT_EQ(model.transmit_packet({}, 1000), Instant(15ms + count * 10ms));
  }
  EXPECT_EQ(model.transmit_packet({}, 1000), std::nullopt);
  EXPECT_EQ(model.transmit_packet(Instant(1s), 1000), Instant(1025ms));
}

TEST(LinkModel, LosesItsFractionInBurstsOfTheMeanLength) {
  constexpr int kPacketCount = 2'000'000;
  for (const Duration burst : {0ms, 20ms}) {
    LinkModel model({.loss_fraction = 0.02, .bits_per_s = 1e9, .mean_burst = burst}, 1, {});
    double loss_count = 0;
    double burst_count = 0;
    bool was_lost = false;
    for (int index = 0; index < kPacketCount; ++index) {
      const bool is_lost = !model.transmit_packet(Instant(index * 1ms), 100);
      loss_count += is_lost ? 1 : 0;
      burst_count += is_lost && !was_lost ? 1 : 0;
      was_lost = is_lost;
    }
    EXPECT_NEAR(loss_count / kPacketCount, 0.02, 0.002);
    EXPECT_NEAR(loss_count / burst_count / std::max(to_milliseconds(burst), 1.0), 1, 0.1);
  }
}

}  // namespace
}  // namespace tickarena::bench
