#include "roles/controller/key_deletions.hpp"

#include <algorithm>
#include <ranges>
#include <set>
#include <vector>

#include "cluster/auth/key_deletion_times.hpp"

namespace tickarena {
namespace {

using Voters = std::vector<const pb::NodeEntry*>;
using KeyList = google::protobuf::RepeatedField<uint64_t>;

bool contains_key(const KeyList& keys, uint64_t key) {
  return std::ranges::find(keys, key) != keys.end();
}

template <typename Keys>
bool has_shared_key(const KeyList& left, const Keys& right) {
  return std::ranges::find_first_of(left, right) != left.end();
}

void append_new_key(uint64_t key, KeyList& keys) {
  if (!contains_key(keys, key)) {
    keys.Add(key);
  }
}

template <typename Predicate>
void erase_keys(KeyList& keys, Predicate is_erased) {
  keys.erase(std::ranges::remove_if(keys, is_erased).begin(), keys.end());
}

bool has_key(const pb::NodeEntry& node, uint64_t key) {
  return contains_key(node.load().token_key_fingerprints(), key) ||
         contains_key(node.load().issuer_key_hashes(), key);
}

bool has_past_key(const pb::NodeEntry& node, uint64_t key) {
  return contains_key(node.key_history().token_key_fingerprints(), key) ||
         contains_key(node.key_history().issuer_key_hashes(), key);
}

/// Returns whether `node` has a token key that it acquired after `key`, and that `holders` have
/// too.
bool has_successor_key(const pb::NodeEntry& node, uint64_t key, const Voters& holders = {}) {
  const KeyList& past_keys = node.key_history().token_key_fingerprints();
  const auto position = std::ranges::find(past_keys, key);
  return position != past_keys.end() &&
         std::any_of(position + 1, past_keys.end(), [&](uint64_t successor) {
           return has_key(node, successor) &&
                  std::ranges::all_of(holders, [&](const pb::NodeEntry* holder) {
                    return has_key(*holder, successor);
                  });
         });
}

/// The reports of all voters on one key.
class KeyVote {
 public:
  KeyVote(Voters voters, uint64_t key) : voters_(std::move(voters)), key_(key) {
    is_sign_in_key_ = std::ranges::any_of(voters_, [&](const pb::NodeEntry* node) {
      return contains_key(node->load().issuer_key_hashes(), key) ||
             contains_key(node->key_history().issuer_key_hashes(), key);
    });
    std::erase_if(voters_, [this](const pb::NodeEntry* node) {
      return is_sign_in_key_ && node->description().role() != pb::NODE_ROLE_GATEWAY;
    });
    for (const pb::NodeEntry* node : voters_) {
      if (node->is_alive()) {
        (has_key(*node, key) ? holding_nodes_ : lacking_nodes_).push_back(node);
      }
    }
  }

  [[nodiscard]] bool is_deletion(const std::set<uint64_t>& deleted_keys,
                                 bool counts_restarts) const {
    return std::ranges::any_of(lacking_nodes_, [&](const pb::NodeEntry* node) {
      const size_t tie_breaker = has_successor_key(*node, key_, holding_nodes_) ? 1 : 0;
      return lacking_nodes_.size() + tie_breaker > holding_nodes_.size() &&
             !has_missed_change(*node, deleted_keys) &&
             (has_removed_by_reload(*node) ||
              (counts_restarts && has_removed_by_restart(*node, deleted_keys)));
    });
  }

  /// For a key that was deleted before, as in a backup's cluster. It may have been reinstated
  /// since, so most voters, live or not, must lack it without having missed a change.
  [[nodiscard]] bool is_restored_deletion(const std::set<uint64_t>& deleted_keys) const {
    return 2 * std::ranges::count_if(lacking_nodes_,
                                     [&](const pb::NodeEntry* node) {
                                       return !has_missed_change(*node, deleted_keys) &&
                                              !has_outdated_file(*node, deleted_keys);
                                     }) >
           std::ssize(voters_);
  }

  [[nodiscard]] bool is_reinstatement() const {
    const bool is_restored_by_reload = std::ranges::any_of(
        holding_nodes_,
        [this](const pb::NodeEntry* node) { return has_restored_by_reload(*node); });
    if (is_restored_by_reload) {
      return lacking_nodes_.size() < (is_sign_in_key_ ? 1 : holding_nodes_.size());
    }
    // Every voter also has the key once all that deleted it have left the map.
    return std::ranges::all_of(
               voters_, [this](const pb::NodeEntry* node) { return has_key(*node, key_); }) &&
           std::ranges::any_of(holding_nodes_, [this](const pb::NodeEntry* node) {
             return has_followed_deletion(*node) || has_confirmed_key(*node);
           });
  }

 private:
  [[nodiscard]] bool has_removed_by_reload(const pb::NodeEntry& node) const {
    return contains_key(node.load().deleted_token_key_fingerprints(), key_);
  }

