#include "app/offline/replayed_partition.hpp"

#include <algorithm>

#include "base/compression.hpp"
#include "base/hash.hpp"
#include "log/consensus/state_machine.hpp"
#include "roles/sequencer/state/arena_packs.hpp"

namespace tickarena {

ReplayedPartition::ReplayedPartition(PartitionId partition_id, const raft::RaftLog& log,
                                     FileReader read_file, RangeReader read_range)
    : partition_id_(partition_id),
      log_(log),
      read_file_(std::move(read_file)),
      read_range_(std::move(read_range)),
      state_(partition_id, *this) {}

Result<void> ReplayedPartition::replay_through(LogIndex last_index) {
  if (applied_index_ < log_.get_snapshot_index()) {
    TICKARENA_RETURN_IF_ERROR(state_.load_snapshot(log_.get_snapshot()->state));
    applied_index_ = log_.get_snapshot_index();
  }
  pb::SequencerEntry parsed;
  while (applied_index_ < last_index) {
    applied_index_ = applied_index_.next();
    const pb::LogEntry& entry = log_.get_entry(applied_index_);
    if (entry.has_configuration()) {
      continue;
    }
    TICKARENA_RETURN_IF_ERROR(check_entry_version(entry.payload(), kPartitionFormatVersion));
    if (!parsed.ParseFromString(entry.payload())) {
      return make_error(ErrorCode::kCorruptData,
                        "the entry at index={} of partition_id={} does not parse", applied_index_,
                        partition_id_);
    }
    state_.begin_entry(applied_index_, parsed);
    state_.apply_entry(parsed, nullptr);
  }
  return {};
}

std::vector<pb::ArenaDescription> ReplayedPartition::list_arenas() const {
  std::vector<pb::ArenaDescription> arenas;
  for (const auto& [arena_id, arena] : state_.get_arenas()) {
    if (state_.find_arena(arena_id) != nullptr) {
      arenas.push_back(summarize_arena(arena));
    }
  }
  state_.get_catalog().visit_arenas({}, {}, [&](const pb::ArchivedArena& arena) {
    arenas.push_back(arena.description());
    return true;
  });
  std::ranges::sort(arenas, {}, &pb::ArenaDescription::arena_id);
  return arenas;
}

std::optional<std::string> ReplayedPartition::find_record_name(ArenaId arena_id) const {
  if (const auto archived = state_.get_catalog().find_arena(arena_id)) {
    return get_record_name(arena_id, archived->archival_count());
  }
  return std::nullopt;
}

Result<pb::ArenaRecord> ReplayedPartition::read_record(ArenaId arena_id) const {
  if (const std::optional<std::string> name = find_record_name(arena_id)) {
    return read_frame(*name).and_then(decompress_blob).and_then(parse_arena_record);
  }
  return state_.get_arenas().at(arena_id);
}

Result<Bytes> ReplayedPartition::read_frame(const std::string& name,
                                            const pb::ArenaRecord* record) const {
  if (const auto frame = frames_.find(name); frame != frames_.end()) {
    return frame->second;
  }
  if (const auto blob = locate_blob(state_.get_table(), name, record).stored_blob) {
    if (!read_range_) {
      return make_store_error(ErrorCode::kUnavailable,
                              "it has the blob {}; pass a sequencer's file as --config", name);
    }
    Result<Bytes> frame = read_range_(blob->range);
    if (frame && hash_bytes(*frame) != blob->digest) {
      return make_store_error(ErrorCode::kCorruptData, "{} has wrong bytes for the blob {}",
                              blob->range.key, name);
    }
    return frame;
  }
  const BlobKey key = make_blob_key(partition_id_, name);
  const Result<Bytes> file = read_file_(key);
  TICKARENA_RETURN_IF_ERROR(file);
  return decode_blob_file(key, *file).map([](ByteView frame) { return Bytes(frame); });
}

void ReplayedPartition::write(const std::string& name, Bytes content) {
  frames_[name] = compress_blob(content);
}

}  // namespace tickarena
