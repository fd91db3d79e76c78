#include "roles/controller/key_deletions.hpp"

#include <algorithm>
#include <set>
#include <vector>

namespace tickarena {
namespace {

using Voters = std::vector<const pb::NodeEntry*>;

bool contains_key(const google::protobuf::RepeatedField<uint64_t>& keys, uint64_t key) {
  return std::ranges::find(keys, key) != keys.end();
}

bool has_shared_token_key(const pb::NodeLoad& left, const pb::NodeLoad& right) {
  return std::ranges::any_of(left.token_key_fingerprints(), [&](uint64_t key) {
    return contains_key(right.token_key_fingerprints(), key);
  });
}

bool decide_deletion(Voters voters, uint64_t key, bool is_deleted) {
  const bool is_sign_in_key = std::ranges::any_of(voters, [&](const pb::NodeEntry* node) {
    return contains_key(node->load().issuer_key_hashes(), key);
  });
  std::erase_if(voters, [&](const pb::NodeEntry* node) {
    return is_sign_in_key && node->description().role() != pb::NODE_ROLE_GATEWAY;
  });
  std::vector<const pb::NodeLoad*> holding_loads;
  std::vector<const pb::NodeLoad*> removing_loads;
  size_t lacking_count = 0;
  bool is_loaded_again = false;
  bool is_on_every_voter = !voters.empty();
  for (const pb::NodeEntry* node : voters) {
    const pb::NodeLoad& load = node->load();
    const bool has_key = contains_key(load.token_key_fingerprints(), key) ||
                         contains_key(load.issuer_key_hashes(), key);
    is_on_every_voter &= has_key;
    if (!node->is_alive()) {
      continue;
    }
    const bool was_removed = contains_key(load.deleted_token_key_fingerprints(), key);
    if (has_key) {
      holding_loads.push_back(&load);
      is_loaded_again |= was_removed;
    } else {
      ++lacking_count;
      if (was_removed) {
        removing_loads.push_back(&load);
      }
    }
  }

  const auto wins_vote = [&](const pb::NodeLoad* removing_load) {
    if (lacking_count != holding_loads.size()) {
      return lacking_count > holding_loads.size();
    }
    return !is_sign_in_key && std::ranges::all_of(holding_loads, [&](const pb::NodeLoad* load) {
      return has_shared_token_key(*load, *removing_load);
    });
  };
  const bool is_reinstated =
      is_on_every_voter ||
      (is_loaded_again && lacking_count <= (is_sign_in_key ? 0 : holding_loads.size()));
  return std::ranges::any_of(removing_loads, wins_vote) || (is_deleted && !is_reinstated);
}

}  // namespace

void add_key_changes(const pb::ClusterMap& map, bool awaits_reports, pb::ControllerUpdate& update) {
  const auto& deleted_keys = map.deleted_token_key_fingerprints();
  std::set<uint64_t> keys(deleted_keys.begin(), deleted_keys.end());
  Voters voters;
  for (const pb::NodeEntry& node : map.nodes()) {
    if (node.description().role() != pb::NODE_ROLE_GATEWAY &&
        node.description().role() != pb::NODE_ROLE_ROUTER) {
      continue;
    }
    if (awaits_reports && node.load().token_key_fingerprints().empty()) {
      return;
    }
    voters.push_back(&node);
    const auto& removed_keys = node.load().deleted_token_key_fingerprints();
    keys.insert(removed_keys.begin(), removed_keys.end());
  }
  for (const uint64_t key : keys) {
    const bool was_deleted = contains_key(deleted_keys, key);
    const bool is_deleted = decide_deletion(voters, key, was_deleted);
    if (is_deleted && !was_deleted) {
      update.add_deleted_token_key_fingerprints(key);
    } else if (was_deleted && !is_deleted) {
      update.add_reinstated_token_key_fingerprints(key);
    }
  }
}

}  // namespace tickarena
