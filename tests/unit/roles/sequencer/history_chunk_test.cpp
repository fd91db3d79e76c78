#include "history/records/history_chunk.hpp"

#include <gtest/gtest.h>

namespace tickarena {
namespace {

/// Every third tick has no command.
pb::LoggedTick make_tick(uint64_t number) {
  pb::LoggedTick tick;
  tick.set_tick(number);
  for (uint64_t index = 0; index < number % 3; ++index) {
    tick.add_commands()->set_sequence(number * 10 + index);
  }
  return tick;
}

/// Compares every page of `chunk` with one that is built field by field.
void expect_all_pages(const pb::HistoryChunk& chunk, uint64_t chunk_first_tick,
                      uint64_t chunk_last_tick, uint64_t verified_tick) {
  for (uint64_t first_tick = chunk_first_tick; first_tick <= chunk_last_tick + 2; ++first_tick) {
    for (uint64_t last_tick = 0; last_tick <= chunk_last_tick + 2; ++last_tick) {
      pb::HistoryPage expected;
      expected.set_first_tick(first_tick);
      for (uint64_t tick = first_tick; tick <= std::min(last_tick, chunk_last_tick); ++tick) {
        expected.set_tick_count(expected.tick_count() + 1);
        if (tick % 3 != 0) {
          *expected.add_ticks() = make_tick(tick);
        }
        if (tick <= verified_tick) {
          expected.add_state_hashes(~tick);
        }
      }
      Bytes encoded;
      append_page_ticks(chunk, {first_tick}, {last_tick}, encoded);
      pb::HistoryPage page;
      ASSERT_TRUE(page.ParseFromString(encoded));
      ASSERT_EQ(page.DebugString(), expected.DebugString());
    }
  }
}

TEST(HistoryChunk, PagesAreEqualBeforeAndAfterEveryCut) {
  constexpr uint64_t kLastTick = 8;
  for (uint64_t verified_tick = 1; verified_tick <= kLastTick; ++verified_tick) {
    pb::HistoryChunk tail;
    tail.set_first_tick(1);
    for (uint64_t tick = 1; tick <= kLastTick; ++tick) {
      append_tick(tail, make_tick(tick));
      if (tick <= verified_tick) {
        tail.add_state_hashes(~tick);
      }
    }
    expect_all_pages(tail, 1, kLastTick, verified_tick);
    expect_all_pages(parse_segment(cut_segment(tail)).value(), 1, verified_tick, verified_tick);
    append_tick(tail, make_tick(kLastTick + 1));
    expect_all_pages(tail, verified_tick + 1, kLastTick + 1, verified_tick);
  }
}

TEST(HistoryChunk, SegmentOfAnUnknownVersionIsRefused) {
  pb::HistoryChunk chunk;
  chunk.set_format_version(2);
  EXPECT_EQ(parse_segment(chunk.SerializeAsString()).error().code, ErrorCode::kUnsupportedVersion);
}

}  // namespace
}  // namespace tickarena
