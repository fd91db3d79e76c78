#include "roles/sequencer/storage/entry_prefetcher.hpp"

#include <algorithm>

#include "base/prefetch.hpp"
#include "history/records/session_records.hpp"

namespace tickarena {
namespace {

/// Prefetches where the next element of `elements` goes.
template <typename Elements>
[[gnu::always_inline]] inline void prefetch_end(const Elements& elements) {
  __builtin_prefetch(elements.data() + elements.size());
}

}  // namespace

void EntryPrefetcher::prefetch_records(const ArenaRecordIndex& arenas,
                                       const pb::SequencerEntry& entry) {
  arenas_.clear();
  verified_arenas_.clear();
  senders_.clear();
  int end_index = 0;
  for (const pb::ArenaUpdate& update : entry.updates()) {
    int index = end_index;
    end_index = std::min(index + static_cast<int>(update.command_count()), entry.commands_size());
    if (const auto found = arenas.find({update.arena_id()}); found != arenas.end()) {
      prefetch_object(arenas_.emplace_back(found->second));
      if (!update.verified_hashes().empty()) {
        verified_arenas_.push_back(found->second);
      }
      for (; index < end_index; ++index) {
        senders_.push_back(
            {found->second, static_cast<int>(entry.commands(index).participant_id()) - 1});
      }
    }
  }
  prefetch_arenas();
  prefetch_sessions();
}

void EntryPrefetcher::prefetch_arenas() {
  for (const pb::ArenaRecord* arena : arenas_) {
    prefetch_object(&arena->tail());
  }
  for (const pb::ArenaRecord* arena : verified_arenas_) {
    prefetch_object(&arena->properties());
    prefetch_end(arena->tail().state_hashes());
    prefetch_object(&arena->tail().encoded_ticks());
  }
  for (const Sender& sender : senders_) {
    prefetch_object(&sender.arena->tail().encoded_ticks());
    prefetch_line(static_cast<const void*>(sender.arena->participants().data()));
  }
  for (const Sender& sender : senders_) {
    const pb::HistoryChunk& tail = sender.arena->tail();
    prefetch_end(tail.command_ticks());
    prefetch_end(tail.command_offsets());
    prefetch_end(tail.encoded_ticks());
  }
}

void EntryPrefetcher::prefetch_sessions() {
  participants_.clear();
  for (const auto& [arena, index] : senders_) {
    if (index >= 0 && index < arena->participants_size()) {
      prefetch_object(participants_.emplace_back(&arena->participants(index)));
    }
  }
  std::erase_if(participants_, [](const pb::ParticipantRecord* participant) {
    return participant->sessions().empty();
  });
  // The newest session is nearly always the sender.
  for (const pb::ParticipantRecord* participant : participants_) {
    prefetch_object(&*participant->sessions().rbegin());
  }
  for (const pb::ParticipantRecord* participant : participants_) {
    __builtin_prefetch(find_next_outcome(*participant->sessions().rbegin()));
  }
}

}  // namespace tickarena
