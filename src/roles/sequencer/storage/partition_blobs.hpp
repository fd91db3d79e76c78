#pragma once

#include <functional>
#include <map>
#include <memory>
#include <ranges>
#include <set>
#include <string>
#include <vector>

#include "base/environment.hpp"
#include "base/ids.hpp"
#include "history/records/arena_blobs.hpp"
#include "history/records/blob_names.hpp"
#include "log/backfill/blob_repairer.hpp"
#include "proto/partition.pb.h"
#include "roles/sequencer/storage/blob_locator.hpp"
#include "roles/sequencer/storage/blob_sink.hpp"

namespace tickarena {

/// The blobs of one partition on one member.
///
/// Every member derives all blobs but checkpoints from the log itself. They stay readable in memory
/// from write() until they are durable, and a snapshot waits for that, because it lets the log go.
/// A deleted one stays on disk until a restart would apply its deletion again. Reads also find
/// the blobs that have moved to the object store.
/// Owned through shared_ptr, which operations in progress hold.
class PartitionBlobs final : public BlobSink, public std::enable_shared_from_this<PartitionBlobs> {
 public:
  using Callback = std::function<void(Result<void>)>;
  using FrameCallback = std::function<void(Result<Bytes>)>;
  /// Runs on a background thread.
  using Consumer = std::function<Result<void>(ByteView content)>;

  PartitionBlobs(Environment& environment, BlobStore& store, BlobRepairer& repairer,
                 PackStore& pack_store, PartitionId partition_id);

  /// Without a locator, every blob is on the members' disks.
  void set_locator(BlobLocator locator) { locator_ = std::move(locator); }
  /// `confirm_state` succeeds once the locator's state has every entry that was committed before
  /// its call. Only then does an absent object count as lost.
  void set_state_confirmer(std::function<void(Callback)> confirm_state) {
    confirm_state_ = std::move(confirm_state);
  }
  [[nodiscard]] PackStore& get_pack_store() { return pack_store_; }

  void write(const std::string& name, Bytes content) override;
  void write_frame(const std::string& name, Bytes frame) override;
  /// Calls `callback`, possibly inline, once all earlier writes are durable or one has failed.
  /// A later call replaces a callback that still waits.
  void wait_until_durable(Callback callback);
  /// Repeats some of the writes that failed. Call it periodically.
  void retry_failed_writes();
  /// Checks whether a blob that the object store has lost is back. Call it periodically.
  void probe_lost_blobs();
  [[nodiscard]] bool is_lost_in_store(const std::string& name) const {
    return lost_stored_blobs_.contains(name);
  }
  /// True if the arena has a blob that the object store had lost when it was read, over 1 s ago.
  [[nodiscard]] bool has_outdated_loss(ArenaId arena_id) const;
  /// Reads the arena's lost blobs from the object store again. `on_finished` never runs inline.
  /// Needs has_outdated_loss().
  void recheck_losses(ArenaId arena_id, Task on_finished);
  /// Returns the first irreplaceable blobs that the object store has lost, in ascending order.
  [[nodiscard]] std::vector<std::string> list_lost_stored_names(size_t count_max) const;
  /// Passes the content given to write() to `consume`, then its result to `on_finished`.
  void read(const std::string& name, Consumer consume, Callback on_finished);
  /// Produces a blob as it is stored.
  void read_frame(const std::string& name, FrameCallback on_read);
  void read_record(ArenaId arena_id, uint64_t archival_count,
                   std::function<void(Result<pb::ArenaRecord>)> on_read);
  /// Runs `work` in the background, as one active read, then passes its result to `on_finished`.
  void run_read_task(std::function<Result<void>()> work, Callback on_finished);

  /// Stores a checkpoint that the log does not refer to yet.
  void store_checkpoint(const std::string& name, ByteView data, Callback on_stored);
  /// Fetches the blob from a peer unless this member has it or is writing it.
  void require(const std::string& name) override;

