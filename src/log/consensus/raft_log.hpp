#pragma once

#include <deque>
#include <map>
#include <memory>

#include "base/bytes.hpp"
#include "log/consensus/configuration.hpp"
#include "log/consensus/partition_status.hpp"

namespace tickarena::raft {

using EntryList = google::protobuf::RepeatedPtrField<pb::LogEntry>;

struct Snapshot {
  SnapshotMetadata metadata;
  Bytes state;
};

using SharedSnapshot = std::shared_ptr<const Snapshot>;

/// One member's log in memory, and how much of it is committed and durable. It holds the entries
/// after get_base(), which is at or before the snapshot.
class RaftLog {
 public:
  enum class MergeResult {
    kMerged,
    /// The log does not contain the preceding position.
    kDisconnected,
    /// An entry differs from a committed one, which the fault assumptions rule out.
    kConflictsWithCommitted,
  };

  [[nodiscard]] Position get_base() const { return base_; }
  [[nodiscard]] LogIndex get_last_index() const { return {base_.index.value + slots_.size()}; }
  [[nodiscard]] Position get_last() const { return get_position(get_last_index()); }
  /// `index` must be from the base to the last index.
  [[nodiscard]] Position get_position(LogIndex index) const;
  [[nodiscard]] bool contains(Position position) const;
  /// Returns false if the log is known to hold only configurations.
  [[nodiscard]] bool has_payloads() const;
  /// `index` must be after the base. The reference survives append().
  [[nodiscard]] const pb::LogEntry& get_entry(LogIndex index) const;
  /// Returns the size of the held entries after `previous_index`, up to `last_index`.
  [[nodiscard]] size_t count_bytes(LogIndex previous_index, LogIndex last_index) const;
  /// Copies the entries after `previous_index` until they reach `bytes_max`.
  void copy_entries(LogIndex previous_index, size_t bytes_max, EntryList& entries) const;

  /// Returns nothing unless the log contains `index`, and an entry or the snapshot yields the hash
  /// of a payload of its term at or before it.
  [[nodiscard]] std::optional<EntryDigest> find_digest(LogIndex index) const;
  /// Returns the last entries of the recent terms that a committed term of the same generation
  /// follows.
  [[nodiscard]] std::vector<EntryDigest> find_term_ends() const;
  /// Returns true if this log continues the term of `term_end`, an element of any member's
  /// find_term_ends(). Those further entries were never committed.
  [[nodiscard]] bool exceeds_term_end(const EntryDigest& term_end) const;

  [[nodiscard]] LogIndex get_commit_index() const { return commit_index_; }
  [[nodiscard]] LogIndex get_durable_index() const { return durable_index_; }
  /// Returns the end of the entries that are in the WAL, the record in progress or the snapshot.
  [[nodiscard]] Position get_written_position() const { return get_position(written_index_); }
  [[nodiscard]] LogIndex get_snapshot_index() const;
  /// Null before the first snapshot.
  [[nodiscard]] const SharedSnapshot& get_snapshot() const { return snapshot_; }

  /// Returns the latest configuration, committed or not.
  [[nodiscard]] const Configuration& get_configuration() const;
  [[nodiscard]] LogIndex get_configuration_index() const;
  /// `index` must be from the snapshot to the commit index.
  [[nodiscard]] SnapshotMetadata get_metadata(LogIndex index) const;
  /// Returns true if `node_id` is a member at `index` or at any later one.
  [[nodiscard]] bool is_member_since(LogIndex index, NodeId node_id) const;

  /// Sets the configuration that precedes the first entry, unless a snapshot has replaced it.
  void set_initial_configuration(const Configuration& configuration);
  void append(pb::LogEntry&& entry);
  /// Adds the `entries` that follow `previous`, moving from them, and replaces conflicting ones.
  MergeResult merge(Position previous, EntryList& entries);
  void truncate_after(LogIndex index);
  /// Never lowers the commit index.
  void commit_through(LogIndex index) { commit_index_ = std::max(commit_index_, index); }
  /// Adopts a durable `snapshot`. Keeps the later entries if they continue it, and up to
  /// `retained_bytes` of earlier ones.
  void install_snapshot(SharedSnapshot snapshot, size_t retained_bytes);

  /// Declares that the WAL already holds the current entries.
  void mark_as_written() { written_index_ = get_last_index(); }
  /// Makes the next record a complete one, which frees the partition's earlier records.
  void request_complete_record() { needs_complete_record_ = true; }
  [[nodiscard]] bool has_unwritten_entries() const;
  /// Puts the unwritten entries in `record`. finish_write() follows once it is durable.
  void begin_write(pb::WalRecord& record);
  void finish_write() { durable_index_ = written_index_; }

 private:
  struct Slot {
    pb::LogEntry entry;
    /// The size of this entry and all earlier ones.
    uint64_t end_offset = 0;
  };

  [[nodiscard]] uint64_t get_end_offset(LogIndex index) const;

  Position base_;
  uint64_t base_offset_ = 0;
  std::deque<Slot> slots_;
  /// By the index from which they apply. The first is at or before the snapshot.
  std::map<LogIndex, Configuration> configurations_{{LogIndex{0}, Configuration{}}};
  SharedSnapshot snapshot_;
  LogIndex commit_index_;
  LogIndex written_index_;
  LogIndex durable_index_;
  bool needs_complete_record_ = false;
};

}  // namespace tickarena::raft
