#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "base/ids.hpp"
#include "proto/partition.pb.h"

namespace tickarena {

/// The last applied entry of each leadership of a partition. Part of the replicated state.
///
/// Terms, indexes and blob names repeat with other content after a rollback of all disks. A
/// leadership's id is random, so a LineagePosition identifies the whole history up to it.
class LogLineage {
 public:
  /// Returns true if the entry is the first of its leadership. A `leadership_id` of 0 continues the
  /// previous entry's.
  bool add_entry(LogIndex index, uint64_t leadership_id) {
    const bool is_first = leadership_id != 0 && leadership_id != get_position().leadership_id();
    if (is_first) {
      if (positions_.size() == kLeadershipCountMax) {
        positions_.erase(positions_.begin());
      }
      positions_.emplace_back().set_leadership_id(leadership_id);
    }
    if (!positions_.empty()) {
      positions_.back().set_log_index(index.value);
    }
    return is_first;
  }

  [[nodiscard]] pb::LineagePosition get_position() const {
    return positions_.empty() ? pb::LineagePosition() : positions_.back();
  }

  /// Oldest first.
  [[nodiscard]] const std::vector<pb::LineagePosition>& get_positions() const { return positions_; }

  /// Also true for an unset `position`, and for one that precedes the retained leaderships.
  [[nodiscard]] bool contains(const pb::LineagePosition& position) const {
    return position.leadership_id() == 0 ||
           (positions_.size() == kLeadershipCountMax &&
            position.log_index() < positions_.front().log_index()) ||
           std::ranges::any_of(positions_, [&](const pb::LineagePosition& last) {
             return last.leadership_id() == position.leadership_id() &&
                    last.log_index() >= position.log_index();
           });
  }

  void save_state(pb::SequencerSnapshot& snapshot) const {
    snapshot.mutable_lineage()->Assign(positions_.begin(), positions_.end());
  }
  void load_state(const pb::SequencerSnapshot& snapshot) {
    positions_.assign(snapshot.lineage().begin(), snapshot.lineage().end());
  }

 private:
  /// A further leadership replaces the oldest one.
  static constexpr size_t kLeadershipCountMax = 1024;

  /// Oldest first.
  std::vector<pb::LineagePosition> positions_;
};

}  // namespace tickarena
