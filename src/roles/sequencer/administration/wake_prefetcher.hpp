#pragma once

#include <functional>
#include <map>
#include <vector>

#include "roles/sequencer/leadership/leader_context.hpp"

namespace tickarena {

/// Reads the stored blobs of a stopped arena's replicas into the cache before the arena wakes. So
/// no simulator waits for the object store, and no arena accepts commands that it cannot apply.
class WakePrefetcher {
 public:
  struct Request {
    Task run;
    /// If not empty, it runs instead when the object store fails.
    std::function<void(const Error&)> on_failed;
  };

  explicit WakePrefetcher(LeaderContext& context) : context_(context) {}

  /// False if the arena needs stored blobs that have not been read, or found lost, recently.
  [[nodiscard]] bool is_ready(ArenaId arena_id) const;
  /// Returns is_ready(), and starts the missing reads. For a wake that no request waits for, as
  /// after a student's removal, which must not depend on the object store.
  [[nodiscard]] bool prepare_wake(ArenaId arena_id);
  /// Runs `request` after the reads, or after the delay that follows their failure. It must then
  /// check is_ready() again. Returns false, and drops `request`, if too many are waiting.
  [[nodiscard]] bool defer_request(ArenaId arena_id, Request request);
  /// Call it periodically.
  void run_maintenance();

 private:
  struct Prefetch {
    std::vector<Request> requests;
    size_t running_count = 0;
    bool has_read_fallbacks = false;
    bool has_lost_checkpoint = false;
    std::optional<Error> store_error;
    /// When a finished prefetch is forgotten.
    Instant end_time = kNever;
  };

  void read_wake_blobs(ArenaId arena_id);
  void read_blobs(ArenaId arena_id, const std::vector<uint64_t>& blob_ids);
  void finish_reads(ArenaId arena_id);
  void run_requests(const std::vector<Request>& requests);

  LeaderContext& context_;
  std::map<ArenaId, Prefetch> prefetches_;
  size_t request_count_ = 0;
  Lifetime lifetime_;
};

}  // namespace tickarena
