#pragma once

#include <string_view>

#include "proto/cluster.pb.h"

namespace tickarena {

/// `node` may be null.
[[nodiscard]] inline bool is_evicted(const pb::NodeEntry* node) {
  return node != nullptr && node->eviction().reason() != pb::EVICTION_REASON_NONE;
}

/// Returns true if `node`, which may be null, is noisy or evicted.
[[nodiscard]] inline bool is_noisy(const pb::NodeEntry* node) {
  return is_evicted(node) || (node != nullptr && node->eviction().is_noisy());
}

[[nodiscard]] inline std::string_view get_reason_name(pb::EvictionReason reason) {
  switch (reason) {
    case pb::EVICTION_REASON_STALLS:
      return "stalls";
    case pb::EVICTION_REASON_STOLEN_CPU:
      return "stolen_cpu";
    case pb::EVICTION_REASON_PACKET_LOSS:
      return "packet_loss";
    case pb::EVICTION_REASON_FLAPPING:
      return "flapping";
    default:
      return "none";
  }
}

}  // namespace tickarena
