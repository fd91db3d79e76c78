#pragma once

#include <boost/circular_buffer.hpp>

#include "base/prefetch.hpp"
#include "roles/router/verified_frame.hpp"

namespace tickarena {

/// The newest verified frames of one arena. Their ticks are contiguous.
class FrameRing {
 public:
  static constexpr size_t kDefaultCapacity = size_t{6} * kTicksPerSecond;

  /// Beyond `capacity`, a frame replaces the oldest.
  explicit FrameRing(size_t capacity = kDefaultCapacity) : entries_(capacity) {}

  /// Ignores a frame that is not newer than the newest. After a gap, drops all earlier frames.
  void add_frame(SharedFrame frame) {
    const Tick tick = frame->get_tick();
    if (tick < end_tick_) {
      return;
    }
    if (tick > end_tick_) {
      entries_.clear();
      contiguous_since_ = tick;
    }
    end_tick_ = tick.next();
    const size_t message_size = frame->get_message().size();
    entries_.push_back({std::move(frame), total_bytes_});
    total_bytes_ += message_size;
  }

  /// Prefetches the entry that add_frame() replaces (kHeaders), and then its frame (kLists).
  void prefetch_oldest_frame(PrefetchStage stage) const {
    if (entries_.full() && stage == PrefetchStage::kHeaders) {
      prefetch_line(&entries_.front());
    } else if (entries_.full() && stage == PrefetchStage::kLists) {
      prefetch_line(entries_.front().frame.get());
    }
  }

  /// Afterwards the ring accepts a frame of any tick.
  void clear() {
    entries_.clear();
    end_tick_ = contiguous_since_ = {};
  }

  [[nodiscard]] bool is_empty() const { return entries_.empty(); }
  [[nodiscard]] Tick get_first_tick() const { return {end_tick_.value - entries_.size()}; }
  /// Returns the tick after the newest frame.
  [[nodiscard]] Tick get_end_tick() const { return end_tick_; }
  /// Returns the first tick after the last gap.
  [[nodiscard]] Tick get_contiguous_since() const { return contiguous_since_; }
  [[nodiscard]] bool contains(Tick tick) const {
    return get_first_tick() <= tick && tick < end_tick_;
  }

  /// The ring must contain `tick`.
  [[nodiscard]] const SharedFrame& get_frame(Tick tick) const { return get_entry(tick).frame; }
  /// The ring must not be empty.
  [[nodiscard]] const VerifiedFrame& get_newest_frame() const { return *entries_.back().frame; }
  /// Returns the size of the messages from `tick`, which the ring must contain, to the newest.
  [[nodiscard]] uint64_t count_bytes_from(Tick tick) const {
    return total_bytes_ - get_entry(tick).preceding_bytes;
  }

 private:
  struct Entry {
    SharedFrame frame;
    uint64_t preceding_bytes = 0;
  };

  [[nodiscard]] const Entry& get_entry(Tick tick) const {
    return entries_[tick.value - get_first_tick().value];
  }

  boost::circular_buffer<Entry> entries_;
  Tick end_tick_;
  Tick contiguous_since_;
  uint64_t total_bytes_ = 0;
};

}  // namespace tickarena
