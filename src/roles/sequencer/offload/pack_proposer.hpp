#pragma once

#include <deque>

#include "roles/sequencer/leadership/leader_context.hpp"

namespace tickarena {

/// Logs one leader's PackChanges, each as an entry of its own. Each job has at most one waiting.
class PackProposer {
 public:
  explicit PackProposer(LeaderContext& context) : context_(context) {}

  /// `on_applied` never runs inline, and not at all if the leadership ends first.
  void propose_change(ArenaId arena_id, pb::PackChange change, Task on_applied);
  /// Repeats the proposals that the log refused. Call it periodically.
  void retry_proposals();
  /// Follows the application of each entry.
  void finish_entry(LogIndex index) {
    if (!proposed_.empty() && proposed_.front().first == index) {
      finish_proposal();
    }
  }

 private:
  struct Proposal {
    pb::SequencerEntry entry;
    Task on_applied;
  };

  void propose_entry(Proposal proposal);
  void finish_proposal();

  LeaderContext& context_;
  std::vector<Proposal> refused_;
  std::deque<std::pair<LogIndex, Task>> proposed_;
};

}  // namespace tickarena
