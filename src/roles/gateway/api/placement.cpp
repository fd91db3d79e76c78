#include "roles/gateway/api/placement.hpp"

#include <algorithm>
#include <cmath>
#include <tuple>

#include "cluster/eviction.hpp"
#include "cluster/router_affinity.hpp"

namespace tickarena {
namespace {

/// The share of its cores or connections above which a router is avoided.
constexpr double kUtilizationMax = 0.85;
constexpr Duration kJoinCountHalfLife = 2s;

/// A partition with a member above this gets new arenas only if all others have a fuller one.
constexpr uint32_t kDiskUsedPercentMax = 80;
/// Smaller differences between such disks do not count, so that the load is still spread.
constexpr uint32_t kDiskUsedPercentStep = 5;

/// Relative costs for a partition.
constexpr double kLiveArenaCost = 10;
constexpr double kCommandPerSecondCost = 0.1;
/// These lower the cost of the owner's home, since an arena there adds no partition to a listing.
constexpr double kHomeCostFactor = 0.8;
constexpr double kHomeCostOffset = 3 * kLiveArenaCost;

enum class RouterHealth { kAvailable, kOverloaded, kEvicted, kDraining, kDown };

struct RankedRouter {
  RouterHealth health;
  uint64_t affinity;
  const pb::NodeEntry* node;
};

RouterHealth get_router_health(const pb::NodeEntry& node) {
  const pb::NodeLoad& load = node.load();
  if (!node.is_alive()) {
    return RouterHealth::kDown;
  }
  if (node.is_draining()) {
    return RouterHealth::kDraining;
  }
  if (is_evicted(&node)) {
    return RouterHealth::kEvicted;
  }
  const bool is_overloaded = load.is_overloaded() ||
                             load.viewer_count() > kUtilizationMax * load.viewer_capacity() ||
                             load.busy_core_count() > kUtilizationMax * load.core_count();
  return is_overloaded ? RouterHealth::kOverloaded : RouterHealth::kAvailable;
}

std::vector<RankedRouter> rank_routers(const pb::ClusterMap& map,
                                       const Neighborhoods& neighborhoods, ArenaId arena_id,
                                       uint64_t instance_digest) {
  std::vector<RankedRouter> routers;
  for (const pb::NodeEntry& node : map.nodes()) {
    if (node.description().role() == pb::NODE_ROLE_ROUTER &&
        belongs_to_instance(node, instance_digest)) {
      routers.push_back(
          {get_router_health(node),
           get_affinity_key(neighborhoods, arena_id, NodeId{node.description().node_id()}), &node});
    }
  }
  std::ranges::sort(routers, {}, [](const RankedRouter& router) {
    return std::pair(router.health, router.affinity);
  });
  return routers;
}

uint64_t count_viewers(const std::vector<RankedRouter>& routers, ArenaId arena_id) {
  uint64_t viewer_count = 0;
  for (const RankedRouter& router : routers) {
    for (const pb::ArenaAudience& audience : router.node->load().audiences()) {
      viewer_count += audience.arena_id() == arena_id.value ? audience.viewer_count() : 0;
    }
  }
  return viewer_count;
}

}  // namespace

bool belongs_to_instance(const pb::NodeEntry& node, uint64_t instance_digest) {
  // A node without a digest is alive only if it has a link, which requires the same instance.
  const uint64_t node_digest = node.description().instance_digest();
  return node_digest == instance_digest || (node_digest == 0 && node.is_alive());
}

std::vector<std::string> RouterSelector::select_routers(const pb::ClusterMap& map,
                                                        const Neighborhoods& neighborhoods,
                                                        ArenaId arena_id, bool is_spectator,
                                                        Instant now) {
  std::vector<RankedRouter> routers = rank_routers(map, neighborhoods, arena_id, instance_digest_);
  if (routers.empty()) {
    return {};
  }
  const uint64_t audience_size =
      std::max(count_viewers(routers, arena_id), record_join(arena_id, now));
  size_t spread_count =
      std::min<size_t>(get_spread_router_count(audience_size),
                       std::ranges::count(routers, routers.front().health, &RankedRouter::health));
  if (!is_spectator) {
    spread_count = std::min(spread_count, kFirstTierRouterCount);
  }

  // A random order in proportion to cores also spreads the viewers of a router that fails.
  std::vector<std::pair<double, size_t>> order;
  for (size_t index = 0; index < routers.size(); ++index) {
    const double core_count = std::max(1U, routers[index].node->load().core_count());
    order.emplace_back(-std::log1p(-random_.draw_fraction()) / core_count, index);
  }
  std::sort(order.begin(), order.begin() + static_cast<ptrdiff_t>(spread_count));
  if (!is_spectator && order.size() > 1) {
    // The second URL becomes the standby, which should not fail together with the first.
    const RankedRouter& first = routers[order.front().second];
    const auto standby = std::find_if(order.begin() + 1, order.end(), [&](const auto& entry) {
      const RankedRouter& router = routers[entry.second];
      return entry.second < kFirstTierRouterCount && router.health == first.health &&
             router.node->description().zone() != first.node->description().zone();
    });
    if (standby != order.end()) {
      std::iter_swap(order.begin() + 1, standby);
    }
  }
  order.resize(std::min(order.size(), kUrlCountMax));

  std::vector<std::string> urls;
  urls.reserve(order.size());
  for (const auto& [key, index] : order) {
    urls.push_back(routers[index].node->description().client_url());
  }
  return urls;
}

uint64_t RouterSelector::record_join(ArenaId arena_id, Instant now) {
  while (!join_counts_.empty() && now >= next_decay_time_) {
    next_decay_time_ += kJoinCountHalfLife;
    std::erase_if(join_counts_, [](const auto& entry) { return entry.second < 2; });
    for (auto& [counted_arena_id, join_count] : join_counts_) {
      join_count /= 2;
    }
  }
  if (join_counts_.empty()) {
    next_decay_time_ = now + kJoinCountHalfLife;
  }
  return ++join_counts_[arena_id];
}

std::optional<PartitionId> PartitionSelector::select_partition(
    const pb::ClusterMap& map, const std::function<bool(PartitionId)>& has_leader,
    PartitionId home_id) {
  if (std::exchange(map_sequence_, map.sequence()) != map.sequence()) {
    creation_counts_.clear();
  }
  std::map<uint32_t, uint32_t> disk_penalties;
  for (const pb::NodeEntry& node : map.nodes()) {
    if (const uint32_t percent = node.load().disk_used_percent(); percent > kDiskUsedPercentMax) {
      disk_penalties[node.description().node_id()] =
          1 + (percent - kDiskUsedPercentMax) / kDiskUsedPercentStep;
    }
  }
  std::vector<std::tuple<bool, uint32_t, double, PartitionId>> candidates;
  for (const pb::PartitionEntry& partition : map.partitions()) {
    const PartitionId partition_id{partition.partition_id()};
    const pb::PartitionLoad& load = partition.load();
    // The random part keeps gateways from breaking a tie in the same way.
    const double cost = load.arena_count() + kLiveArenaCost * load.live_arena_count() +
                        kCommandPerSecondCost * load.commands_per_s() +
                        creation_counts_[partition_id] + random_.draw_fraction();
    uint32_t disk_penalty = 0;
    for (const uint32_t node_id : partition.desired_node_ids()) {
      if (const auto penalty = disk_penalties.find(node_id); penalty != disk_penalties.end()) {
        disk_penalty = std::max(disk_penalty, penalty->second);
      }
    }
    candidates.emplace_back(
        !has_leader(partition_id), disk_penalty,
        partition_id == home_id ? kHomeCostFactor * cost - kHomeCostOffset : cost, partition_id);
  }
  if (candidates.empty()) {
    return std::nullopt;
  }
  const auto partition_id = std::get<PartitionId>(std::ranges::min(candidates));
  ++creation_counts_[partition_id];
  return partition_id;
}

}  // namespace tickarena
