#include "log/consensus/log_store.hpp"

#include <spdlog/spdlog.h>

#include "base/coverage.hpp"
#include "base/hash.hpp"
#include "log/storage/wal_block.hpp"
#include "log/storage/whole_file.hpp"

namespace tickarena::raft {
namespace {

// Layout of a partition file: checksum of the rest (8 bytes), version (4), sized header, snapshot.
constexpr uint32_t kFileVersion = 2;
constexpr const char* kDirectory = "log";
constexpr std::string_view kFilePrefix = "partition-";
constexpr const char* kUnreadableSuffix = ".unreadable";

using PartitionMap = std::map<PartitionId, StoredPartition>;

Result<void> decode_partition_file(ByteView content, PartitionMap& partitions,
                                   IdentityReader& identities) {
  ByteReader reader(content);
  const auto checksum = reader.read<uint64_t>();
  if (checksum != hash_bytes(reader.get_remaining())) {
    return make_error(ErrorCode::kCorruptData, "checksum={:x} does not match", checksum);
  }
  if (const auto version = reader.read<uint32_t>(); version == 0 || version > kFileVersion) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "version={} is not in the supported range 1 to {}", version, kFileVersion);
  }
  const ByteView header_bytes = reader.read_sized_bytes();
  pb::PartitionFileHeader header;
  if (!header.ParseFromArray(header_bytes.data(), static_cast<int>(header_bytes.size()))) {
    return make_error(ErrorCode::kCorruptData, "the header is malformed");
  }
  if (const uint64_t index = header.snapshot().position().index();
      header.has_snapshot() && (index == 0 || index > INT64_MAX)) {
    return make_error(ErrorCode::kCorruptData, "the snapshot has the invalid index={}", index);
  }
  StoredPartition& partition = partitions[PartitionId{header.partition_id()}];
  partition.file = {header.removal_count(), Term{header.term()}, decode(header.tombstone())};
  partition.file.log_id = {header.log_id()};
  identities.add_identity(header.has_identity() ? &header.identity() : nullptr);
  if (header.has_snapshot()) {
    partition.file.snapshot = std::make_shared<Snapshot>(
        Snapshot{decode(header.snapshot()), Bytes(reader.get_remaining())});
    partition.log = StoredLog{.term = partition.file.term};
    partition.log->log.install_snapshot(partition.file.snapshot, 0);
  }
  return {};
}

Result<void> read_partition_files(FileSystem& file_system, bool is_read_only,
                                  PartitionMap& partitions, IdentityReader& identities) {
  const auto names = file_system.list_directory(kDirectory);
  TICKARENA_RETURN_IF_ERROR(names);
  for (const std::string& name : *names) {
    if (!name.starts_with(kFilePrefix) || name.ends_with(kTemporarySuffix) ||
        name.ends_with(kUnreadableSuffix)) {
      continue;
    }
    const std::string path = fmt::format("{}/{}", kDirectory, name);
    const auto content = is_read_only ? Result<std::optional<Bytes>>(read_file(file_system, path))
                                      : read_file_if_readable(file_system, path);
    TICKARENA_RETURN_IF_ERROR(content);
    if (!*content) {
      // A tombstone that became readable again would void the records written meanwhile.
      spdlog::warn("{0} is renamed to {0}{1}; peers supply whatever it held", path,
                   kUnreadableSuffix);
      TICKARENA_RETURN_IF_ERROR(file_system.rename_file(path, path + kUnreadableSuffix));
      continue;
    }
    if (const auto result = decode_partition_file(**content, partitions, identities); !result) {
      if (result.error().code != ErrorCode::kCorruptData) {
        return make_error(result.error().code, "{}: {}", path, result.error().message);
      }
      record_coverage("log.damaged_partition_file");
      spdlog::warn("{} is damaged ({}); peers supply whatever it held", path,
                   result.error().message);
    }
  }
  return {};
}