  /// Declares the entry that causes the following calls of remove().
  void set_applied_index(LogIndex index) { applied_index_ = index; }
  /// The file of an irreplaceable blob stays until complete_removals().
  void remove(const std::string& name) override;
  /// Removes a blob that the state does not refer to, unless store_checkpoint() has just stored it.
  void remove_orphan(const std::string& name);
  void remove_arena(ArenaId arena_id) override;
  /// As remove_arena(), at once, for a committed deletion that this member has yet to apply.
  void remove_arena_early(ArenaId arena_id);
  /// Deletes the files that the entries through `index` removed.
  void complete_removals(LogIndex index);
  /// Abandons unfinished writes and removals.
  void reset();

  [[nodiscard]] const std::set<std::string>& get_lost_names() const override;
  [[nodiscard]] bool has_pending_removals() const {
    return !removals_.empty() || !removed_arenas_.empty();
  }
  /// True while a write that has failed is still pending.
  [[nodiscard]] bool has_failed_writes() const { return !failed_names_.empty(); }
  /// Returns the number of writes that were ever started.
  [[nodiscard]] uint64_t get_write_count() const { return last_write_number_; }
  [[nodiscard]] size_t get_pending_write_count() const { return writes_.size(); }
  [[nodiscard]] size_t get_active_read_count() const { return active_read_count_; }

 private:
  struct Write {
    /// Increases with each write().
    uint64_t number = 0;
    std::shared_ptr<const Bytes> content;
    bool is_frame = false;
    bool has_failed = false;
  };

  struct Loss {
    StoredBlob blob;
    Instant checked_at;
  };
  using Losses = std::map<std::string, Loss>;

  [[nodiscard]] std::ranges::subrange<Losses::const_iterator> find_losses(ArenaId arena_id) const;
  void recheck_loss(const Losses::value_type& loss, std::function<void(bool is_back)> on_read);
  [[nodiscard]] BlobKey get_key(const std::string& name) const;
  [[nodiscard]] BlobLocation locate_blob(const std::string& name,
                                         const pb::ArenaRecord* archived_record = nullptr) const;
  /// Reads a blob that is not being written. Starts over if the blob moves meanwhile.
  void read_durable_frame(const std::string& name, FrameCallback on_read);
  void read_stored_frame(const StoredBlob& stored_blob, FrameCallback on_read);
  void record_store_result(const std::string& name, const StoredBlob& stored_blob,
                           const Result<Bytes>& frame);
  void remove_arena_files(ArenaId arena_id);
  void start_write(const std::string& name, Write& write);
  void finish_write(const std::string& name, uint64_t number, const Result<void>& result);
  [[nodiscard]] bool is_writing(const std::string& name, uint64_t number) const;
  void notify_if_durable();

  Environment& environment_;
  BlobStore& store_;
  BlobRepairer& repairer_;
  PackStore& pack_store_;
  PartitionId partition_id_;
  BlobLocator locator_;
  std::function<void(Callback)> confirm_state_;
  /// Those that this member read in vain. The probes continue after `probed_name_`.
  Losses lost_stored_blobs_;
  std::string probed_name_;
  Instant next_probe_time_{};
  /// The result of get_lost_names() while `lost_stored_blobs_` is not empty.
  mutable std::set<std::string> all_lost_names_;
  /// Limited by the WAL, which cannot be truncated while this is not empty.
  std::map<std::string, Write> writes_;
  std::set<std::string> failed_names_;
  /// Each with the index of the entry that removed it.
  std::map<std::string, LogIndex> removals_;
  std::map<ArenaId, LogIndex> removed_arenas_;
  LogIndex applied_index_;
  /// From store_checkpoint() until the log refers to them or they are removed.
  std::set<std::string> unlogged_checkpoints_;
  uint64_t last_write_number_ = 0;
  Callback on_durable_;
  uint64_t awaited_write_number_ = 0;
  size_t active_read_count_ = 0;
};

}  // namespace tickarena
