#pragma once

#include <vector>

#include "proto/partition.pb.h"
#include "roles/sequencer/storage/snapshot_writer.hpp"

namespace tickarena {

/// Loads the records that an entry's ticks and commands will change into the cache.
///
/// They were last used a tick or more ago, and a command reaches its outcome through six dependent
/// pointers. Following one level for the whole entry at a time makes those misses overlap
/// (journal/sequencer-cost.md).
class EntryPrefetcher {
 public:
  void prefetch_records(const ArenaRecords& arenas, const pb::SequencerEntry& entry);

 private:
  struct Sender {
    const pb::ArenaRecord* arena;
    int participant_index;
  };

  void prefetch_arenas();
  void prefetch_sessions();

  /// Members, so that their memory is reused.
  std::vector<const pb::ArenaRecord*> arenas_;
  std::vector<Sender> senders_;
  std::vector<const pb::ParticipantRecord*> participants_;
};

}  // namespace tickarena
