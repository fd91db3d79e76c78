#pragma once

#include <algorithm>
#include <map>
#include <span>

#include "base/ids.hpp"
#include "base/time.hpp"

namespace tickarena {

/// Flow control between an arena's leader and its routers. Performs no I/O.
///
/// Ticks are held only while every watching router is behind, so one slow router never delays the
/// viewers of another.
class RouterBacklogs {
 public:
  /// The closed ticks that a router may have yet to release.
  static constexpr uint64_t kTickCountMax = 16;
  /// A report expires, so that a router that froze does not stop the arena.
  static constexpr Duration kReportTimeout = 500ms;

  void add_report(NodeId router_id, Tick released_tick, Instant now) {
    reports_[router_id] = {released_tick, now + kReportTimeout};
  }
  void remove_router(NodeId router_id) { reports_.erase(router_id); }

  [[nodiscard]] bool should_hold_tick(std::span<const NodeId> watcher_ids, Tick closed_tick,
                                      Instant now) const {
    return !reports_.empty() && !watcher_ids.empty() &&
           std::ranges::all_of(watcher_ids, [&](NodeId router_id) {
             const auto report = reports_.find(router_id);
             return report != reports_.end() && now < report->second.expires_at &&
                    closed_tick.value >= report->second.released_tick.value + kTickCountMax;
           });
  }

 private:
  struct Report {
    Tick released_tick;
    Instant expires_at;
  };

  std::map<NodeId, Report> reports_;
};

}  // namespace tickarena
