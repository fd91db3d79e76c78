#pragma once

#include "cluster/directory/arena_requester.hpp"
#include "proto/history.pb.h"
#include "roles/gateway/jobs/background_task.hpp"

namespace tickarena {

/// An arena's history, or the part of it that an experiment names.
struct HistoryOrigin {
  ArenaId arena_id;
  /// 0 for the arena.
  uint64_t experiment_id = 0;

  [[nodiscard]] pb::ExportHistoryRequest make_request(Tick first_tick,
                                                      bool is_from_checkpoint = false) const;
};

/// Produces a serialized HistoryPage.
void request_page(ArenaRequester& requester, const pb::ExportHistoryRequest& history,
                  ResultCallback<Bytes> callback, Task on_store_failure = {});

/// Returns a page that has ticks, unless it begins after `last_tick`.
Result<pb::HistoryPage> parse_page(ByteView bytes, Tick last_tick);

}  // namespace tickarena
