#include "cluster/map_encoder.hpp"

#include <algorithm>
#include <cmath>

#include "base/hash.hpp"
#include "cluster/map_delta.hpp"

namespace tickarena {
namespace {

/// A change of the load level by 1 ranks like this many maps without a refresh.
constexpr double kMapsPerLoadLevel = 500;

/// Keeps of the load what every node must learn at once.
uint64_t hash_topology(pb::NodeEntry node) {
  const pb::NodeLoad load = std::exchange(*node.mutable_load(), {});
  pb::NodeLoad& kept = *node.mutable_load();
  kept.set_is_degraded(load.is_degraded());
  kept.set_is_disk_unusable(load.is_disk_unusable());
  kept.set_has_unstored_access_state(load.has_unstored_access_state());
  kept.set_is_stopping(load.is_stopping());
  kept.set_is_overloaded(load.is_overloaded());
  kept.set_core_count(load.core_count());
  kept.set_viewer_capacity(load.viewer_capacity());
  *kept.mutable_token_key_fingerprints() = load.token_key_fingerprints();
  *kept.mutable_sign_in_key_fingerprints() = load.sign_in_key_fingerprints();
  *kept.mutable_unlinked_node_ids() = load.unlinked_node_ids();
  return hash_bytes(node.SerializeAsString(), load.problem().empty() ? 0 : 1);
}

uint64_t hash_topology(pb::PartitionEntry partition) {
  const pb::PartitionLoad load = std::exchange(*partition.mutable_load(), {});
  *partition.mutable_load()->mutable_member_node_ids() = load.member_node_ids();
  partition.mutable_load()->set_voter_count(load.voter_count());
  return hash_bytes(partition.SerializeAsString());
}

uint64_t hash_topology(const pb::SubjectRevocation& revocation) {
  return hash_bytes(revocation.SerializeAsString());
}

/// Returns the utilization of the node's busiest resource.
double get_load_level(const pb::NodeEntry& node) {
  const pb::NodeLoad& load = node.load();
  const double level = std::max({load.busy_core_count() / std::max<double>(load.core_count(), 1),
                                 load.viewer_count() / std::max<double>(load.viewer_capacity(), 1),
                                 double{load.main_loop_utilization()}});
  return std::isfinite(level) ? level : 0;
}

double get_load_level(const pb::PartitionEntry& partition) {
  return std::log1p(partition.load().live_arena_count()) / 10;
}

}  // namespace

template <typename Entry, typename Key>
void MapEncoder::update_versions(const google::protobuf::RepeatedPtrField<Entry>& entries,
                                 std::map<Key, Version>& versions) {
  struct Candidate {
    double priority = 0;
    double load_level = 0;
    Version* version = nullptr;
  };
  std::vector<Candidate> candidates;
  for (const Entry& entry : entries) {
    Version& version = versions[get_entry_key(entry)];
    double load_level = 0;
    if constexpr (requires { entry.load(); }) {
      load_level = get_load_level(entry);
    }
    if (const uint64_t digest = hash_topology(entry); digest != version.digest) {
      version = {digest, map_.sequence(), load_level};
    } else if constexpr (requires { entry.load(); }) {
      candidates.push_back({static_cast<double>(map_.sequence() - version.sequence) +
                                kMapsPerLoadLevel * std::abs(load_level - version.load_level),
                            load_level, &version});
    }
  }
  std::ranges::sort(candidates, std::greater{}, &Candidate::priority);
  candidates.resize(std::min(candidates.size(), kRefreshedEntryCount));
  for (const Candidate& candidate : candidates) {
    candidate.version->sequence = map_.sequence();
    candidate.version->load_level = candidate.load_level;
  }
  if (std::cmp_greater(versions.size(), entries.size())) {
    base_sequence_min_ = map_.sequence();
    versions.clear();
    update_versions(entries, versions);
  }
}

void MapEncoder::set_map(pb::ClusterMap map) {
  if (map.term() != map_.term() || map.sequence() <= map_.sequence()) {
    *this = {};
  }
  map_.Clear();
  map_.mutable_nodes()->Swap(map.mutable_nodes());
  map_.mutable_partitions()->Swap(map.mutable_partitions());
  map_.mutable_revocations()->Swap(map.mutable_revocations());
  map_.mutable_keys()->Swap(map.mutable_keys());
  map.clear_keys();
  map_.MergeFrom(map);
  header_ = std::move(map);
  encoded_deltas_.clear();
  encoded_nodes_.clear();
  update_versions(map_.nodes(), node_versions_);
  update_versions(map_.partitions(), partition_versions_);
  update_versions(map_.revocations(), revocation_versions_);
  if (const uint64_t digest = hash_bytes(map_.keys().SerializeAsString());
      digest != key_version_.digest) {
    key_version_ = {digest, map_.sequence()};
  }
}

void MapEncoder::request_loads(NodeId node_id,
                               const google::protobuf::RepeatedField<uint32_t>& node_ids) {
  recipients_[node_id].load_node_ids.assign(
      node_ids.begin(), node_ids.begin() + std::min(node_ids.size(), kRequestedLoadCountMax));
}

Bytes MapEncoder::encode_delta(uint64_t base_sequence) const {
  pb::ClusterMessage message;
  message.set_base_sequence(base_sequence);
  pb::ClusterMap& delta = *message.mutable_map() = header_;
  const auto add_changes = [&](const auto& entries, const auto& versions, auto& output) {
    for (const auto& entry : entries) {
      if (versions.at(get_entry_key(entry)).sequence > base_sequence) {
        *output.Add() = entry;
      }
    }
  };
  add_changes(map_.nodes(), node_versions_, *delta.mutable_nodes());
  add_changes(map_.partitions(), partition_versions_, *delta.mutable_partitions());
  add_changes(map_.revocations(), revocation_versions_, *delta.mutable_revocations());
  if (key_version_.sequence > base_sequence) {
    *delta.mutable_keys() = map_.keys();
  }
  return compress_message(message);
}

const Bytes& MapEncoder::encode_node(uint32_t node_id) {
  Bytes& bytes = encoded_nodes_[node_id];
  if (const pb::NodeEntry* node = bytes.empty() ? find_map_entry(map_.nodes(), node_id) : nullptr) {
    pb::ClusterMessage message;
    *message.mutable_map()->add_nodes() = *node;
    bytes = message.SerializeAsString();
  }
  return bytes;
}

Bytes MapEncoder::take_message(NodeId node_id, bool needs_all_loads) {
  Recipient& recipient = recipients_[node_id];
  if (recipient.sequence == map_.sequence() && (recipient.has_all_loads || !needs_all_loads)) {
    return {};
  }
  const uint64_t base_sequence =
      needs_all_loads || recipient.sequence < base_sequence_min_ ? 0 : recipient.sequence;
  recipient.sequence = map_.sequence();
  recipient.has_all_loads = base_sequence == 0;
  Bytes& delta = encoded_deltas_[base_sequence];
  if (delta.empty()) {
    delta = encode_delta(base_sequence);
  }
  Bytes message = delta;
  if (base_sequence != 0) {
    // The parser merges concatenated messages.
    message += encode_node(node_id.value);
    for (const uint32_t peer_id : recipient.load_node_ids) {
      message += encode_node(peer_id);
    }
  }
  return message;
}

}  // namespace tickarena
