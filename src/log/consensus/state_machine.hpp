#pragma once

#include <functional>
#include <optional>
#include <set>

#include "base/bytes.hpp"
#include "base/error.hpp"
#include "base/ids.hpp"

namespace tickarena {

struct CommittedEntry {
  /// Increases strictly, with gaps where the log holds its own records.
  LogIndex index;
  Term term;
  /// As passed to LogHost::propose(). Valid during the call only.
  ByteView payload;
};

/// Checks a serialized Protobuf message whose field 1 is its format version.
inline Result<void> check_entry_version(ByteView payload, uint64_t version_max) {
  constexpr uint64_t kVersionTag = 1 << 3;
  ByteReader reader(payload);
  const uint64_t version = reader.read_varint() == kVersionTag ? reader.read_varint() : 0;
  if (version == 0 || version > version_max) {
    return make_error(ErrorCode::kUnsupportedVersion, "it has format_version={}, expected 1 to {}",
                      version, version_max);
  }
  return {};
}

/// The replicated state of one partition on one member.
///
/// LogHost calls it on the event loop's thread and never from inside a call to LogHost, so every
/// callback may call LogHost.
class StateMachine {
 public:
  using SnapshotCallback = std::function<void(Result<Bytes> snapshot)>;
  using PreparationCallback = std::function<void(bool holds_data)>;

  virtual ~StateMachine() = default;

  /// Precedes apply_entry(). An error, such as an unknown version, takes this member out of
  /// service.
  [[nodiscard]] virtual Result<void> check_entry(ByteView /*payload*/) const { return {}; }
  /// Called once per committed entry, in log order, on every member. After a restart the entries
  /// that follow the loaded snapshot are applied again.
  virtual void apply_entry(const CommittedEntry& entry) = 0;

  /// This member leads in `term` and has applied every entry of earlier terms that will ever
  /// commit. LogHost::propose() succeeds from now until on_leadership_lost().
  virtual void on_leadership_gained(Term term) = 0;
  /// Proposed entries that are not yet applied may still commit, under a later leader. Before a
  /// planned transfer they are all applied first.
  virtual void on_leadership_lost() = 0;

  /// Captures the state as of this call and passes it to `callback` on the loop's thread, during
  /// the call or later, once everything that it refers to is durable. The log up to this point is
  /// then deleted. Entries are applied meanwhile; at most one save is in progress. An error is
  /// retried later. After load_snapshot() or removal, `callback` is ignored and may be dropped.
  virtual void save_snapshot(SnapshotCallback callback) = 0;
  /// Obtains the stored data that a received `snapshot` refers to from its `member_ids`, without
  /// changing the state, and calls `callback` during the call or later. Only with `holds_data` is
  /// the snapshot loaded and acknowledged, and the log discarded; otherwise the leader sends its
  /// newest one. The next call, load_snapshot() or cancel_preparation() ends the preparation and
  /// may drop `callback`.
  virtual void prepare_snapshot(ByteView /*snapshot*/, const std::set<NodeId>& /*member_ids*/,
                                const PreparationCallback& callback) {
    callback(true);
  }
  /// Entries were applied instead of the snapshot that was being prepared.
  virtual void cancel_preparation() {}
  /// Replaces the state with one that any member saved, at start-up or when this member lags. An
  /// error, such as an unknown version, takes this member out of service and changes no file.
  virtual Result<void> load_snapshot(ByteView snapshot) = 0;

  /// Returns true if applied entries have deleted stored data that is still on disk.
  [[nodiscard]] virtual bool has_pending_deletions() const { return false; }
  /// The WAL records that the entries through `index` are committed, so no restart ends in a state
  /// that refers to the data that they deleted.
  virtual void complete_deletions(LogIndex /*index*/) {}

  /// Returns false while this member lacks stored data that its state refers to. That delays its
  /// promotion to voter, the removal of other voters and planned transfers of leadership to it.
  /// Called for every message batch, so it must be cheap.
  [[nodiscard]] virtual bool is_backfilled() const { return true; }
  /// Returns the error of a write whose failure keeps is_backfilled() false.
  [[nodiscard]] virtual std::optional<Error> find_write_error() const { return std::nullopt; }
};

/// Owns the state machines of a range of partitions.
class StateMachineProvider {
 public:
  virtual ~StateMachineProvider() = default;

  /// This node holds, or is about to receive, the log of `partition_id`. Returns a state machine in
  /// its initial state, which must live until remove_state_machine().
  virtual StateMachine& create_state_machine(PartitionId partition_id) = 0;
  /// This node left the partition. Its state machine is not the leader and gets no further calls;
  /// the remaining members are backfilled, so its stored data may be deleted.
  virtual void remove_state_machine(PartitionId partition_id) = 0;
  /// As remove_state_machine(), when a forced recovery has ended the log's `generation`. The stored
  /// data may be the only copy, so it must be quarantined. Calls `on_quarantined`, during the call
  /// or later, once a new state machine cannot mistake that data for its own.
  virtual void abandon_state_machine(PartitionId partition_id, uint64_t /*generation*/,
                                     const std::function<void()>& on_quarantined) {
    remove_state_machine(partition_id);
    on_quarantined();
  }
};

}  // namespace tickarena
