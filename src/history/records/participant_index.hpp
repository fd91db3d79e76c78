#pragma once

#include <map>
#include <optional>
#include <string>

#include "base/ids.hpp"
#include "proto/partition.pb.h"

namespace tickarena {

/// Finds the participants of one arena by subject, in logarithmic time. It follows the arena's
/// record, to which participants are only appended, and is not part of the replicated state.
class ParticipantIndex {
 public:
  [[nodiscard]] std::optional<ParticipantId> find_participant(const pb::ArenaRecord& arena,
                                                              const std::string& subject) {
    for (; indexed_count_ < arena.participants_size(); ++indexed_count_) {
      ids_.emplace(arena.participants(indexed_count_).subject(),
                   ParticipantId{static_cast<uint32_t>(indexed_count_ + 1)});
    }
    const auto entry = ids_.find(subject);
    return entry == ids_.end() ? std::nullopt : std::optional(entry->second);
  }

 private:
  std::map<std::string, ParticipantId> ids_;
  int indexed_count_ = 0;
};

}  // namespace tickarena
