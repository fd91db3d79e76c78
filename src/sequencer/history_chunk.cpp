#include "sequencer/history_chunk.hpp"

#include <algorithm>

#include "base/assert.hpp"
#include "sequencer/wire_field.hpp"

namespace tickarena {
namespace {

constexpr uint32_t kSegmentFormatVersion = 1;

/// Returns the number of ticks with commands that precede `tick`.
int count_command_ticks_before(const pb::HistoryChunk& chunk, uint64_t tick) {
  return static_cast<int>(
      std::lower_bound(chunk.command_ticks().begin(), chunk.command_ticks().end(), tick) -
      chunk.command_ticks().begin());
}

size_t get_command_offset(const pb::HistoryChunk& chunk, int index) {
  return index < chunk.command_offsets_size() ? chunk.command_offsets(index)
                                              : chunk.encoded_ticks().size();
}

}  // namespace

void append_tick(pb::HistoryChunk& chunk, const pb::LoggedTick& tick) {
  TICKARENA_ASSERT_EQ(Tick{tick.tick()}, get_last_tick(chunk).next());
  chunk.set_tick_count(chunk.tick_count() + 1);
  if (!tick.commands().empty()) {
    chunk.add_command_ticks(tick.tick());
    chunk.add_command_offsets(chunk.encoded_ticks().size());
    append_wire_field(*chunk.mutable_encoded_ticks(), pb::HistoryPage::kTicksFieldNumber,
                      tick.SerializeAsString());
  }
}

Bytes cut_segment(pb::HistoryChunk& chunk) {
  pb::HistoryChunk segment;
  segment.Swap(&chunk);
  chunk.set_first_tick(segment.first_tick() + segment.state_hashes_size());
  chunk.set_tick_count(segment.tick_count() - segment.state_hashes_size());

  const int cut_index = count_command_ticks_before(segment, chunk.first_tick());
  const size_t cut_offset = get_command_offset(segment, cut_index);
  chunk.set_encoded_ticks(segment.encoded_ticks().substr(cut_offset));
  for (int index = cut_index; index < segment.command_ticks_size(); ++index) {
    chunk.add_command_ticks(segment.command_ticks(index));
    chunk.add_command_offsets(segment.command_offsets(index) - cut_offset);
  }

  segment.set_format_version(kSegmentFormatVersion);
  segment.set_tick_count(segment.state_hashes_size());
  segment.mutable_encoded_ticks()->resize(cut_offset);
  segment.mutable_command_ticks()->Truncate(cut_index);
  segment.mutable_command_offsets()->Truncate(cut_index);
  return segment.SerializeAsString();
}

Result<pb::HistoryChunk> parse_segment(ByteView segment) {
  pb::HistoryChunk chunk;
  if (!chunk.ParseFromArray(segment.data(), static_cast<int>(segment.size()))) {
    return make_error(ErrorCode::kCorruptData, "history segment of {} bytes does not parse",
                      segment.size());
  }
  if (chunk.format_version() != kSegmentFormatVersion) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "history segment has format_version={}, expected {}", chunk.format_version(),
                      kSegmentFormatVersion);
  }
  return chunk;
}

void append_page_ticks(const pb::HistoryChunk& chunk, Tick first_tick, Tick last_tick,
                       Bytes& page) {
  TICKARENA_ASSERT(first_tick.value >= chunk.first_tick());
  const uint64_t end_tick =
      std::max(first_tick.value, std::min(last_tick, get_last_tick(chunk)).value + 1);
  pb::HistoryPage header;
  header.set_first_tick(first_tick.value);
  header.set_tick_count(end_tick - first_tick.value);
  const uint64_t hash_end_tick = std::min(end_tick, chunk.first_tick() + chunk.state_hashes_size());
  for (uint64_t tick = first_tick.value; tick < hash_end_tick; ++tick) {
    header.add_state_hashes(chunk.state_hashes(static_cast<int>(tick - chunk.first_tick())));
  }
  header.AppendToString(&page);

  const size_t begin =
      get_command_offset(chunk, count_command_ticks_before(chunk, first_tick.value));
  const size_t end = get_command_offset(chunk, count_command_ticks_before(chunk, end_tick));
  page.append(chunk.encoded_ticks(), begin, end - begin);
}

google::protobuf::RepeatedPtrField<pb::LoggedTick> decode_ticks(const pb::HistoryChunk& chunk) {
  pb::HistoryPage page;
  TICKARENA_ASSERT(page.ParseFromString(chunk.encoded_ticks()));
  return std::move(*page.mutable_ticks());
}

}  // namespace tickarena
