#include "app/migration/directory_migration.hpp"

#include "log/consensus/log_store.hpp"
#include "log/storage/whole_file.hpp"

namespace tickarena {
namespace {

/// Stands for a disk of release 0.1.0, which recorded no disk ids. With it, a member that starts on
/// an empty directory counts as wiped, and not as one that has only missed every entry.
constexpr uint64_t kUnrecordedDiskId = 1;

using Paths = std::vector<std::string>;

bool has_file(FileSystem& file_system, const std::string& path) {
  const auto file = file_system.open_file(path, OpenMode::kExisting);
  return file || file.error().code != ErrorCode::kNotFound;
}

Result<void> sync_parent_directories(FileSystem& file_system, const std::string& prefix,
                                     const Paths& paths) {
  std::set<std::string> directories;
  for (const std::string& path : paths) {
    directories.insert(prefix + path.substr(0, path.rfind('/')));
  }
  for (const std::string& directory : directories) {
    TICKARENA_RETURN_IF_ERROR(file_system.sync_directory(directory));
  }
  return {};
}

Result<void> preserve_files(FileSystem& file_system, const MigrationPlan& plan,
                            const Paths& paths) {
  const std::string prefix = get_preserved_directory(plan) + "/";
  for (const std::string& path : paths) {
    if (!file_system.open_file(prefix + path, OpenMode::kExisting)) {
      TICKARENA_RETURN_IF_ERROR(file_system.link_file(path, prefix + path));
    }
  }
  return sync_parent_directories(file_system, prefix, paths);
}

Result<void> preserve_and_remove_files(FileSystem& file_system, const MigrationPlan& plan,
                                       Paths paths) {
  std::erase_if(paths, [&](const std::string& path) { return !has_file(file_system, path); });
  TICKARENA_RETURN_IF_ERROR(preserve_files(file_system, plan, paths));
  for (const std::string& path : paths) {
    TICKARENA_RETURN_IF_ERROR(file_system.remove_file(path));
  }
  return sync_parent_directories(file_system, "", paths);
}

/// Copies the blob `key` into the unverified quarantine, durably.
Result<void> copy_to_quarantine(FileSystem& file_system, const BlobKey& key) {
  const std::string path = get_unverified_path(key);
  TICKARENA_RETURN_IF_ERROR(read_blob_file(file_system, key).and_then([&](const Bytes& file) {
    return replace_file(file_system, path, file);
  }));
  return sync_parent_directories(file_system, "", {path});
}

Result<void> migrate_blobs(FileSystem& file_system, const pb::DirectoryInventory& inventory,
                           const MigrationPlan& plan) {
  const DirectoryPlan& changes = plan.directories.at({inventory.node_id()});
  Paths replaced_paths;
  for (const auto* keys : {&changes.removed_blobs, &changes.restored_blobs}) {
    for (const BlobKey& key : *keys) {
      replaced_paths.push_back(fmt::format("{}/{}", get_blob_directory(key), key.name));
    }
  }
  for (const BlobKey& key : changes.withheld_blobs) {
    if (std::string path = fmt::format("{}/{}", get_blob_directory(key), key.name);
        read_blob_file(file_system, key)) {
      TICKARENA_RETURN_IF_ERROR(copy_to_quarantine(file_system, key));
      replaced_paths.push_back(std::move(path));
    }
  }
  TICKARENA_RETURN_IF_ERROR(preserve_and_remove_files(file_system, plan, replaced_paths));
  for (const BlobKey& key : changes.restored_blobs) {
    const Result<Bytes> file =
        read_unverified_file(file_system, inventory.logs().at(key.partition_id.value), key);
    TICKARENA_RETURN_IF_ERROR(file);
    TICKARENA_RETURN_IF_ERROR(write_blob_file(file_system, key, *file));
    TICKARENA_RETURN_IF_ERROR(file_system.sync_directory(get_blob_directory(key)));
  }
  return {};
}

/// Returns a record that continues the log of `partition` and keeps its term and commit position.
pb::WalRecord make_migration_record(PartitionId partition_id,
                                    const raft::StoredPartition& partition, NodeId node_id,
                                    const MigrationPlan& plan) {
  const raft::StoredLog& stored = partition.log.value();
  pb::WalRecord record;
  record.set_partition_id(partition_id.value);
  record.set_removal_count(partition.file.removal_count);
  record.set_log_id(partition.file.log_id.value);
  record.set_term(stored.term.value);
  record.set_is_migration(true);
  encode(stored.committed, *record.mutable_committed());
  encode(stored.lost_position, *record.mutable_lost_position());
  encode(stored.log.get_last(), *record.mutable_previous());

  if (stored.crash_vector.get_incarnation(node_id) == raft::Incarnation{}) {
    const auto waiting_ids = plan.waiting_member_ids.find(partition_id);
    raft::CrashVector disks;
    for (const NodeId member_id : stored.log.get_configuration().get_members()) {
      if (waiting_ids == plan.waiting_member_ids.end() ||
          !waiting_ids->second.contains(member_id)) {
        disks.record_empty_disk(member_id, kUnrecordedDiskId);
      }
    }
    disks.encode(*record.mutable_crash_vector());
  }
  const auto& creations = plan.directories.at(node_id).unfinished_creations;
  if (const auto voter_ids = creations.find(partition_id); voter_ids != creations.end()) {
    // Any leader of term 1 would have appended this entry.
    record.set_term(std::max<uint64_t>(record.term(), 1));
    pb::LogEntry& entry = *record.add_entries();
    entry.set_term(1);
    raft::encode({.voter_ids = voter_ids->second}, *entry.mutable_configuration());
  }
  return record;
}

}  // namespace

std::string get_preserved_directory(const MigrationPlan& plan) {
  return "pre-migration-" + plan.code;
}

Result<void> preserve_directory(FileSystem& file_system, const MigrationPlan& plan) {
  const std::string directory = get_preserved_directory(plan);
  const std::string prefix = directory + "/";
  const std::string marker_path = prefix + "complete";
  if (!has_file(file_system, marker_path)) {
    const Result<Paths> log_paths = file_system.list_files_recursively("log");
    TICKARENA_RETURN_IF_ERROR(log_paths);
    for (const std::string& path : *log_paths) {
      TICKARENA_RETURN_IF_ERROR(read_file(file_system, path).and_then([&](const Bytes& content) {
        return replace_file(file_system, prefix + path, content);
      }));
    }
    TICKARENA_RETURN_IF_ERROR(sync_parent_directories(file_system, prefix, *log_paths));
    for (const char* root : {"blobs", "quarantine"}) {
      TICKARENA_RETURN_IF_ERROR(file_system.list_files_recursively(root).and_then(
          [&](const Paths& paths) { return preserve_files(file_system, plan, paths); }));
    }
    TICKARENA_RETURN_IF_ERROR(file_system.open_file(marker_path, OpenMode::kCreate));
  }
  return file_system.sync_directory(directory);
}

Result<void> migrate_directory(FileSystem& file_system, const pb::DirectoryInventory& inventory,
                               const MigrationPlan& plan) {
  TICKARENA_RETURN_IF_ERROR(migrate_blobs(file_system, inventory, plan));
  if (!inventory.needs_migration()) {
    return {};
  }
  const Result<raft::StoredLogs> stored = raft::read_stored_logs(file_system);
  TICKARENA_RETURN_IF_ERROR(stored);
  const NodeId node_id{inventory.node_id()};
  pb::WalBatch stamp;
  encode(raft::StoreIdentity{node_id, plan.history_id, stored->identity.last_partition_id},
         *stamp.mutable_identity());
  for (const auto& [partition_id, partition] : stored->partitions) {
    if (partition.log) {
      *stamp.add_records() = make_migration_record(partition_id, partition, node_id, plan);
    }
  }
  return raft::append_offline_batch(file_system, stamp);
}

}  // namespace tickarena
