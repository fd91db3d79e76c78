#pragma once

#include <cstdint>
#include <map>

#include "base/ids.hpp"

namespace tickarena::raft {

/// Decides which responses may be counted together as a quorum.
///
/// A responder may lose its disk after it has responded, and recover from peers that have not yet
/// seen the request. So every response carries the hash of its sender's crash vector, and any
/// change voids all earlier rounds of requests. The members of a counted quorum thus knew of no new
/// incarnation from the start of a round until they responded: whoever recovers from them later
/// learns what they promised.
class ResponseRounds {
 public:
  /// Rounds start at a random number, so that responses to an earlier process are not counted.
  explicit ResponseRounds(uint64_t random)
      : first_round_((random >> 2) + 1),
        minimum_round_(first_round_),
        crash_vector_round_(first_round_),
        round_(first_round_) {}

  /// Returns the round to put in requests.
  [[nodiscard]] uint64_t get_round() const { return round_; }
  [[nodiscard]] bool is_own(uint64_t round) const {
    return round >= first_round_ && round <= round_;
  }
  [[nodiscard]] bool is_countable(uint64_t round) const { return round >= minimum_round_; }
  /// Returns true if no crash vector has changed since `round` began, even if it has expired.
  [[nodiscard]] bool has_current_crash_vectors(uint64_t round) const {
    return round >= crash_vector_round_;
  }

  /// Starts a round and returns it. Responses to earlier ones remain countable.
  uint64_t start_round() { return ++round_; }
  /// Stops counting earlier responses because of their age.
  void expire_responses() { minimum_round_ = start_round(); }
  /// Stops counting earlier responses because a crash vector has changed.
  void void_responses() { crash_vector_round_ = minimum_round_ = start_round(); }

  /// Returns true, and voids all responses, if `hash` is not the last one seen from `node_id`.
  bool record_crash_vector(NodeId node_id, uint64_t hash) {
    const auto [entry, is_first] = crash_vector_hashes_.try_emplace(node_id, hash);
    if (!is_first && entry->second == hash) {
      return false;
    }
    entry->second = hash;
    void_responses();
    return true;
  }

 private:
  uint64_t first_round_;
  uint64_t minimum_round_;
  uint64_t crash_vector_round_;
  uint64_t round_;
  std::map<NodeId, uint64_t> crash_vector_hashes_;
};

}  // namespace tickarena::raft
