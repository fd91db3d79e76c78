#include "roles/router/feed_load.hpp"

#include <algorithm>

namespace tickarena {
namespace {

/// The number of arenas whose audience is reported to the controller.
constexpr size_t kReportedAudienceCountMax = 16;

}  // namespace

void add_feed_load(const FeedTable& feeds, const std::map<ArenaId, uint32_t>& viewer_counts,
                   const ClusterClient& cluster, pb::NodeLoad& load) {
  std::vector<std::pair<ArenaId, uint32_t>> audiences(viewer_counts.begin(), viewer_counts.end());
  std::ranges::sort(audiences, std::greater{}, [](const auto& audience) {
    return std::pair(audience.second, audience.first);
  });
  audiences.resize(std::min(audiences.size(), kReportedAudienceCountMax));
  for (const auto& [arena_id, count] : audiences) {
    pb::ArenaAudience& audience = *load.add_audiences();
    audience.set_arena_id(arena_id.value);
    audience.set_viewer_count(count);
    const ArenaFeed* feed = feeds.find_feed(arena_id);
    audience.set_is_stale(feed != nullptr && feed->is_in_state(protocol::StreamState::kStale));
  }
  const auto count_feeds = [&](protocol::StreamState state) {
    // A valid token may name an arena in a partition that the cluster lacks.
    return std::ranges::count_if(feeds, [&](const auto& feed) {
      return feed.second->is_in_state(state) &&
             cluster.find_partition(get_partition_id(feed.first)) != nullptr;
    });
  };
  load.set_paused_arena_count(count_feeds(protocol::StreamState::kPaused));
  load.set_stale_arena_count(count_feeds(protocol::StreamState::kStale));
}

}  // namespace tickarena
