#pragma once

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <span>
#include <variant>

#include "base/ids.hpp"

namespace tickarena {

/// The two-of-three rule: finds the value that two different replicas report for the same tick.
/// The caller decides which replicas count. `Attachment` stays with a vote and is not compared.
template <typename Value, typename Attachment = std::monostate>
class ReplicaVotes {
 public:
  struct Vote {
    Tick tick;
    ReplicaId replica_id;
    Value value;
    Attachment attachment;
  };

  struct Outcome {
    /// Another replica's vote for the same value, valid until the next change; or null.
    const Vote* match = nullptr;
    /// Another replica voted for a different value.
    bool has_mismatch = false;
  };

  /// Beyond `vote_count_max` stored votes, one of the oldest tick is dropped.
  explicit ReplicaVotes(size_t vote_count_max) : vote_count_max_(vote_count_max) {}

  /// Stores the vote unless it has a match. Ignores it if the replica has a vote for `tick`.
  /// `value` may be a view, which is copied only to be stored.
  template <typename ValueView>
  [[nodiscard]] Outcome add_vote(Tick tick, ReplicaId replica_id, const ValueView& value,
                                 Attachment attachment = {}) {
    Outcome outcome;
    for (const Vote& vote : votes_) {
      if (vote.tick != tick) {
        continue;
      }
      if (vote.replica_id == replica_id) {
        return {};
      }
      if (vote.value != value) {
        outcome.has_mismatch = true;
      } else if (!has_undecided_mismatch(replica_id, vote.replica_id)) {
        outcome.match = &vote;
      }
    }
    if (outcome.match == nullptr) {
      votes_.push_back({tick, replica_id, Value(value), attachment});
      if (votes_.size() > vote_count_max_) {
        votes_.erase(std::ranges::min_element(votes_, {}, &Vote::tick));
      }
    }
    return outcome;
  }

  template <typename Predicate>
  void remove_votes(Predicate should_remove) {
    votes_.erase(std::remove_if(votes_.begin(), votes_.end(), should_remove), votes_.end());
  }

  [[nodiscard]] std::span<const Vote> get_votes() const { return {votes_.data(), votes_.size()}; }

 private:
  /// Returns true if both replicas have an unmatched vote for one tick. Both may then be corrupt,
  /// and a frame is a delta: equal bytes for a later tick do not show that its base was right.
  [[nodiscard]] bool has_undecided_mismatch(ReplicaId first_id, ReplicaId second_id) const {
    return std::ranges::any_of(votes_, [&](const Vote& first) {
      return first.replica_id == first_id && std::ranges::any_of(votes_, [&](const Vote& second) {
               return second.replica_id == second_id && second.tick == first.tick;
             });
    });
  }

  size_t vote_count_max_;
  /// The steady state fits in the inline storage, so a vote touches no other cache line.
  boost::container::small_vector<Vote, 1> votes_;
};

}  // namespace tickarena
