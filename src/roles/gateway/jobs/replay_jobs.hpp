#pragma once

#include "cluster/auth/usage_limiter.hpp"
#include "history/experiment/bounded_replay.hpp"
#include "roles/gateway/jobs/history_origin.hpp"

namespace tickarena {
namespace world {
class World;
}

struct ReplayRequest {
  HistoryOrigin source;
  /// Must be verified.
  Tick tick;
  /// `tick` is replayed even if it has a checkpoint, so that World::get_events() describes it.
  bool needs_events = false;
  uint64_t work_max = kReplayWorkMax;
  /// If set, the replay is cancelled once its client has gone; see HttpRequest::poll_client.
  std::function<bool()> poll_client;
};

/// Returns the newest tick of `arena` whose world can be loaded without a replay.
[[nodiscard]] Tick get_stored_state_tick(const pb::ArenaDescription& arena);

/// Computes the state of an arena at a verified tick. It replays on background threads, in slices.
///
/// Each teacher has a share of the replays and of the threads, and their students have another.
class ReplayJobs {
 public:
  /// Runs in the background.
  using WorldReader = std::function<Result<Bytes>(const world::World&)>;

  ReplayJobs(Environment& environment, ArenaRequester& requester)
      : environment_(environment), requester_(requester) {}

  /// Produces the world's checkpoint after `tick`, as a zstd frame if `compresses`.
  void compute_checkpoint(const TokenClaims& caller, HistoryOrigin source, Tick tick,
                          bool compresses, ResultCallback<Bytes> callback);
  /// Produces what `read` returns for the world after `request.tick`.
  void read_world(const TokenClaims& caller, ReplayRequest request, WorldReader read,
                  ResultCallback<Bytes> callback);

 private:
  struct Replay;

  static constexpr UsageLimits kLimits{.resource_name = "replays",
                                       .capacity = 128,
                                       .identity_max = 32,
                                       .link_max = 32,
                                       .teacher_max = 64};

  void continue_replay(const std::shared_ptr<Replay>& job);
  /// `page` is empty unless the replay needs one.
  void submit_slice(const std::shared_ptr<Replay>& job, Bytes page);
  void finish_replay(const std::shared_ptr<Replay>& job, Result<Bytes> result);

  Environment& environment_;
  ArenaRequester& requester_;
  UsageLimiter teacher_limiter_{kLimits};
  UsageLimiter student_limiter_{kLimits};
  /// Oldest first.
  std::vector<std::shared_ptr<Replay>> jobs_;
};

}  // namespace tickarena
