#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>
#include <optional>

#include "proto/partition.pb.h"

namespace tickarena {

/// The rule by which entries of version 2 ignore a further copy of a creation or save: the ids that
/// the latest ones got. Later entries have tickets instead. Part of the replicated state.
class RecentCreations {
 public:
  [[nodiscard]] std::optional<uint64_t> find_id(uint64_t nonce) const {
    const auto creation = std::ranges::find(creations_, nonce, &pb::AppliedCreation::nonce);
    return creation == creations_.end() ? std::nullopt : std::optional(creation->id());
  }

  /// Ignores a `nonce` of 0.
  void add_creation(uint64_t nonce, uint64_t id) {
    if (nonce == 0) {
      return;
    }
    if (creations_.size() == kCreationCountMax) {
      creations_.pop_front();
    }
    creations_.emplace_back().set_nonce(nonce);
    creations_.back().set_id(id);
  }

  void save_state(pb::SequencerSnapshot& snapshot) const {
    snapshot.mutable_recent_creations()->Assign(creations_.begin(), creations_.end());
  }
  void load_state(const pb::SequencerSnapshot& snapshot) {
    creations_.assign(snapshot.recent_creations().begin(), snapshot.recent_creations().end());
  }

 private:
  /// A further creation replaces the oldest.
  static constexpr size_t kCreationCountMax = 2048;

  /// Oldest first.
  std::deque<pb::AppliedCreation> creations_;
};

}  // namespace tickarena
