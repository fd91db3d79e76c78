#pragma once

#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <string>
#include <vector>

#include "proto/cluster.pb.h"

namespace tickarena {

using NodeIdsByBucket = std::map<std::string, std::vector<uint32_t>>;

/// Groups the sequencers in `map` that name an object_store.bucket. Sequencers that are down count
/// too, so that a fault does not change the result.
[[nodiscard]] inline NodeIdsByBucket group_by_bucket(const pb::ClusterMap& map) {
  NodeIdsByBucket groups;
  for (const pb::NodeEntry& node : map.nodes()) {
    if (const std::string& bucket = node.description().object_store_bucket(); !bucket.empty()) {
      groups[bucket].push_back(node.description().node_id());
    }
  }
  return groups;
}

/// True if at least as many sequencers name another bucket as name `bucket`. A sequencer with
/// `bucket` then uploads nothing, because the others could not read it.
[[nodiscard]] inline bool is_bucket_refused(const std::string& bucket,
                                            const NodeIdsByBucket& groups) {
  const size_t node_count = groups.contains(bucket) ? groups.at(bucket).size() : 0;
  return !bucket.empty() && std::ranges::any_of(groups, [&](const auto& group) {
    return group.first != bucket && group.second.size() >= node_count;
  });
}

/// Names the sequencers in `map` whose bucket is refused. Returns an empty string if none is.
[[nodiscard]] inline std::string describe_other_buckets(const pb::ClusterMap& map) {
  const NodeIdsByBucket groups = group_by_bucket(map);
  std::vector<uint32_t> refused_ids;
  for (const auto& [bucket, node_ids] : groups) {
    if (is_bucket_refused(bucket, groups)) {
      refused_ids.insert(refused_ids.end(), node_ids.begin(), node_ids.end());
    }
  }
  return refused_ids.empty() ? ""
                             : fmt::format(
                                   "node_ids={} upload nothing, because their object_store.bucket "
                                   "is not that of most sequencers; node ids by bucket: {}",
                                   refused_ids, groups);
}

}  // namespace tickarena
