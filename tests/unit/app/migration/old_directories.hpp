#pragma once

#include "app/migration/directory_migration.hpp"
#include "base/hash.hpp"
#include "log/consensus/crash_vector.hpp"
#include "log/storage/wal_block.hpp"
#include "log_cluster.hpp"
#include "proto/controller.pb.h"
#include "proto/partition.pb.h"

namespace tickarena {

inline constexpr uint64_t kForcedTerm = (uint64_t{1} << kGenerationShift) + 1;

/// A log of kPartition in format version 1: a snapshot or configurations, and then payloads.
struct OldLog {
  uint64_t snapshot_index = 0;
  int configuration_count = 1;
  int payload_count = 0;
  /// Distinguishes the payloads of two clusters.
  uint64_t origin = 1;
  uint64_t term = 1;
  /// If true, all entries but the last payload are known to be committed.
  bool knows_commit = true;
  raft::NodeSet voter_ids = {kNodeA, kNodeB, kNodeC};
  raft::CrashVector crash_vector;
};

using Images = std::map<NodeId, DiskImage>;

inline DiskImage make_old_image(const OldLog& log) {
  pb::WalBatch batch;
  pb::WalRecord& record = *batch.add_records();
  record.set_partition_id(kPartition.value);
  log.crash_vector.encode(*record.mutable_crash_vector());
  pb::SequencerEntry payload;
  payload.set_format_version(1);
  payload.add_records()->set_reserved_serial_number(log.origin);
  for (int index = 1; index <= log.configuration_count + log.payload_count; ++index) {
    const bool is_configuration = index <= log.configuration_count;
    record.set_term(log.term);
    pb::LogEntry& entry = *record.add_entries();
    entry.set_term(log.term);
    if (is_configuration) {
      raft::encode({.voter_ids = log.voter_ids}, *entry.mutable_configuration());
    } else {
      entry.set_payload(payload.SerializeAsString());
    }
    if (log.knows_commit) {
      record.mutable_committed()->set_term(log.term);
      record.mutable_committed()->set_index(is_configuration ? index : index - 1);
    }
  }
  DiskImage image{{"log/wal-00000001", encode_wal_blocks(1, batch.SerializeAsString())}};
  if (log.snapshot_index != 0) {
    pb::PartitionFileHeader header;
    header.set_partition_id(kPartition.value);
    header.set_term(log.term);
    raft::encode({{Term{log.term}, LogIndex{log.snapshot_index}}, {.voter_ids = log.voter_ids}},
                 *header.mutable_snapshot());
    pb::SequencerSnapshot state;
    state.set_format_version(1);
    Bytes content;
    ByteWriter writer(content);
    writer.write(uint32_t{1});
    writer.write_sized_bytes(header.SerializeAsString());
    writer.write_bytes(state.SerializeAsString());
    Bytes checksum;
    ByteWriter(checksum).write(hash_bytes(content));
    image["log/partition-0001"] = checksum + content;
  }
  return image;
}

/// Returns a directory with a controller's log that assigns kPartition to nodes A, B and C.
inline DiskImage make_controller_image(NodeId node_id, bool is_upgraded = false,
                                       uint64_t history_id = 0) {
  pb::ControllerUpdate update;
  update.set_cluster_history_id(history_id);
  pb::PartitionEntry& partition = *update.add_partitions();
  partition.set_partition_id(kPartition.value);
  partition.set_is_upgraded(is_upgraded);
  for (const NodeId member_id : {kNodeA, kNodeB, kNodeC}) {
    partition.add_initial_node_ids(member_id.value);
    partition.add_desired_node_ids(member_id.value);
  }
  pb::WalBatch batch;
  pb::WalRecord& record = *batch.add_records();
  record.set_term(1);
  raft::encode({.voter_ids = {node_id}}, *record.add_entries()->mutable_configuration());
  record.add_entries()->set_payload(update.SerializeAsString());
  for (pb::LogEntry& entry : *record.mutable_entries()) {
    entry.set_term(1);
  }
  return {{"log/wal-00000001", encode_wal_blocks(1, batch.SerializeAsString())}};
}

/// The disks of stopped sequencers, and the steps of `tickarena migrate`.
struct OldDirectories {
  explicit OldDirectories(const Images& images) {
    for (const auto& [node_id, image] : images) {
      disks[node_id].restore_image(image);
    }
  }

  Result<MigrationPlan> make_plan(const raft::NodeSet& missing_node_ids = {}) {
    for (auto& [node_id, disk] : disks) {
      const auto inventory = take_inventory(disk, {.node_id = node_id}, random.draw());
      TICKARENA_RETURN_IF_ERROR(inventory);
      inventories[node_id] = decode_inventory(encode_inventory(*inventory)).value();
    }
    return plan_migration(inventories, missing_node_ids);
  }

  Result<MigrationPlan> migrate_disks(const raft::NodeSet& missing_node_ids = {}) {
    Result<MigrationPlan> plan = make_plan(missing_node_ids);
    TICKARENA_RETURN_IF_ERROR(plan);
    for (auto& [node_id, disk] : disks) {
      TICKARENA_RETURN_IF_ERROR(preserve_directory(disk, *plan));
    }
    for (auto& [node_id, disk] : disks) {
      TICKARENA_RETURN_IF_ERROR(migrate_directory(disk, inventories.at(node_id), *plan));
    }
    return plan;
  }

  std::map<NodeId, MemoryFileSystem> disks;
  Inventories inventories;
  Random random{1};
};

}  // namespace tickarena
