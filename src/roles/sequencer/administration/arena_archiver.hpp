#pragma once

#include <functional>
#include <map>
#include <set>
#include <vector>

#include "roles/sequencer/administration/bulk_proposer.hpp"
#include "roles/sequencer/administration/wake_prefetcher.hpp"
#include "roles/sequencer/leadership/leader_context.hpp"
#include "roles/sequencer/leadership/live_arena.hpp"

namespace tickarena {

/// The leader's part in keeping only used arenas in memory: it proposes to archive unused ones and
/// to load those that a request needs, and applies the retention settings.
class ArenaArchiver {
 public:
  using FailureHandler = std::function<void(const Error&)>;

  ArenaArchiver(LeaderContext& context, const LiveArenas& live_arenas, BulkProposer& bulk_proposer);

  /// Marks the arena as used. Returns false if a request for it must be deferred, because it is
  /// archived or about to be, or because its lost objects may be back.
  /// A request that `wakes` the arena also waits for its WakePrefetcher.
  [[nodiscard]] bool use_arena(ArenaId arena_id, bool wakes = false);
  /// Follows a use_arena() that returned false. Runs `request` when that may have changed, so one
  /// that wakes must call it again. Returns false, and drops `request`, if too many are waiting. If
  /// the object store fails or the disks are full, a non-empty `on_failed` runs instead.
  [[nodiscard]] bool defer_request(ArenaId arena_id, Task request, FailureHandler on_failed = {});
  [[nodiscard]] bool prepare_wake(ArenaId arena_id) { return prefetcher_.prepare_wake(arena_id); }
  /// Follows an applied archival or load, whether or not it had an effect.
  void finish_change(ArenaId arena_id);

  /// Does a bounded part of the periodic work.
  void sweep_arenas();

  /// These bound the Unix time, whatever a minority of the members' clocks shows.
  [[nodiscard]] int64_t get_unix_s_min() const;
  [[nodiscard]] int64_t get_unix_s_max() const;

 private:
  struct DeferredRequest {
    Task run;
    FailureHandler on_failed;
  };

  /// Returns true if the arena is archived and its record is not lost.
  [[nodiscard]] bool can_load(ArenaId arena_id) const;
  [[nodiscard]] bool is_record_ready(ArenaId arena_id) const;
  /// A request for a stopped arena is refused only for a loss that a recent read has confirmed.
  [[nodiscard]] bool needs_recheck(ArenaId arena_id) const;
  void load_arena(ArenaId arena_id);
  void fail_deferred_requests(ArenaId arena_id, const Error& error);
  void sweep_resident_arena(const pb::ArenaRecord& arena, Instant now);
  void propose_archival(ArenaId arena_id, const pb::ArenaArchival& archival);
  void sweep_archived_arenas();
  [[nodiscard]] bool is_expired(const pb::ArenaRecord& arena) const;
  [[nodiscard]] int64_t get_local_unix_s() const;
  /// Returns true if `period` has passed by the clocks of this node and of a majority of voters.
  [[nodiscard]] bool has_outlived(int64_t used_at_unix_s, std::chrono::seconds period) const;
  /// Returns true if the history through `tick` is older than its retention.
  [[nodiscard]] bool is_trim_due(ArenaId arena_id, Tick tick, Tick verified_tick) const;
  [[nodiscard]] bool is_trim_due(const pb::ArchivedArena& arena) const;
  void trim_history(const pb::ArenaRecord& arena);

  LeaderContext& context_;
  const LiveArenas& live_arenas_;
  BulkProposer& bulk_proposer_;
  WakePrefetcher prefetcher_{context_};
  /// Of resident arenas.
  std::map<ArenaId, Instant> use_times_;
  /// The arenas whose archival, load or recheck is in progress.
  std::set<ArenaId> moving_arena_ids_;
  std::map<ArenaId, std::vector<DeferredRequest>> deferred_requests_;
  size_t deferred_request_count_ = 0;
  /// Of the partition's voters, at the start of the sweep.
  int64_t majority_unix_s_ = 0;
  int64_t majority_unix_s_max_ = 0;
  /// The sweeps continue after these.
  ArenaId swept_resident_id_;
  ArenaId swept_archived_id_;
  /// At most one checkpoint is read for a trim at a time.
  bool is_trimming_ = false;
  /// Of the checkpoints that could not be read.
  std::map<std::pair<ArenaId, Tick>, Instant> trim_retry_times_;
  Lifetime lifetime_;
};

}  // namespace tickarena
