#include "history/records/history_chunk.hpp"

#include <algorithm>

#include "base/assert.hpp"
#include "base/wire_fields.hpp"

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

/// Returns true if the bytes at the offset of `index` encode its tick and no other field of a page.
bool has_one_tick(const pb::HistoryChunk& chunk, int index) {
  const size_t begin = get_command_offset(chunk, index);
  const size_t end = get_command_offset(chunk, index + 1);
  if (begin > end || end > chunk.encoded_ticks().size()) {
    return false;
  }
  ByteReader reader(ByteView(chunk.encoded_ticks()).substr(begin, end - begin));
  const bool has_tag = reader.read<uint8_t>() == make_wire_tag(pb::HistoryPage::kTicksFieldNumber);
  reader.read_sized_bytes();
  pb::HistoryPage page;
  return has_tag && reader.is_complete() &&
         page.ParseFromArray(chunk.encoded_ticks().data() + begin, static_cast<int>(end - begin)) &&
         page.ticks(0).tick() == chunk.command_ticks(index);
}

}  // namespace

pb::LoggedTick& get_scheduled_tick(pb::ArenaRecord& arena, uint64_t tick) {
  auto& ticks = *arena.mutable_scheduled_ticks();
  const auto position = std::partition_point(
      ticks.begin(), ticks.end(), [&](const pb::LoggedTick& other) { return other.tick() < tick; });
  const auto index = static_cast<int>(position - ticks.begin());
  if (position == ticks.end() || position->tick() != tick) {
    ticks.Add()->set_tick(tick);
    std::rotate(ticks.pointer_begin() + index, ticks.pointer_end() - 1, ticks.pointer_end());
  }
  return ticks[index];
}

void append_tick(pb::HistoryChunk& chunk, const pb::LoggedTick& tick) {
  TICKARENA_ASSERT_EQ(Tick{tick.tick()}, get_last_tick(chunk).next());
  chunk.set_tick_count(chunk.tick_count() + 1);
  if (!tick.commands().empty()) {
    chunk.add_command_ticks(tick.tick());
    chunk.add_command_offsets(chunk.encoded_ticks().size());
    Bytes& output = *chunk.mutable_encoded_ticks();
    const size_t size = tick.ByteSizeLong();
    ByteWriter(output).write_varint(make_wire_tag(pb::HistoryPage::kTicksFieldNumber));
    ByteWriter(output).write_varint(size);
    output.resize(output.size() + size);
    tick.SerializeWithCachedSizesToArray(reinterpret_cast<uint8_t*>(&output[output.size() - size]));
  }
}

pb::HistoryChunk copy_prefix(const pb::HistoryChunk& chunk, uint64_t tick_count, int hash_count) {
  const int end_index = count_command_ticks_before(chunk, chunk.first_tick() + tick_count);
  pb::HistoryChunk prefix;
  prefix.set_first_tick(chunk.first_tick());
  prefix.set_tick_count(tick_count);
  prefix.mutable_state_hashes()->Add(chunk.state_hashes().begin(),
                                     chunk.state_hashes().begin() + hash_count);
  prefix.set_encoded_ticks(chunk.encoded_ticks().substr(0, get_command_offset(chunk, end_index)));
  prefix.mutable_command_ticks()->Add(chunk.command_ticks().begin(),
                                      chunk.command_ticks().begin() + end_index);
  prefix.mutable_command_offsets()->Add(chunk.command_offsets().begin(),
                                        chunk.command_offsets().begin() + end_index);
  return prefix;
}

Bytes cut_segment(pb::HistoryChunk& chunk) {
  pb::HistoryChunk segment =
      copy_prefix(chunk, chunk.state_hashes_size(), chunk.state_hashes_size());
  segment.set_format_version(kSegmentFormatVersion);

  // A new message, because a hibernated arena must not keep the memory of its tail.
  pb::HistoryChunk rest;
  rest.set_first_tick(chunk.first_tick() + segment.tick_count());
  rest.set_tick_count(chunk.tick_count() - segment.tick_count());
  const size_t cut_offset = segment.encoded_ticks().size();
  rest.set_encoded_ticks(chunk.encoded_ticks().substr(cut_offset));
  for (int index = segment.command_ticks_size(); index < chunk.command_ticks_size(); ++index) {
    rest.add_command_ticks(chunk.command_ticks(index));
    rest.add_command_offsets(chunk.command_offsets(index) - cut_offset);
  }
  chunk.Swap(&rest);
  return segment.SerializeAsString();
}

Result<void> validate_chunk(const pb::HistoryChunk& chunk) {
  // An import that ends at the greatest tick has an empty tail after it.
  const uint64_t first_tick_max = uint64_t{INT64_MAX} + (chunk.tick_count() == 0 ? 1 : 0);
  bool is_valid = chunk.first_tick() != 0 && chunk.first_tick() <= first_tick_max &&
                  chunk.tick_count() <= UINT32_MAX &&
                  static_cast<uint64_t>(chunk.state_hashes_size()) <= chunk.tick_count() &&
                  chunk.command_offsets_size() == chunk.command_ticks_size() &&
                  get_command_offset(chunk, 0) == 0;
  uint64_t tick_min = chunk.first_tick();
  for (int index = 0; is_valid && index < chunk.command_ticks_size(); ++index) {
    const uint64_t tick = chunk.command_ticks(index);
    is_valid = tick >= tick_min && tick <= get_last_tick(chunk).value && has_one_tick(chunk, index);
    tick_min = tick + 1;
  }
  if (!is_valid) {
    return make_error(ErrorCode::kMalformed, "the history from first_tick={} is inconsistent",
                      chunk.first_tick());
  }
  return {};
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