void replay_record(uint64_t sequence, pb::WalRecord& record, StoredPartition& partition) {
  if (record.removal_count() < partition.file.removal_count) {
    return;
  }
  if (record.removal_count() > partition.file.removal_count ||
      record.log_id() != partition.file.log_id.value) {
    // The file that recorded the removal is damaged, or is the tombstone of another log.
    partition = {.file = {.removal_count = record.removal_count(), .log_id = {record.log_id()}}};
  }
  if (!partition.log) {
    partition.log = StoredLog{.term = partition.file.term};
  }
  StoredLog& stored = *partition.log;
  // The log of a forced recovery may end before what earlier records report as committed.
  const Term term{record.term()};
  if (get_generation(term) >= get_generation(stored.term)) {
    stored.committed = decode(record.committed());
  }
  stored.term = std::max(stored.term, term);
  stored.lost_position = decode(record.lost_position());
  stored.was_recovered |= record.is_recovered();
  stored.crash_vector.merge(CrashVector(record.crash_vector()));
  partition.pinned_sequence = partition.pinned_sequence.value_or(sequence);

  const Position previous = decode(record.previous());
  const LogIndex last_index{previous.index.value + record.entries_size()};
  if (record.is_migration()) {
    stored.migrated_position = previous;
  }
  if (record.is_complete()) {
    partition.has_lost_snapshot = previous.index > stored.log.get_snapshot_index();
  }
  if (stored.log.merge(previous, *record.mutable_entries()) == RaftLog::MergeResult::kMerged &&
      record.is_complete()) {
    stored.log.truncate_after(std::max(last_index, stored.log.get_snapshot_index()));
    // Without the snapshot that the record continues, the earlier records are still needed.
    if (!partition.has_lost_snapshot) {
      partition.pinned_sequence = sequence;
    }
  }
}

void finish_replay(PartitionId partition_id, StoredLog& stored) {
  RaftLog& log = stored.log;
  log.mark_as_written();
  if (log.contains(stored.committed)) {
    log.commit_through(stored.committed.index);
  } else if (stored.committed.index > log.get_snapshot_index()) {
    record_coverage("log.committed_entries_damaged");
    spdlog::warn("Partition {} lacks committed entries up to index {}; peers must supply them",
                 partition_id, stored.committed.index);
  }
}

void finish_replays(PartitionMap& partitions) {
  for (auto& [partition_id, partition] : partitions) {
    if (partition.log) {
      finish_replay(partition_id, *partition.log);
    }
  }
}

Wal::BatchVisitor make_batch_visitor(PartitionMap& partitions, IdentityReader& identities) {
  return [&partitions, &identities, batch = pb::WalBatch()](uint64_t sequence,
                                                            ByteView bytes) mutable {
    if (!batch.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
      return;
    }
    if (!bytes.empty()) {
      identities.add_identity(batch.has_identity() ? &batch.identity() : nullptr);
    }
    for (pb::WalRecord& record : *batch.mutable_records()) {
      StoredPartition& partition = partitions[PartitionId{record.partition_id()}];
      replay_record(sequence, record, partition);
    }
  };
}

/// The crash vector holds this member's random incarnation, which ends with its tombstone, so an
/// equal hash also rules out the disk of another membership or cluster.
bool reaches_marker(const StoredLog& stored, const RestartMarker& marker) {
  const uint64_t hash = stored.crash_vector.get_hash();
  return marker.incarnation != Incarnation{} &&
         (hash == marker.durable_crash_vector_hash || hash == marker.written_crash_vector_hash) &&
         stored.term >= marker.term &&
         (stored.log.contains(marker.position) ||
          stored.log.get_snapshot_index() >= marker.position.index);
}

void verify_markers(LogStore& store) {
  store.markers.set_history_id(store.identity.history_id);
  for (const auto& [partition_id, marker] : store.markers.read_markers()) {
    std::optional<StoredLog>& stored = store.partitions[partition_id].log;
    if (stored && reaches_marker(*stored, marker)) {
      stored->marker = marker;
    } else {
      record_coverage("recovery.marker_mismatch");
      spdlog::warn(
          "Partition {} lacks data that this host had synced up to index {}; peers must supply it",
          partition_id, marker.position.index);
      if (stored) {
        stored->lost_position = std::max(stored->lost_position, marker.position);
      }
      store.markers.write_marker(partition_id, stored ? stored->get_marker() : std::nullopt);
    }
  }
}

