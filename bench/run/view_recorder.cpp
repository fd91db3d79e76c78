#include "bench/view_recorder.hpp"

#include "base/hash.hpp"
#include "bench/run_clock.hpp"

namespace tickarena::bench {
namespace {

/// An arena is created just before the run, so a tick far beyond the elapsed time is corrupt.
constexpr Duration kArenaAgeAtStartMax = 1h;

size_t get_websocket_header_size(size_t message_size) {
  if (message_size < 126) {
    return 2;
  }
  return message_size <= UINT16_MAX ? 4 : 10;
}

bool is_in_order(Duration now, std::optional<Tick> previous_tick,
                 const client::ViewUpdate& update) {
  const Tick tick = update.header.tick;
  if (tick.value > static_cast<uint64_t>((now + kArenaAgeAtStartMax) / kTickPeriod)) {
    return false;
  }
  if (update.snapshot_reason) {
    return !previous_tick || tick >= *previous_tick;
  }
  return previous_tick && tick == previous_tick->next();
}

}  // namespace

bool ViewRecorder::record_update(Duration now, std::optional<Tick> previous_tick,
                                 const client::ViewUpdate& update) {
  const view::FrameHeader& header = update.header;
  if (!is_in_order(now, previous_tick, update)) {
    record_error(
        {ErrorCode::kProtocolViolation, fmt::format("the client delivered tick={} after tick={}",
                                                    header.tick, previous_tick.value_or(Tick{}))});
    return false;
  }
  const int index = static_cast<int>(header.tick.value);
  while (record_.ticks_size() <= index) {
    record_.add_ticks();
  }
  pb::TickRecord& tick = *record_.mutable_ticks(index);
  if (tick.first_seen_us() == 0) {
    tick.set_first_seen_us(to_record_time(now));
    tick.set_state_hash(header.state_hash);
    tick.set_view_hash(header.view_hash);
  }
  bool is_equal = tick.state_hash() == header.state_hash && tick.view_hash() == header.view_hash;
  if (!update.snapshot_reason) {
    const uint64_t checksum = hash_bytes(update.payload);
    if (tick.frame_count() == 0) {
      tick.set_frame_checksum(checksum);
      tick.set_frame_bytes(update.message_size + get_websocket_header_size(update.message_size));
    }
    tick.set_frame_count(tick.frame_count() + 1);
    is_equal = is_equal && tick.frame_checksum() == checksum;
  } else if (previous_tick) {
    record_.set_resync_count(record_.resync_count() + 1);
  }
  if (!is_equal) {
    record_error({ErrorCode::kCorruptData,
                  fmt::format("two viewers received different bytes for tick={}", header.tick)});
  }
  return true;
}

void ViewRecorder::record_arrival(Duration now, Tick previous_tick, Tick tick) {
  const int64_t arrival_us = to_microseconds((now / kArrivalResolution + 1) * kArrivalResolution);
  for (uint64_t index = previous_tick.value + 1; index <= tick.value; ++index) {
    pb::TickRecord& record = *record_.mutable_ticks(static_cast<int>(index));
    if (record.arrival_us().empty() || *record.arrival_us().rbegin() != arrival_us) {
      record.add_arrival_us(arrival_us);
      record.add_arrival_counts(0);
    }
    ++*record.mutable_arrival_counts()->rbegin();
  }
}

void ViewRecorder::record_live_status(Duration now, Tick tick) {
  record_.mutable_ticks(static_cast<int>(tick.value))->set_live_until_us(to_record_time(now));
}

void ViewRecorder::record_error(const Error& error) {
  if (error.code == ErrorCode::kProtocolViolation) {
    record_.set_tick_order_count(record_.tick_order_count() + 1);
    record_.set_tick_order_detail(error.message);
  } else {
    record_.set_view_mismatch_count(record_.view_mismatch_count() + 1);
    record_.set_view_mismatch_detail(error.message);
  }
}

void ViewRecorder::prefetch_ticks(PrefetchStage stage) const {
  const auto& ticks = record_.ticks();
  if (stage == PrefetchStage::kLists) {
    prefetch_object(&record_);
  } else if (stage == PrefetchStage::kElements && !ticks.empty()) {
    // The array's header precedes its first element.
    prefetch_line(static_cast<const void*>(ticks.data()));
    prefetch_line(static_cast<const void*>(ticks.data() + ticks.size() - 1));
  } else if (stage == PrefetchStage::kNeighbors && !ticks.empty()) {
    prefetch_object(&*ticks.rbegin());
  }
}

pb::TimelineSlot& get_timeline_slot(pb::ShardRecord& record, Duration start) {
  const int index = static_cast<int>(std::max(start, Duration{}) / kTimelineSlotWidth);
  while (record.timeline_size() <= index) {
    record.add_timeline();
  }
  return *record.mutable_timeline(index);
}

}  // namespace tickarena::bench
