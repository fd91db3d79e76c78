#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "cluster/cluster_client.hpp"
#include "log/consensus/state_machine.hpp"
#include "log/storage/blob_store.hpp"
#include "roles/sequencer/blob_auditor.hpp"
#include "roles/sequencer/leader_context.hpp"
#include "roles/sequencer/partition_leader.hpp"

namespace tickarena {

/// One member of an arena partition: its replicated state, its blobs and, while it leads, its
/// leader.
class Partition final : public StateMachine {
 public:
  Partition(NodeContext& node, ClusterClient& cluster, BlobStore& blob_store,
            PartitionId partition_id);

  [[nodiscard]] Result<void> check_entry(ByteView payload) const override {
    return check_entry_version(payload, kPartitionFormatVersion);
  }
  void apply_entry(const CommittedEntry& entry) override;
  void on_leadership_gained(Term term) override;
  void on_leadership_lost() override;
  void save_snapshot(SnapshotCallback callback) override;
  Result<void> load_snapshot(ByteView snapshot) override;
  [[nodiscard]] bool is_backfilled() const override;

  /// Repeats failed writes, tells the blob store its peers, and continues the audit and archival.
  void maintain_blobs();
  /// Deletes all stored data. Destruction must follow.
  void remove_data();

  /// Returns null unless this member leads.
  [[nodiscard]] PartitionLeader* get_leader() { return leader_.get(); }
  [[nodiscard]] const PartitionState& get_state() const { return state_; }
  [[nodiscard]] PartitionBlobs& get_blobs() { return *blobs_; }

 private:
  void continue_snapshot(SnapshotCallback callback);
  void finish_snapshot(std::vector<Bytes> pieces, SnapshotCallback callback);

  NodeContext& node_;
  ClusterClient& cluster_;
  BlobStore& blob_store_;
  PartitionId partition_id_;
  std::shared_ptr<PartitionBlobs> blobs_;
  PartitionState state_;
  std::unique_ptr<PartitionLeader> leader_;
  /// Replaced when a snapshot is loaded.
  std::optional<BlobAuditor> auditor_;
  /// The blobs' write count when the latest snapshot was begun.
  uint64_t snapshot_write_count_ = 0;
  /// Replaced to abandon the snapshot in progress.
  Lifetime snapshot_lifetime_;
};

}  // namespace tickarena
