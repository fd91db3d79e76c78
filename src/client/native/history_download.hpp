#pragma once

#include <functional>

#include "client/native/api_client.hpp"
#include "proto/history.pb.h"

namespace tickarena {

using HistoryConsumer = std::function<Result<void>(const pb::HistoryPage&)>;

/// Passes the pages of an arena's history to `consumer`, from its start to at least the tick that
/// was committed when the first page was read, or at least `tick_max` if that is earlier. Stops at
/// the first error.
Result<void> download_history(ApiClient& client, ArenaId arena_id, const HistoryConsumer& consumer,
                              Tick tick_max = {UINT64_MAX});

/// As above, for the history at the HTTP `path` of an arena or experiment, from the nearest stored
/// state before `first_tick`.
Result<void> download_range(ApiClient& client, const std::string& path, Tick first_tick,
                            Tick tick_max, const HistoryConsumer& consumer);

}  // namespace tickarena
