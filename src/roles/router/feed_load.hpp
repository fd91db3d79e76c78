#pragma once

#include <map>

#include "roles/router/feed_table.hpp"

namespace tickarena {

/// Adds to `load` the largest audiences of `viewer_counts`, and the numbers of paused and stale
/// arenas.
void add_feed_load(const FeedTable& feeds, const std::map<ArenaId, uint32_t>& viewer_counts,
                   const ClusterClient& cluster, pb::NodeLoad& load);

}  // namespace tickarena
