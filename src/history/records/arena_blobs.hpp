#pragma once

#include <string>
#include <vector>

#include "base/bytes.hpp"
#include "base/error.hpp"
#include "base/ids.hpp"
#include "proto/partition.pb.h"

/// The names of an arena's blobs. Each blob is one zstd frame.
namespace tickarena {

/// The format of SequencerEntry, SequencerSnapshot and a stored ArenaRecord. Earlier versions are
/// still read, and their entries are applied by the rules of their version.
inline constexpr uint32_t kPartitionFormatVersion = 4;
/// The oldest format with the present layout of an ArenaRecord. Backups have it, so that a cluster
/// whose upgrade is not finalized can restore them, also after a rollback.
inline constexpr uint32_t kBackupRecordFormatVersion = 3;

[[nodiscard]] constexpr bool is_supported_partition_format(uint32_t format_version) {
  return format_version >= 1 && format_version <= kPartitionFormatVersion;
}

/// The state before `first_tick`, with which the history or an experiment begins: the scene for
/// tick 1, and otherwise a checkpoint.
[[nodiscard]] std::string get_start_name(ArenaId arena_id, Tick first_tick);
[[nodiscard]] std::string get_segment_name(ArenaId arena_id, Tick first_tick);
[[nodiscard]] std::string get_checkpoint_name(ArenaId arena_id, Tick tick);
/// The ArenaRecord of an archived arena.
[[nodiscard]] std::string get_record_name(ArenaId arena_id, uint64_t archival_count);
/// Not stored: the upload of a restored arena's next participants, while `missing_count` remain.
[[nodiscard]] std::string get_participants_name(ArenaId arena_id, uint32_t missing_count);
/// Returns the name that the blob `name` has in the arena `arena_id`.
[[nodiscard]] std::string rename_blob(std::string_view name, ArenaId arena_id);

/// Returns the ticks that have a start blob, in ascending order.
[[nodiscard]] std::vector<Tick> get_start_ticks(const pb::ArenaRecord& arena);
/// False for an import, if `tick` is trimmed already, or if an experiment starts, or started, right
/// after the checkpoint of `tick`. A trim would give that start blob another content, since a
/// rebuild needs the replica's checkpoint and not only the world's.
[[nodiscard]] bool can_trim_at(const pb::ArenaRecord& arena, Tick tick);
/// Records that an experiment that began at `first_tick` was deleted.
void retire_start_tick(pb::ArenaRecord& arena, Tick first_tick);

/// Returns the blobs that `arena` refers to, without those that a restore has yet to upload.
[[nodiscard]] std::vector<std::string> list_arena_blobs(const pb::ArenaRecord& arena);

/// Returns true if `arena` does not have the start blob, segment or checkpoint `name`, and has
/// advanced too far to ever write it.
[[nodiscard]] bool is_obsolete_blob(std::string_view name, const pb::ArenaRecord& arena);
/// Returns the blob that a restore must upload next, or an empty string.
[[nodiscard]] std::string get_next_blob_name(const pb::ArenaRecord& arena);

/// Returns what parse_arena_record() reads.
[[nodiscard]] Bytes serialize_arena_record(const pb::ArenaRecord& arena,
                                           uint32_t format_version = kBackupRecordFormatVersion);
/// Fails with kCorruptData or kUnsupportedVersion.
Result<pb::ArenaRecord> parse_arena_record(ByteView content);

/// Updates `arena` for `upload`, which has its next blob.
void record_uploaded_blob(pb::ArenaRecord& arena, const pb::UploadBlobRequest& upload);

}  // namespace tickarena
