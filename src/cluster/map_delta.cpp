#include "cluster/map_delta.hpp"

#include <algorithm>

#include "base/compression.hpp"

namespace tickarena {
namespace {

constexpr size_t kUncompressedBytesMax = 8 << 10;

/// Leaves the merged entries in `changes`.
template <typename Entry>
void merge_entries(google::protobuf::RepeatedPtrField<Entry>& entries,
                   google::protobuf::RepeatedPtrField<Entry>& changes) {
  for (Entry& change : changes) {
    const auto position = std::partition_point(
        entries.begin(), entries.end(),
        [&](const Entry& entry) { return get_entry_key(entry) < get_entry_key(change); });
    if (position != entries.end() && get_entry_key(*position) == get_entry_key(change)) {
      *position = std::move(change);
    } else {
      const auto index = position - entries.begin();
      entries.Add(std::move(change));
      std::rotate(entries.pointer_begin() + index, entries.pointer_end() - 1,
                  entries.pointer_end());
    }
  }
  changes.Swap(&entries);
}

}  // namespace

void apply_map_delta(pb::ClusterMap& map, pb::ClusterMap delta) {
  merge_entries(*map.mutable_nodes(), *delta.mutable_nodes());
  merge_entries(*map.mutable_partitions(), *delta.mutable_partitions());
  merge_entries(*map.mutable_revocations(), *delta.mutable_revocations());
  if (!delta.has_keys()) {
    delta.mutable_keys()->Swap(map.mutable_keys());
  }
  map = std::move(delta);
}

Bytes compress_message(const pb::ClusterMessage& message) {
  Bytes bytes = message.SerializeAsString();
  if (bytes.size() <= kUncompressedBytesMax) {
    return bytes;
  }
  pb::ClusterMessage wrapper;
  wrapper.set_compressed(compress_blob(bytes));
  return wrapper.SerializeAsString();
}

Result<void> expand_message(pb::ClusterMessage& message) {
  if (message.compressed().empty()) {
    return {};
  }
  const Result<Bytes> content = decompress_blob(message.compressed());
  TICKARENA_RETURN_IF_ERROR(content);
  if (!message.MergeFromString(*content)) {
    return make_error(ErrorCode::kMalformed, "a compressed cluster message does not parse");
  }
  return {};
}

}  // namespace tickarena
