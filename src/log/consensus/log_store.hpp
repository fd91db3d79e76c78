#pragma once

#include <map>
#include <memory>
#include <optional>

#include "log/consensus/member_state.hpp"
#include "log/consensus/store_identity.hpp"
#include "log/storage/wal.hpp"

namespace tickarena::raft {

/// What a node keeps about a partition outside the WAL, in one file that is replaced atomically.
struct PartitionFile {
  /// How often this node has left the partition. It tells current WAL records from void ones.
  uint32_t removal_count = 0;
  Term term;
  /// Where this node last left the partition; position zero if unknown.
  SnapshotMetadata tombstone;
  /// May be null.
  SharedSnapshot snapshot;
  /// The log to which the term, the tombstone and the snapshot belong.
  LogId log_id;
};

struct StoredPartition {
  PartitionFile file;
  /// Empty if the node is not a member.
  std::optional<StoredLog> log;
  /// The first WAL batch that the log depends on.
  std::optional<uint64_t> pinned_sequence;
  /// True if the WAL continues a snapshot that the file lacks.
  bool has_lost_snapshot = false;
};

struct LogStore {
  RestartMarkerTable markers;
  StoreIdentity identity;
  std::unique_ptr<Wal> wal;
  std::map<PartitionId, StoredPartition> partitions;
};

/// Reads the partition files and replays the WAL, blocking. Damage yields the longest log that the
/// intact records connect to the snapshot, which is a state that the member once had. Voids each
/// restart marker that the disk does not reach. Fails, and writes nothing, if the
/// directory is not that of `owner` or needs a migration.
Result<LogStore> open_log_store(Environment& environment, const LogOptions& options,
                                const StoreIdentity& owner);

struct StoredLogs {
  /// Its `node_id` is 0 if the directory has only data of format version 1.
  StoreIdentity identity;
  bool needs_migration = false;
  std::map<PartitionId, StoredPartition> partitions;
};

/// Reads the directory of any node as open_log_store() does, but changes no file.
Result<StoredLogs> read_stored_logs(FileSystem& file_system);
Result<std::map<PartitionId, StoredPartition>> read_stored_partitions(FileSystem& file_system);
/// Adds `batch` to the WAL of a stopped node, atomically and durably.
Result<void> append_offline_batch(FileSystem& file_system, const pb::WalBatch& batch);

/// Replaces the file of `partition_id` durably, blocking.
Result<void> write_partition_file(FileSystem& file_system, PartitionId partition_id,
                                  const PartitionFile& file, const StoreIdentity& identity);

/// Names the blob quarantine of a member that was declared lost. It is no valid generation, because
/// no backfill may read that data.
[[nodiscard]] constexpr uint64_t get_banned_generation(uint32_t removal_count) {
  return uint64_t{UINT32_MAX} + removal_count;
}

/// Writes `file` and the complete `record` durably, as the log of a data directory of their own in
/// "quarantine". Blocks.
Result<void> write_quarantined_log(FileSystem& file_system, const PartitionFile& file,
                                   const pb::WalRecord& record, const StoreIdentity& identity);

}  // namespace tickarena::raft