  [[nodiscard]] bool has_followed_deletion(const pb::NodeEntry& node) const {
    return contains_key(node.key_history().deleted_key_fingerprints(), key_);
  }

  [[nodiscard]] bool has_confirmed_key(const pb::NodeEntry& node) const {
    return contains_key(node.load().confirmed_key_fingerprints(), key_);
  }

  /// Excludes a reload that restored the key before its present deletion.
  [[nodiscard]] bool has_restored_by_reload(const pb::NodeEntry& node) const {
    return has_followed_deletion(node) ? has_removed_by_reload(node) || has_confirmed_key(node)
                                       : has_removed_by_reload(node) && has_confirmed_key(node);
  }

  /// Returns whether `node` missed the key's reinstatement, or the deletion of all its token keys.
  [[nodiscard]] bool has_missed_change(const pb::NodeEntry& node,
                                       const std::set<uint64_t>& deleted_keys) const {
    return contains_key(node.key_history().unrestored_key_fingerprints(), key_) ||
           std::ranges::all_of(node.load().token_key_fingerprints(),
                               [&](uint64_t key) { return deleted_keys.contains(key); });
  }

  /// Returns whether the file of `node` that lacks the key has or had a deleted key.
  [[nodiscard]] bool has_outdated_file(const pb::NodeEntry& node,
                                       const std::set<uint64_t>& deleted_keys) const {
    return contains_key(node.key_history().omitted_key_fingerprints(), key_) ||
           has_shared_key(is_sign_in_key_ ? node.load().issuer_key_hashes()
                                          : node.load().token_key_fingerprints(),
                          deleted_keys);
  }

  /// A node that starts with an outdated or foreign file also lacks a key that it had. So it must
  /// have a token key's successor, or else most voters, live or not, with it.
  [[nodiscard]] bool has_removed_by_restart(const pb::NodeEntry& node,
                                            const std::set<uint64_t>& deleted_keys) const {
    return has_past_key(node, key_) && !has_outdated_file(node, deleted_keys) &&
           (is_sign_in_key_ || has_successor_key(node, key_) ||
            2 * lacking_nodes_.size() > voters_.size());
  }

