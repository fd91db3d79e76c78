#include "app/migration/inventory.hpp"

#include "app/offline/replayed_partition.hpp"
#include "base/compression.hpp"
#include "base/hash.hpp"
#include "history/records/stored_blobs.hpp"
#include "log/consensus/log_store.hpp"
#include "log/storage/blob_quarantine.hpp"
#include "log/storage/whole_file.hpp"
#include "proto/controller.pb.h"

namespace tickarena {
namespace {

/// Seeds the checksum, so that a file of another kind or version is refused.
constexpr const char* kInventoryFormat = "inventory-1";

Result<uint64_t> read_or_create_nonce(FileSystem& file_system, uint64_t random) {
  Result<Bytes> nonce = read_file(file_system, kMigrationNoncePath);
  if (!nonce && nonce.error().code == ErrorCode::kNotFound) {
    nonce = fmt::format("{:016x}\n", random);
    TICKARENA_RETURN_IF_ERROR(replace_file(file_system, kMigrationNoncePath, *nonce));
  }
  TICKARENA_RETURN_IF_ERROR(nonce);
  TICKARENA_RETURN_IF_ERROR(file_system.sync_directory(""));
  return hash_bytes(*nonce);
}

void describe_entries(const raft::StoredLog& stored, pb::LogInventory& inventory) {
  const raft::RaftLog& log = stored.log;
  const raft::SnapshotMetadata applied = log.get_metadata(log.get_commit_index());
  encode(log.get_last(), *inventory.mutable_last());
  encode(applied.position, *inventory.mutable_applied());
  encode(std::max({raft::decode(inventory.committed()), stored.committed, applied.position}),
         *inventory.mutable_committed());
  for (const NodeId node_id : log.get_configuration().voter_ids) {
    inventory.add_voter_ids(node_id.value);
  }
  for (const NodeId node_id : applied.configuration.voter_ids) {
    inventory.add_applied_voter_ids(node_id.value);
  }
  for (LogIndex index = log.get_snapshot_index(); index <= log.get_last_index();
       index = index.next()) {
    const bool has_payload =
        index > log.get_snapshot_index() && !log.get_entry(index).has_configuration();
    inventory.add_terms(log.get_position(index).term.value);
    inventory.add_payload_hashes(has_payload ? hash_bytes(log.get_entry(index).payload()) : 0);
  }
  stored.crash_vector.encode(*inventory.mutable_crash_vector());
}

Result<void> describe_controller(const raft::RaftLog& log, pb::DirectoryInventory& inventory) {
  // Parsing a concatenation merges the updates.
  Bytes updates = log.get_snapshot() ? log.get_snapshot()->state : Bytes();
  for (LogIndex index = log.get_snapshot_index().next(); index <= log.get_last_index();
       index = index.next()) {
    updates += log.get_entry(index).payload();
  }
  pb::ControllerUpdate state;
  if (!state.ParseFromString(updates)) {
    return make_error(ErrorCode::kCorruptData, "the controller's log does not parse");
  }
  inventory.set_controller_history_id(state.cluster_history_id());
  for (const pb::PartitionEntry& partition : state.partitions()) {
    (*inventory.mutable_controller_partitions())[partition.partition_id()] = partition;
  }
  return {};
}

Result<void> describe_arenas(FileSystem& file_system, PartitionId partition_id,
                             const raft::RaftLog& log, pb::LogInventory& inventory) {
  ReplayedPartition partition(partition_id, log, [&](const BlobKey& key) {
    return read_blob_file(file_system, key, OpenMode::kUncached);
  });
  TICKARENA_RETURN_IF_ERROR(partition.replay_through(log.get_commit_index()));
  for (const pb::ArenaDescription& arena : partition.list_arenas()) {
    *inventory.add_arenas() = arena;
    const ArenaId arena_id{arena.arena_id()};
    std::vector<std::string> names =
        partition.read_record(arena_id).map(list_local_blobs).value_or(std::vector<std::string>());
    if (const std::optional<std::string> name = partition.find_record_name(arena_id)) {
      names.push_back(*name);
    }
    for (const std::string& name : names) {
      const BlobKey key = make_blob_key(partition_id, name);
      const Result<Bytes> frame = partition.read_frame(name);
      if (const Result<Bytes> content = frame.and_then(decompress_blob)) {
        (*inventory.mutable_blob_digests())[name] = hash_bytes(*content);
        (*inventory.mutable_blob_checksums())[name] =
            get_stored_checksum(encode_blob_file(key, *frame));
        continue;
      }
      if (is_recomputable_blob(name)) {
        continue;
      }
      const std::vector<uint64_t> checksums = list_possible_checksums(file_system, key);
      (*inventory.mutable_unreadable_blobs())[name].mutable_possible_checksums()->Assign(
          checksums.begin(), checksums.end());
      if (get_generation(log.get_last().term) == 0 || find_inherited_generation(file_system, key)) {
        inventory.add_missing_blob_names(name);
      }
    }
  }
  TICKARENA_RETURN_IF_ERROR(partition.replay_through(log.get_last_index()));
  for (const pb::ArenaDescription& arena : partition.list_arenas()) {
    inventory.set_arena_count(inventory.arena_count() + 1);
    if (arena.created_at_unix_s() >= inventory.newest_arena().created_at_unix_s()) {
      *inventory.mutable_newest_arena() = arena;
    }
  }
  return {};
}

Result<void> describe_unverified_blobs(FileSystem& file_system, PartitionId partition_id,
                                       pb::LogInventory& inventory) {
  const auto paths = file_system.list_files_recursively(get_quarantine_root(partition_id));
  TICKARENA_RETURN_IF_ERROR(paths);
  std::set<std::string> names;
  for (const std::string& path : *paths) {
    names.insert(path.substr(path.rfind('/') + 1));
  }
  for (const std::string& name : names) {
    if (const Result<Bytes> file =
            read_unverified_file(file_system, inventory, make_blob_key(partition_id, name))) {
      (*inventory.mutable_unverified_blob_checksums())[name] = get_stored_checksum(*file);
    }
  }
  return {};
}

}  // namespace

Result<pb::DirectoryInventory> take_inventory(FileSystem& file_system, const NodeConfig& config,
                                              uint64_t random) {
  const Result<raft::StoredLogs> stored = raft::read_stored_logs(file_system);
  TICKARENA_RETURN_IF_ERROR(stored);
  const NodeId owner_id = stored->identity.node_id;
  if (owner_id != NodeId{} && owner_id != config.node_id) {
    return make_error(ErrorCode::kConflict,
                      "the directory belongs to node.id={}, not to node.id={}", owner_id,
                      config.node_id);
  }
  pb::DirectoryInventory inventory;
  inventory.set_node_id(config.node_id.value);
  inventory.set_cluster_id(config.cluster.id);
  inventory.set_path(config.data_directory);
  for (const ControllerConfig& controller : config.cluster.controllers) {
    inventory.add_controller_node_ids(controller.node_id.value);
  }
  inventory.set_cluster_history_id(stored->identity.history_id.value);
  inventory.set_needs_migration(stored->needs_migration);
  inventory.set_has_identity(owner_id != NodeId{});
  for (const auto& [partition_id, partition] : stored->partitions) {
    pb::LogInventory& log = (*inventory.mutable_logs())[partition_id.value];
    log.set_log_id(partition.file.log_id.value);
    encode(partition.file.tombstone.position, *log.mutable_committed());
    if (!partition.log) {
      continue;
    }
    describe_entries(*partition.log, log);
    if (partition_id == kControllerPartitionId) {
      TICKARENA_RETURN_IF_ERROR(describe_controller(partition.log->log, inventory));
    } else {
      TICKARENA_RETURN_IF_ERROR(
          describe_arenas(file_system, partition_id, partition.log->log, log));
      TICKARENA_RETURN_IF_ERROR(describe_unverified_blobs(file_system, partition_id, log));
    }
  }
  if (!stored->partitions.empty()) {
    const Result<uint64_t> nonce = read_or_create_nonce(file_system, random);
    TICKARENA_RETURN_IF_ERROR(nonce);
    inventory.set_nonce(*nonce);
  }
  return inventory;
}

std::string get_unverified_path(const BlobKey& key) {
  return fmt::format("{}/unverified/{}/{}", get_quarantine_root(key.partition_id), key.shard,
                     key.name);
}

Result<Bytes> read_unverified_file(FileSystem& file_system, const pb::LogInventory& log,
                                   const BlobKey& key) {
  // Until it had fetched a snapshot's blobs, release 0.3.0 kept them under the log's own
  // generation.
  if (Result<Bytes> file =
          read_quarantined_file(file_system, key, get_generation(Term{log.last().term()}))) {
    return file;
  }
  Result<Bytes> file = read_file(file_system, get_unverified_path(key));
  TICKARENA_RETURN_IF_ERROR(file);
  TICKARENA_RETURN_IF_ERROR(decode_blob_file(key, *file));
  return file;
}

Bytes encode_inventory(const pb::DirectoryInventory& inventory) {
  return encode_blob_file({.name = kInventoryFormat}, compress_blob(inventory.SerializeAsString()));
}

Result<pb::DirectoryInventory> decode_inventory(ByteView file) {
  const Result<Bytes> content =
      decode_blob_file({.name = kInventoryFormat}, file).and_then([](ByteView frame) {
        return decompress_bounded_blob(frame, INT32_MAX);
      });
  pb::DirectoryInventory inventory;
  if (!content || !inventory.ParseFromString(*content)) {
    return make_error(ErrorCode::kCorruptData,
                      "not an intact output of `tickarena migrate --write-inventory`");
  }
  return inventory;
}

}  // namespace tickarena
