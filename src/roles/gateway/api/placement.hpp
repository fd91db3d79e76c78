#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.hpp"
#include "base/random.hpp"
#include "cluster/neighborhood.hpp"
#include "proto/cluster.pb.h"

namespace tickarena {

/// False for a node of the cluster from which the one with `instance_digest` was copied.
[[nodiscard]] bool belongs_to_instance(const pb::NodeEntry& node, uint64_t instance_digest);

/// Chooses the routers of joining viewers, so that an arena uses few routers and a large audience
/// spreads. All gateways rank the routers of an arena alike, without coordination.
class RouterSelector {
 public:
  static constexpr size_t kUrlCountMax = 8;

  explicit RouterSelector(uint64_t seed, uint64_t instance_digest = 0)
      : random_(seed), instance_digest_(instance_digest) {}

  /// Returns the base URLs for one viewer: its router, then fallbacks. Only spectators are spread
  /// beyond the first tier.
  [[nodiscard]] std::vector<std::string> select_routers(const pb::ClusterMap& map,
                                                        const Neighborhoods& neighborhoods,
                                                        ArenaId arena_id, bool is_spectator,
                                                        Instant now);

 private:
  /// Counts a join, and returns the recent joins. They stand in for load reports during a surge.
  uint64_t record_join(ArenaId arena_id, Instant now);

  Random random_;
  uint64_t instance_digest_;
  std::map<ArenaId, uint64_t> join_counts_;
  Instant next_decay_time_{};
};

/// Chooses lightly loaded partitions for new arenas.
class PartitionSelector {
 public:
  explicit PartitionSelector(uint64_t seed) : random_(seed) {}

  /// Prefers the partitions for which `has_leader` returns true, then those with disk space, and
  /// among those `home_id`, unless its load is clearly higher. Returns nothing if `map` has no
  /// partition.
  [[nodiscard]] std::optional<PartitionId> select_partition(
      const pb::ClusterMap& map, const std::function<bool(PartitionId)>& has_leader,
      PartitionId home_id = {});

 private:
  Random random_;
  /// The choices that the map with `map_sequence_` cannot reflect yet.
  std::map<PartitionId, uint32_t> creation_counts_;
  uint64_t map_sequence_ = 0;
};

}  // namespace tickarena
