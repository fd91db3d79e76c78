#pragma once

#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <string>
#include <vector>

#include "proto/cluster.pb.h"

namespace tickarena {

/// Returns the object_store.bucket that most sequencers in `map` name, or an empty string if none
/// names one. Sequencers that are down count too, so that a fault does not change the result.
[[nodiscard]] inline std::string find_common_bucket(const pb::ClusterMap& map) {
  std::map<std::string, int> node_counts;
  for (const pb::NodeEntry& node : map.nodes()) {
    if (const std::string& bucket = node.description().object_store_bucket(); !bucket.empty()) {
      ++node_counts[bucket];
    }
  }
  const auto common =
      std::ranges::max_element(node_counts, {}, [](const auto& entry) { return entry.second; });
  return common == node_counts.end() ? "" : common->first;
}

/// True if `node` names a bucket, and that is not `common_bucket`. Such a sequencer uploads
/// nothing, because the others could not read it.
[[nodiscard]] inline bool has_other_bucket(const pb::NodeDescription& node,
                                           const std::string& common_bucket) {
  return !node.object_store_bucket().empty() && !common_bucket.empty() &&
         node.object_store_bucket() != common_bucket;
}

/// Names the sequencers in `map` that have another bucket. Returns an empty string if none has.
[[nodiscard]] inline std::string describe_other_buckets(const pb::ClusterMap& map) {
  const std::string common_bucket = find_common_bucket(map);
  std::vector<uint32_t> node_ids;
  for (const pb::NodeEntry& node : map.nodes()) {
    if (has_other_bucket(node.description(), common_bucket)) {
      node_ids.push_back(node.description().node_id());
    }
  }
  return node_ids.empty() ? ""
                          : fmt::format(
                                "node_ids={} upload nothing, because their "
                                "object_store.bucket is not {:?} as on other sequencers",
                                node_ids, common_bucket);
}

}  // namespace tickarena
