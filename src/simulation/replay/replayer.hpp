#pragma once

#include <cstdint>
#include <functional>
#include <optional>

#include "base/error.hpp"
#include "proto/history.pb.h"
#include "simulation/world/world.hpp"

namespace tickarena {

/// Replays an arena's history page by page, and compares every logged hash.
class Replayer {
 public:
  /// Called after each tick, for example to compare World::get_hash() with a hash seen live.
  using TickObserver = std::function<void(const world::World&)>;

  explicit Replayer(TickObserver observer = {}) : observer_(std::move(observer)) {}

  /// The first page has the scene or a checkpoint; each later one continues the previous one.
  /// Returns kCorruptData, naming the tick, at the first hash that differs; kMalformed for a page
  /// that is inconsistent or out of order; or the error of the scene. After an error the replayer
  /// must not get further pages.
  [[nodiscard]] Result<void> replay_page(const pb::HistoryPage& page);
  /// Applies commands of the first tick of `page`, which must have a tick, from `first_index` until
  /// `is_interrupted` returns true, and returns the index of the next one. The next page must start
  /// with the same tick. Fails as replay_page() does.
  [[nodiscard]] Result<size_t> apply_commands(const pb::HistoryPage& page, size_t first_index,
                                              const std::function<bool()>& is_interrupted);

  /// Null before the first page.
  [[nodiscard]] const world::World* find_world() const { return world_ ? &*world_ : nullptr; }
  /// Returns the newest replayed tick.
  [[nodiscard]] Tick get_tick() const { return world_ ? world_->get_tick() : Tick{}; }
  /// Returns the number of logged hashes that matched.
  [[nodiscard]] uint64_t get_matched_hash_count() const { return matched_hash_count_; }
  [[nodiscard]] std::optional<Tick> get_first_differing_tick() const { return differing_tick_; }

 private:
  /// Validates `page`, and creates the world from the first one.
  Result<void> open_page(const pb::HistoryPage& page);

  TickObserver observer_;
  std::optional<world::World> world_;
  uint64_t matched_hash_count_ = 0;
  std::optional<Tick> differing_tick_;
};

}  // namespace tickarena
