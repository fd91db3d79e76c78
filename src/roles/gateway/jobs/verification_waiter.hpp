#pragma once

#include <deque>
#include <functional>

#include "cluster/directory/arena_requester.hpp"

namespace tickarena {

/// Returns the tick whose verification shows every action that `arena` has acknowledged.
[[nodiscard]] Tick get_current_tick(const pb::ArenaDescription& arena);
/// Fails with kUnavailable if `tick` is committed, and a retry of the suspended `arena` may verify
/// it.
[[nodiscard]] Result<void> check_suspended_tick(const pb::ArenaDescription& arena, Tick tick);

/// Waits until a tick of an arena is verified. A gateway must replay no other tick, because it may
/// be one that crashes whatever runs it.
class VerificationWaiter final : private Poller {
 public:
  /// Gets the description that ended the wait.
  using ArenaCallback = std::function<void(const Result<pb::ArenaDescription>&)>;

  VerificationWaiter(Environment& environment, ArenaRequester& requester);

  /// A timeout is kUnavailable, unless the arena is suspended, or hibernates with all its ticks
  /// verified. Only then is the description's verified_tick below `tick`.
  void require_tick(ArenaId arena_id, Tick tick, ArenaCallback callback);

 private:
  struct Wait {
    ArenaId arena_id;
    Tick tick;
    ArenaCallback callback;
    Instant deadline;
    Instant next_check_time;
  };

  Instant poll() override;
  void check_tick(const Wait& wait);

  Environment& environment_;
  ArenaRequester& requester_;
  /// In order of next_check_time. Each one holds an HTTP request, which bounds their number.
  std::deque<Wait> waits_;
};

}  // namespace tickarena
