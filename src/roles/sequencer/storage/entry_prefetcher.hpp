#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <vector>

#include "base/ids.hpp"
#include "proto/partition.pb.h"

namespace tickarena {

/// Finds a record without a cache miss per level of a tree.
using ArenaRecordIndex = boost::unordered_flat_map<ArenaId, pb::ArenaRecord*, std::hash<ArenaId>>;

/// Loads the records that an entry's ticks and commands will change into the cache.
///
/// They were last used a tick or more ago, and a command reaches its outcome through six dependent
/// pointers. Following one level for the whole entry at a time makes those misses overlap
/// (journal/sequencer-cost.md).
class EntryPrefetcher {
 public:
  void prefetch_records(const ArenaRecordIndex& arenas, const pb::SequencerEntry& entry);

 private:
  struct Sender {
    const pb::ArenaRecord* arena;
    int participant_index;
  };

  void prefetch_arenas();
  void prefetch_sessions();

  /// Members, so that their memory is reused.
  std::vector<const pb::ArenaRecord*> arenas_;
  /// Those of `arenas_` that get hashes.
  std::vector<const pb::ArenaRecord*> verified_arenas_;
  std::vector<Sender> senders_;
  std::vector<const pb::ParticipantRecord*> participants_;
};

}  // namespace tickarena