Result<void> write_file(FileSystem& file_system, const std::string& directory,
                        PartitionId partition_id, const PartitionFile& file,
                        const StoreIdentity& identity) {
  pb::PartitionFileHeader header;
  encode(identity, *header.mutable_identity());
  header.set_log_id(file.log_id.value);
  header.set_partition_id(partition_id.value);
  header.set_removal_count(file.removal_count);
  header.set_term(file.term.value);
  encode(file.tombstone, *header.mutable_tombstone());
  if (file.snapshot) {
    encode(file.snapshot->metadata, *header.mutable_snapshot());
  }
  Bytes content;
  ByteWriter writer(content);
  writer.write(uint64_t{0});
  writer.write(kFileVersion);
  writer.write_sized_bytes(header.SerializeAsString());
  writer.write_bytes(file.snapshot ? ByteView(file.snapshot->state) : ByteView());
  const uint64_t checksum = hash_bytes(ByteView(content).substr(sizeof(checksum)));
  std::memcpy(content.data(), &checksum, sizeof(checksum));

  const std::string path = fmt::format("{}/{}{:04}", directory, kFilePrefix, partition_id);
  TICKARENA_RETURN_IF_ERROR(replace_file(file_system, path, content));
  return file_system.sync_directory(directory);
}

}  // namespace

Result<LogStore> open_log_store(Environment& environment, const LogOptions& options,
                                const StoreIdentity& owner) {
  LogStore store{RestartMarkerTable(environment.get_runtime_memory()), owner};
  IdentityReader identities(owner);
  const auto check_identity = [&]() -> Result<void> {
    if (identities.is_unstamped() && !store.partitions.empty()) {
      return make_error(ErrorCode::kUnsupportedVersion,
                        "node.data_directory has data of an earlier release that names no cluster "
                        "history; stop all sequencers and run `tickarena migrate`, or, if the "
                        "cluster was migrated without this node, start it on an empty directory");
    }
    return identities.get_identity().map([&](const auto& identity) { store.identity = identity; });
  };
  TICKARENA_RETURN_IF_ERROR(read_partition_files(environment.get_file_system(),
                                                 /*is_read_only=*/false, store.partitions,
                                                 identities));
  auto wal = Wal::open(environment,
                       {.directory = kDirectory,
                        .segment_bytes = options.segment_bytes,
                        .recycled_bytes_max = options.wal_bytes_target + 4 * options.segment_bytes},
                       make_batch_visitor(store.partitions, identities), check_identity);
  TICKARENA_RETURN_IF_ERROR(wal);
  store.wal = std::move(*wal);
  finish_replays(store.partitions);
  for (auto& [partition_id, partition] : store.partitions) {
    if (partition.log) {
      partition.log->has_unreadable_segment = store.wal->has_unreadable_segment();
    }
    if (partition.pinned_sequence && store.wal->is_recycled(*partition.pinned_sequence)) {
      partition.log->log.request_complete_record();
    }
  }
  verify_markers(store);
  return store;
}

Result<StoredLogs> read_stored_logs(FileSystem& file_system) {
  PartitionMap partitions;
  IdentityReader identities(StoreIdentity{});
  TICKARENA_RETURN_IF_ERROR(
      read_partition_files(file_system, /*is_read_only=*/true, partitions, identities));
  TICKARENA_RETURN_IF_ERROR(
      Wal::read_batches(file_system, kDirectory, make_batch_visitor(partitions, identities)));
  TICKARENA_RETURN_IF_ERROR(identities.get_identity());
  finish_replays(partitions);
  return StoredLogs{*identities.get_identity(), identities.is_unstamped() && !partitions.empty(),
                    std::move(partitions)};
}

Result<PartitionMap> read_stored_partitions(FileSystem& file_system) {
  return read_stored_logs(file_system).map([](StoredLogs logs) {
    return std::move(logs.partitions);
  });
}

Result<void> append_offline_batch(FileSystem& file_system, const pb::WalBatch& batch) {
  return Wal::append_segment(file_system, kDirectory, batch.SerializeAsString());
}

Result<void> write_partition_file(FileSystem& file_system, PartitionId partition_id,
                                  const PartitionFile& file, const StoreIdentity& identity) {
  return write_file(file_system, kDirectory, partition_id, file, identity);
}

Result<void> write_quarantined_log(FileSystem& file_system, const PartitionFile& file,
                                   const pb::WalRecord& record, const StoreIdentity& identity) {
  const PartitionId partition_id{record.partition_id()};
  const std::string directory =
      fmt::format("quarantine/lost-{}-{}/{}", partition_id, file.removal_count, kDirectory);
  pb::WalBatch batch;
  *batch.add_records() = record;
  TICKARENA_RETURN_IF_ERROR(replace_file(file_system, directory + "/wal-00000001",
                                         encode_wal_blocks(1, batch.SerializeAsString())));
  return write_file(file_system, directory, partition_id, file, identity);
}

}  // namespace tickarena::raft
