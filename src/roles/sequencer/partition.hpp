#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "cluster/cluster_client.hpp"
#include "log/consensus/state_machine.hpp"
#include "roles/sequencer/administration/deletion_poller.hpp"
#include "roles/sequencer/leadership/leader_context.hpp"
#include "roles/sequencer/offload/offloader.hpp"
#include "roles/sequencer/partition_backfill.hpp"
#include "roles/sequencer/partition_leader.hpp"

namespace tickarena {

/// One member of an arena partition: its replicated state, its blobs and, while it leads, its
/// leader.
class Partition final : public StateMachine {
 public:
  Partition(NodeContext& node, ClusterClient& cluster, BlobStore& blob_store,
            BlobRepairer& repairer, PackStore& pack_store, PartitionId partition_id);
  ~Partition() override;

  [[nodiscard]] Result<void> check_entry(ByteView payload) const override {
    return check_entry_version(payload, cluster_.get_release().formats.back().partition_format);
  }
  void apply_entry(const CommittedEntry& entry) override;
  void on_leadership_gained(Term term) override;
  void on_leadership_lost() override;
  void save_snapshot(SnapshotCallback callback) override;
  void prepare_snapshot(ByteView snapshot, const std::set<NodeId>& member_ids,
                        const PreparationCallback& callback) override;
  void cancel_preparation() override { backfill_.audit_current_state(); }
  Result<void> load_snapshot(ByteView snapshot) override;
  [[nodiscard]] bool is_backfilled() const override { return backfill_.is_complete(); }
  [[nodiscard]] std::optional<Error> find_write_error() const override {
    return backfill_.find_write_error();
  }
  [[nodiscard]] bool has_pending_deletions() const override {
    return blobs_->has_pending_removals();
  }
  void complete_deletions(LogIndex index) override { blobs_->complete_removals(index); }

  /// Frees the arena's space if failed writes keep this member from applying the deletion.
  void handle_deletion_notice(const pb::DeletionNotice& notice);
  void answer_deletion_query(NodeId member_id, const pb::DeletionQuery& query) const;
  /// Repeats failed writes, and continues the backfill and archival.
  void maintain_blobs();

  /// Returns null unless this member leads.
  [[nodiscard]] PartitionLeader* get_leader() { return leader_.get(); }
  [[nodiscard]] const PartitionState& get_state() const { return state_; }
  [[nodiscard]] PartitionBlobs& get_blobs() { return *blobs_; }

 private:
  void record_suspension_times(LogIndex index, const pb::SequencerEntry& parsed);
  void record_interruptions(const pb::SequencerEntry& parsed);
  void record_hibernation_timers(const pb::SequencerEntry& parsed);
  /// Follows the application of `parsed`. A member whose WAL is full cannot append it.
  void send_deletion_notices(const CommittedEntry& entry, const pb::SequencerEntry& parsed) const;
  /// Sends nothing if the state, which has applied `index`, has the arena.
  void send_deletion_notice(ArenaId arena_id, LogIndex index,
                            const std::vector<NodeId>& node_ids) const;
  void continue_snapshot(SnapshotCallback callback);
  void finish_snapshot(std::vector<Bytes> pieces, SnapshotCallback callback);

  NodeContext& node_;
  ClusterClient& cluster_;
  PartitionId partition_id_;
  std::shared_ptr<PartitionBlobs> blobs_;
  PartitionState state_;
  SuspensionTimes suspension_times_;
  ArenaInterruptions interruptions_;
  HibernationTimers hibernation_timers_;
  /// The log's end when this process applied its first entry. Entries up to it may be of any age.
  std::optional<LogIndex> replay_end_index_;
  SaveAgeTracker save_ages_{node_, state_, partition_id_};
  std::unique_ptr<PartitionLeader> leader_;
  /// Null unless this member leads and has an object store.
  std::unique_ptr<Offloader> offloader_;
  PartitionBackfill backfill_;
  DeletionPoller deletion_poller_;
  Term applied_term_;
  /// The blobs' write count when the latest snapshot was begun.
  uint64_t snapshot_write_count_ = 0;
  /// Replaced to abandon the snapshot in progress.
  Lifetime snapshot_lifetime_;
};

}  // namespace tickarena