  Voters voters_;
  uint64_t key_;
  bool is_sign_in_key_ = false;
  /// The live voters with and without the key.
  Voters holding_nodes_;
  Voters lacking_nodes_;
};

/// Adds `token_keys` to `history`. A key that a step of a rotation has added to the previous file,
/// or moved to its top, becomes the newest.
void record_token_keys(const KeyList& token_keys, pb::KeyHistory& history) {
  KeyList& past_keys = *history.mutable_token_key_fingerprints();
  const KeyList& previous_keys = history.loaded_key_fingerprints();
  const bool keeps_all_keys = std::ranges::all_of(
      previous_keys, [&](uint64_t key) { return contains_key(token_keys, key); });
  for (const uint64_t key : std::views::reverse(token_keys)) {
    if (keeps_all_keys &&
        (!contains_key(previous_keys, key) || (key == token_keys[0] && key != previous_keys[0]))) {
      erase_keys(past_keys, [&](uint64_t past_key) { return past_key == key; });
    }
    append_new_key(key, past_keys);
  }
  *history.mutable_loaded_key_fingerprints() = token_keys;
}

/// An outdated file must not start to remove keys when its own deleted key is reinstated.
void record_omitted_keys(const pb::NodeEntry& node, const std::set<uint64_t>& deleted_keys,
                         pb::KeyHistory& history) {
  KeyList& omitted_keys = *history.mutable_omitted_key_fingerprints();
  const auto add_keys = [&](const KeyList& loaded_keys, const KeyList& past_keys) {
    if (has_shared_key(loaded_keys, deleted_keys)) {
      std::ranges::for_each(past_keys, [&](uint64_t key) { append_new_key(key, omitted_keys); });
    }
  };
  add_keys(node.load().token_key_fingerprints(), history.token_key_fingerprints());
  add_keys(node.load().issuer_key_hashes(), history.issuer_key_hashes());
  erase_keys(omitted_keys, [&](uint64_t key) {
    return has_key(node, key) || !node.load().confirmed_key_fingerprints().empty();
  });
}

/// Adds the current load of `node` to `history`.
void record_load(const pb::NodeEntry& node, const Voters& voters,
                 const std::set<uint64_t>& deleted_keys, pb::KeyHistory& history) {
  const KeyList& token_keys = node.load().token_key_fingerprints();
  const KeyList& past_keys = history.token_key_fingerprints();
  const auto shares_key = [&](const pb::NodeEntry* other) {
    return has_shared_key(token_keys, other->load().token_key_fingerprints());
  };
  // The keys of a foreign file must not become successors.
  if (past_keys.empty() || has_shared_key(token_keys, past_keys) ||
      2 * std::ranges::count_if(voters, shares_key) > std::ssize(voters)) {
    record_token_keys(token_keys, history);
  }
  for (const uint64_t key : node.load().issuer_key_hashes()) {
    append_new_key(key, *history.mutable_issuer_key_hashes());
  }
  for (const uint64_t key : deleted_keys) {
    if (!has_key(node, key)) {
      append_new_key(key, *history.mutable_deleted_key_fingerprints());
    }
  }
  record_omitted_keys(node, deleted_keys, history);
  erase_keys(*history.mutable_unrestored_key_fingerprints(),
             [&](uint64_t key) { return has_key(node, key) && !deleted_keys.contains(key); });
}

void add_key_histories(const Voters& voters, const std::set<uint64_t>& deleted_keys,
                       pb::ControllerUpdate& update) {
  for (const pb::NodeEntry* node : voters) {
    pb::KeyHistory history = node->key_history();
    if (node->is_alive()) {
      record_load(*node, voters, deleted_keys, history);
    }
    erase_keys(*history.mutable_deleted_key_fingerprints(),
               [&](uint64_t key) { return !deleted_keys.contains(key); });
    for (const uint64_t key : deleted_keys) {
      append_new_key(key, *history.mutable_unrestored_key_fingerprints());
    }
    if (history.SerializeAsString() != node->key_history().SerializeAsString()) {
      pb::NodeKeyHistory& changed = *update.add_key_histories();
      changed.set_node_id(node->description().node_id());
      *changed.mutable_history() = std::move(history);
    }
  }
}

KeyDeletionTimes read_deletion_times(const pb::ClusterMap& map) {
  KeyDeletionTimes times;
  for (const pb::SubjectRevocation& revocation : map.revocations()) {
    times.add_revocation(
        revocation.subject(),
        std::chrono::sys_seconds(std::chrono::seconds(revocation.revoked_at_unix_s())));
  }
  return times;
}

void add_revocation(const std::string& subject, std::chrono::sys_seconds revoked_at,
                    pb::ControllerUpdate& update) {
  pb::SubjectRevocation& revocation = *update.add_revocations();
  revocation.set_subject(subject);
  revocation.set_revoked_at_unix_s(revoked_at.time_since_epoch().count());
}

void add_deletion(const Voters& voters, uint64_t key, std::chrono::sys_seconds wall_time,
                  pb::ControllerUpdate& update) {
  update.add_deleted_token_key_fingerprints(key);
  // A node that runs through a restore reports earlier deletions, whose times the backup has.
  if (std::ranges::any_of(voters, [&](const pb::NodeEntry* node) {
        return !has_key(*node, key) && has_past_key(*node, key);
      })) {
    add_revocation(format_key_subject(key, wall_time), wall_time, update);
  }
}

}  // namespace

void add_key_changes(const pb::ClusterMap& map, bool awaits_reports,
                     std::chrono::sys_seconds wall_time, pb::ControllerUpdate& update) {
  const KeyDeletionTimes deletion_times = read_deletion_times(map);
  // Includes a backup's keys that no node has reported, so that a node's first map lists them.
  std::set<uint64_t> known_keys = deletion_times.list_keys();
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
    for (const KeyList* keys :
         {&node.load().deleted_token_key_fingerprints(),
          &node.key_history().token_key_fingerprints(), &node.key_history().issuer_key_hashes()}) {
      known_keys.insert(keys->begin(), keys->end());
    }
  }
  std::set<uint64_t> previous_keys;
  std::set<uint64_t> retained_keys;
  for (const uint64_t key : map.deleted_token_key_fingerprints()) {
    previous_keys.insert(key);
    if (awaits_reports || !KeyVote(voters, key).is_reinstatement()) {
      retained_keys.insert(key);
    }
  }
  std::set<uint64_t> deleted_keys = retained_keys;
  for (const uint64_t key : known_keys) {
    if (retained_keys.contains(key)) {
      continue;
    }
    if (const KeyVote vote(voters, key);
        vote.is_deletion(retained_keys, /*counts_restarts=*/!awaits_reports) ||
        (!awaits_reports && vote.is_restored_deletion(retained_keys) &&
         !deletion_times.get_times(key).empty())) {
      deleted_keys.insert(key);
    }
  }
  for (const uint64_t key : deleted_keys) {
    if (previous_keys.erase(key) == 0) {
      add_deletion(voters, key, deletion_times.find_unused_time(key, wall_time), update);
    }
  }
  for (const uint64_t key : previous_keys) {
    update.add_reinstated_token_key_fingerprints(key);
    for (const std::chrono::sys_seconds deleted_at : deletion_times.get_times(key)) {
      add_revocation(format_reinstatement_subject(key, deleted_at), deleted_at, update);
    }
  }
  add_key_histories(voters, deleted_keys, update);
}

}  // namespace tickarena
