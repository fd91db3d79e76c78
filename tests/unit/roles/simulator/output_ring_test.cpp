#include "roles/simulator/output_ring.hpp"

#include <gtest/gtest.h>

namespace tickarena {
namespace {

Bytes make_frame(uint64_t tick) {
  return Bytes(tick == 1100 ? 50'000 : tick % 40, static_cast<char>(tick));
}

std::optional<Instant> make_closing_time(uint64_t tick) {
  return tick % 3 == 0 ? std::nullopt : std::optional(Instant{tick * 1ms});
}

TEST(OutputRing, RetainsExactlyTheNewestOutputsAtEveryFillLevel) {
  constexpr uint64_t kFirstTick = 1000;
  OutputRing ring;
  for (uint64_t tick = kFirstTick; tick < kFirstTick + 5 * OutputRing::kSize; ++tick) {
    ring.append_output({{tick}, 2 * tick, 3 * tick, make_closing_time(tick), make_frame(tick)});
    const uint64_t oldest_tick = std::max(kFirstTick, tick + 1 - OutputRing::kSize);
    ASSERT_EQ(ring.get_oldest_tick().value, oldest_tick);
    for (const uint64_t first_tick : {uint64_t{0}, tick - 5, tick, tick + 1}) {
      uint64_t expected_tick = std::max(first_tick, oldest_tick);
      ring.visit_outputs({first_tick}, [&](const TickOutput& output) {
        EXPECT_EQ(std::tuple(output.tick.value, output.state_hash, output.frame_hash),
                  std::tuple(expected_tick, 2 * expected_tick, 3 * expected_tick));
        EXPECT_EQ(output.closed_at, make_closing_time(expected_tick));
        EXPECT_EQ(output.frame, make_frame(expected_tick));
        ++expected_tick;
      });
      ASSERT_EQ(expected_tick, tick + 1);
    }
  }
}

}  // namespace
}  // namespace tickarena
