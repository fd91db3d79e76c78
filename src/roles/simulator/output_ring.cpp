#include "roles/simulator/output_ring.hpp"

#include "base/assert.hpp"

namespace tickarena {
namespace {

/// Precedes the frame.
struct RecordHeader {
  uint64_t previous_state_hash;
  uint64_t state_hash;
  uint64_t frame_hash;
  /// kNever if unknown.
  Instant closed_at;
  uint64_t frame_size;
};

}  // namespace

void OutputRing::append_output(const TickOutput& output) {
  TICKARENA_ASSERT(is_empty() || output.tick == end_tick_);
  if (output_count_ % kSize == 0) {
    older_records_.swap(newer_records_);
    newer_records_.clear();
    // Releases the memory of a large frame, such as a reset's.
    if (newer_records_.capacity() > 4 * older_records_.size()) {
      newer_records_.shrink_to_fit();
    }
  }
  const RecordHeader header{output.previous_state_hash, output.state_hash, output.frame_hash,
                            output.closed_at.value_or(kNever), output.frame.size()};
  newer_records_.append(reinterpret_cast<const char*>(&header), sizeof(header));
  newer_records_.append(output.frame);
  end_tick_ = output.tick.next();
  ++output_count_;
}

void OutputRing::visit_outputs(Tick first_tick,
                               const std::function<void(const TickOutput&)>& visit) const {
  if (is_empty() || first_tick >= end_tick_) {
    return;
  }
  first_tick = std::max(first_tick, get_oldest_tick());
  const uint64_t newer_count = (output_count_ - 1) % kSize + 1;
  Tick tick{end_tick_.value - newer_count - (older_records_.empty() ? 0 : kSize)};
  for (ByteView records : {ByteView(older_records_), ByteView(newer_records_)}) {
    for (; !records.empty(); tick = tick.next()) {
      RecordHeader header{};
      records.copy(reinterpret_cast<char*>(&header), sizeof(header));
      if (tick >= first_tick) {
        visit({.tick = tick,
               .state_hash = header.state_hash,
               .frame_hash = header.frame_hash,
               .closed_at =
                   header.closed_at == kNever ? std::nullopt : std::optional(header.closed_at),
               .frame = records.substr(sizeof(header), header.frame_size),
               .previous_state_hash = header.previous_state_hash});
      }
      records.remove_prefix(sizeof(header) + header.frame_size);
    }
  }
}

}  // namespace tickarena
