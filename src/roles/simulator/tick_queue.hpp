#pragma once

#include <boost/container/small_vector.hpp>
#include <memory>
#include <optional>

#include "base/time.hpp"
#include "simulation/replay/logged_ticks.hpp"

namespace tickarena {

/// A committed tick that a replica has yet to run.
struct TickInput {
  Tick tick;
  /// Shares the ownership of the message that carried them. Null if there are none.
  std::shared_ptr<const LoggedCommands> commands;
  /// On the local clock. Absent for a tick that was read from history.
  std::optional<Instant> closed_at;
  std::optional<uint64_t> logged_hash;
  bool requests_checkpoint = false;
};

/// Both ticks are inclusive.
struct TickRange {
  Tick first;
  Tick last;

  bool operator==(const TickRange&) const = default;
};

/// Merges the ticks that a leader pushes and the pages that a replica pulls into one sequence
/// without gaps or duplicates. Performs no I/O.
class TickQueue {
 public:
  /// Pushed ticks that wait behind a gap or a slow replica. The oldest is dropped and pulled later.
  static constexpr size_t kPushedTickCountMax = 1024;

  /// Makes the tick after `base_tick` the next one. Nothing is ready or missing before this call.
  void start_after(Tick base_tick);
  /// Records that `tick` is committed, whether or not it arrives by add_pushed_tick().
  void raise_committed_tick(Tick tick) { committed_tick_ = std::max(committed_tick_, tick); }
  void add_pushed_tick(TickInput input);
  /// `page` must pass validate_page(). Its ticks outside find_missing_range() are ignored.
  void add_page(const std::shared_ptr<const pb::HistoryPage>& page);

  [[nodiscard]] Tick get_committed_tick() const { return committed_tick_; }
  [[nodiscard]] bool has_ready_tick() const;
  /// Requires has_ready_tick().
  TickInput pop_tick();
  /// Returns the committed ticks without which no tick is ready.
  [[nodiscard]] std::optional<TickRange> find_missing_range() const;
  /// Returns the number of committed ticks that were not popped.
  [[nodiscard]] uint64_t get_lag() const;

 private:
  [[nodiscard]] size_t get_pushed_count() const { return pushed_ticks_.size() - front_index_; }
  [[nodiscard]] Tick get_front_tick() const { return pushed_ticks_[front_index_].tick; }
  TickInput pop_pushed_tick();

  /// Absent before start_after().
  std::optional<Tick> next_tick_;
  Tick committed_tick_;
  /// Holds the ticks from `next_tick_` to `page_last_tick_`, if set.
  std::shared_ptr<const pb::HistoryPage> page_;
  Tick page_last_tick_;
  /// From `front_index_` on: consecutive ticks, none before `next_tick_`. Empty if there are none.
  /// The one tick of a replica that keeps up is stored inline.
  boost::container::small_vector<TickInput, 1> pushed_ticks_;
  size_t front_index_ = 0;
};

}  // namespace tickarena
