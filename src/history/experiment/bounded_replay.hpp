#pragma once

#include <cstdint>

#include "simulation/replay/replayer.hpp"

namespace tickarena {

/// The work of a tick is 1, plus its awake bodies, plus its commands. This much takes a few minutes
/// of one core.
inline constexpr uint64_t kReplayWorkMax = 300'000'000;
/// Four hours with 5,000 awake bodies and 300 students. A fork or save may need all of an import's
/// work, if its arena has no checkpoints.
inline constexpr uint64_t kExperimentWorkMax = 4'500'000'000;

/// Returns true once the time of a slice has passed.
using SliceTimer = std::function<bool()>;

/// A replay on a server: it runs in short slices, and refuses to exceed a limit on its work.
class BoundedReplay {
 public:
  /// Stops after `last_tick`.
  explicit BoundedReplay(Tick last_tick, uint64_t work_max = kReplayWorkMax,
                         Replayer::TickObserver observer = {});
  BoundedReplay(const BoundedReplay&) = delete;
  BoundedReplay& operator=(const BoundedReplay&) = delete;

  /// Sets the page that the next slices replay; see Replayer::replay_page().
  void set_page(pb::HistoryPage page);
  /// Advances by at least one tick or command, and ends soon after `has_expired` returns true.
  /// Fails as Replayer does, or with kLimitExceeded.
  Result<void> run_slice(const SliceTimer& has_expired);

  [[nodiscard]] bool needs_page() const { return needs_page_; }
  [[nodiscard]] bool is_complete() const {
    return find_world() != nullptr && replayer_.get_tick() >= last_tick_;
  }
  [[nodiscard]] uint64_t get_work() const { return work_; }
  /// Null before the first slice. A slice may end within a tick; see World::apply_commands().
  [[nodiscard]] const world::World* find_world() const { return replayer_.find_world(); }

 private:
  Tick last_tick_;
  uint64_t work_max_;
  uint64_t work_ = 0;
  Replayer replayer_;
  pb::HistoryPage page_;
  /// The first command of the next tick that no slice has applied.
  size_t command_index_ = 0;
  bool needs_page_ = true;
};

}  // namespace tickarena
