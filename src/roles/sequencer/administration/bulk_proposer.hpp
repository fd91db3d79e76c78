#pragma once

#include <map>
#include <optional>

#include "roles/sequencer/leadership/leader_context.hpp"

namespace tickarena {

/// Proposes control records that may be large, a few hundred KiB per tick deadline and node. A tick
/// waits for all that precedes it on the links and in the WAL, also of other partitions.
///
/// The smallest record goes first. From partition format 4 on, a large one is split into
/// RecordParts.
class BulkProposer {
 public:
  /// Called once the whole record is in the log, before any later proposal, or with the log's
  /// error.
  using Callback = std::function<void(const Result<void>&)>;

  explicit BulkProposer(LeaderContext& context) : context_(context) {}

  /// Without `on_proposed`, a record that the log refuses is proposed again.
  void add_record(const pb::ControlRecord& record, Callback on_proposed = {});
  /// Call it at each tick deadline, after the tick's proposal.
  void propose_records();
  /// Call it for each applied entry.
  void begin_entry(LogIndex index) { is_entry_unapplied_ &= index < entry_index_; }
  void fail_records(const Error& error);

 private:
  struct Record {
    Bytes bytes;
    Callback on_proposed;
    size_t proposed_size = 0;
  };

  /// Proposes `current_`, or its next part. Returns false if the log refuses it.
  bool propose_current_record();

  LeaderContext& context_;
  /// By size. Each holds a request or a load, which bounds their number.
  std::multimap<size_t, Record> waiting_records_;
  std::optional<Record> current_;
  /// Negative after a record that exceeded it.
  int64_t budget_bytes_ = 0;
  /// NodeContext::bulk_share, while there are records.
  std::shared_ptr<const void> share_;
  /// Of the last proposal. Waiting for it lowers the rate to what the disks and links take.
  LogIndex entry_index_;
  bool is_entry_unapplied_ = false;
};

}  // namespace tickarena
