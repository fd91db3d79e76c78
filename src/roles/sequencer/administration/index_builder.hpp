#pragma once

#include <deque>
#include <map>

#include "cluster/directory/arena_requester.hpp"
#include "roles/sequencer/leadership/leader_context.hpp"

namespace tickarena {

/// Adds the entries that a home partition lacks, from the partitions that hold the arenas.
///
/// An incomplete index is rebuilt in two passes over all partitions. The first ends reservations
/// in the owners' earlier homes. The second fences the tickets of those reservations, and then
/// reads the arenas. So an arena is either read or never created (tests/model/directory.pml).
class IndexBuilder {
 public:
  IndexBuilder(LeaderContext& context, ArenaRequester& requester)
      : context_(context), requester_(requester) {}

  /// Starts the next steps, and repeats those that failed. Call it periodically.
  void advance();

  /// Unlike DirectoryState, it knows of a forced recovery before the first entry after it.
  [[nodiscard]] bool is_complete() const;
  [[nodiscard]] bool is_rebuilding() const { return phase_ != Phase::kIdle && !is_complete(); }

 private:
  enum class Phase { kIdle, kAnnouncing, kWaiting, kScanning, kRescanning };

  /// The remaining work for one partition.
  struct Source {
    PartitionId partition_id;
    bool needs_fence = false;
    uint64_t after_arena_id = 0;
  };

  void select_phase();
  void begin_pass(Phase phase);
  void finish_pass();
  /// A forced recovery of another partition can undo a deletion. The periodic scans also cover
  /// what no log records, such as a rollback to disk images of different times.
  void begin_rescan();
  /// Returns the owners of lost partitions to this one, if the controller confirms the loss.
  void lower_partition_count();

  void continue_source(Source source);
  void store_entries(Source source, const pb::OwnerEntryList& page);
  void finish_source(const Source& source);
  /// Queues `source` again after an error.
  void send_source_request(const Source& source, PartitionId partition_id, pb::ArenaRequest request,
                           std::function<void(const pb::ArenaResponse&)> on_response);
  /// These wait in Phase::kWaiting, and then return to Phase::kIdle.
  void confirm_map(Task on_confirmed);
  void commit_change(pb::DirectoryChange change);

  [[nodiscard]] uint32_t get_map_partition_count() const {
    return context_.node.cluster.get_map().partitions_size();
  }
  [[nodiscard]] uint64_t get_source_generation(PartitionId partition_id) const {
    return raft::get_generation(context_.node.cluster.get_leader_term(partition_id));
  }

  static constexpr Duration kRescanInterval = 60s;

  LeaderContext& context_;
  ArenaRequester& requester_;
  Phase phase_ = Phase::kIdle;
  /// Of the pass in progress.
  pb::HomeRange range_;
  std::deque<Source> queued_sources_;
  size_t active_source_count_ = 0;
  /// As of each partition's last scan, or else of when this leader first saw its leader.
  std::map<PartitionId, uint64_t> source_generations_;
  Instant next_rescan_time_ = context_.node.environment.get_time() + kRescanInterval;
  uint64_t rescan_index_ = context_.leadership_id >> 1;
  /// Replaced to abandon the pass in progress.
  Lifetime lifetime_;
};

}  // namespace tickarena
