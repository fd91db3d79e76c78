#include "roles/sequencer/administration/save_age_tracker.hpp"

#include <algorithm>

namespace tickarena {

void SaveAgeTracker::add_entry(Term term, const pb::SequencerEntry& entry) {
  if (entry.deadline_ns() != 0) {
    term_ = term;
    leader_deadline_ = make_instant(entry.deadline_ns());
  }
  for (const pb::ControlRecord& record : entry.records()) {
    const ArenaId arena_id{record.arena_id()};
    const pb::ArenaRecord* arena =
        record.has_saved_experiment() ? state_.find_arena(arena_id) : nullptr;
    if (arena != nullptr) {
      update_proposal_time();
      // If this save fails, a later one gets the id, for which the bound also holds.
      saves_.push_back({arena_id, arena->last_experiment_id() + 1,
                        proposal_time_min_ + kSaveRetryWindow,
                        node_.environment.get_wall_time() + kSaveRetryWindow});
    }
  }
}

void SaveAgeTracker::update_proposal_time() {
  if (const std::optional<NodeId> leader_id = node_.cluster.find_leader(partition_id_);
      leader_id && node_.cluster.get_leader_term(partition_id_) == term_) {
    proposal_time_min_ = std::max(
        proposal_time_min_,
        node_.network.convert_peer_time(*leader_id, leader_deadline_).value_or(Instant::min()));
  }
  while (!saves_.empty() && saves_.front().expiry_time < node_.environment.get_time()) {
    saves_.pop_front();
  }
}

bool SaveAgeTracker::is_recent(ArenaId arena_id, uint64_t experiment_id) const {
  return std::ranges::any_of(saves_, [&](const Save& save) {
    return save.arena_id == arena_id && save.experiment_id == experiment_id &&
           node_.environment.get_time() <= save.expiry_time &&
           node_.environment.get_wall_time() <= save.expiry_wall_time;
  });
}

}  // namespace tickarena
