#pragma once

#include <optional>

#include "base/prefetch.hpp"
#include "bench/workload.hpp"
#include "client/core/view_session.hpp"
#include "proto/benchmark.pb.h"

namespace tickarena::bench {

/// The width of a pb::TimelineSlot.
inline constexpr Duration kTimelineSlotWidth = 10ms;

/// Records what the viewers of one block receive, and checks that they agree and see ticks in
/// order. Times are measured from the start of the run.
class ViewRecorder {
 public:
  /// Spectators' arrival times are rounded up to this, which bounds the size of the record.
  static constexpr Duration kArrivalResolution = 250us;

  explicit ViewRecorder(pb::BlockRecord& record) : record_(record) {}

  /// `previous_tick` is that of the viewer's last update. Returns false, and records only a
  /// violation, if `update` is out of order.
  bool record_update(Duration now, std::optional<Tick> previous_tick,
                     const client::ViewUpdate& update);
  /// Records that a spectator's view advanced from `previous_tick` to `tick`, a recorded one.
  void record_arrival(Duration now, Tick previous_tick, Tick tick);
  /// Records that a viewer holds `tick`, a recorded one, and has the status `live`.
  void record_live_status(Duration now, Tick tick);
  /// See client::ViewObserver::on_view_error().
  void record_error(const Error& error);
  /// Prefetches the records of the newest ticks, from PrefetchStage::kLists on.
  void prefetch_ticks(PrefetchStage stage) const;

 private:
  pb::BlockRecord& record_;
};

/// Returns the slot of `record` for a wait that began at `start`.
pb::TimelineSlot& get_timeline_slot(pb::ShardRecord& record, Duration start);

}  // namespace tickarena::bench
