#pragma once

#include <memory>
#include <optional>
#include <set>

#include "roles/sequencer/administration/blob_auditor.hpp"

namespace tickarena {

/// Makes one member's disk hold the blobs of its state, or of a snapshot that it is about to load,
/// and tells when it does. See docs/storage.md.
class PartitionBackfill final : private RepairObserver {
 public:
  PartitionBackfill(NodeContext& node, const ArenaTable& state, PartitionBlobs& blobs,
                    BlobStore& store, BlobRepairer& repairer, PartitionId partition_id);
  PartitionBackfill(const PartitionBackfill&) = delete;
  PartitionBackfill& operator=(const PartitionBackfill&) = delete;
  ~PartitionBackfill() override { repairer_.remove_partition(partition_id_); }

  /// Call periodically.
  void poll();
  /// Calls `callback` once each missing inherited blob is recorded on disk. Until then only the
  /// generation of the stored snapshot shows the inheritance, so no snapshot may replace it.
  void wait_for_inheritance(Task callback);
  /// Fetches the blobs of `staged_state` instead of the current state's, and deletes none.
  /// Implements StateMachine::prepare_snapshot().
  void stage_state(std::unique_ptr<ArenaTable> staged_state, std::set<NodeId> member_ids,
                   StateMachine::PreparationCallback callback);
  /// Ends stage_state(), and starts the audit anew.
  void audit_current_state();

  /// True if every file is verified and the current state lacks no blob but lost ones.
  [[nodiscard]] bool is_complete() const;
  /// Implements StateMachine::find_write_error().
  [[nodiscard]] std::optional<Error> find_write_error() const;

 private:
  enum class Verification { kDue, kRunning, kComplete };

  [[nodiscard]] bool is_blob_key(const BlobKey& key) const override {
    const ArenaId arena_id = get_blob_arena_id(key.name);
    return get_partition_id(arena_id) == partition_id_ && get_shard(arena_id) == key.shard;
  }
  void on_repair_attempted() override { continue_preparation(); }
  void on_audit_needed(uint64_t shard) override;

  void update_sources(const PartitionStatus& status);
  void stop_inheriting();
  void start_verification();
  void start_audit(const ArenaTable& state);
  void continue_preparation();

  NodeContext& node_;
  const ArenaTable& state_;
  PartitionBlobs& blobs_;
  BlobStore& store_;
  BlobRepairer& repairer_;
  PartitionId partition_id_;

  std::unique_ptr<ArenaTable> staged_state_;
  /// The local log may be empty, or name former members.
  std::set<NodeId> staged_member_ids_;
  StateMachine::PreparationCallback on_prepared_;
  /// Audits `staged_state_` if there is one.
  std::optional<BlobAuditor> auditor_;
  /// The commit index at start-up. An earlier state may refer to blobs that are deleted.
  std::optional<LogIndex> replay_end_index_;

  Verification verification_ = Verification::kDue;
  Lifetime verification_lifetime_;
  /// The log generation, once the member has a term.
  std::optional<uint64_t> generation_;
  /// True while the blobs of a state that precedes a forced recovery are being checked.
  bool is_inheriting_ = false;
  Task on_inherited_;
};

}  // namespace tickarena
