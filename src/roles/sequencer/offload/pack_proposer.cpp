#include "roles/sequencer/offload/pack_proposer.hpp"

namespace tickarena {

void PackProposer::propose_change(ArenaId arena_id, pb::PackChange change, Task on_applied) {
  Proposal proposal{.on_applied = std::move(on_applied)};
  pb::ControlRecord& record = *proposal.entry.add_records();
  record.set_arena_id(arena_id.value);
  *record.mutable_pack_change() = std::move(change);
  context_.set_entry_header(proposal.entry);
  propose_entry(std::move(proposal));
}

void PackProposer::retry_proposals() {
  for (Proposal& proposal : std::exchange(refused_, {})) {
    propose_entry(std::move(proposal));
  }
}

void PackProposer::propose_entry(Proposal proposal) {
  proposal.entry.set_deadline_ns(to_nanoseconds(context_.node.environment.get_time()));
  const pb::PackChange& change = proposal.entry.records(0).pack_change();
  // Disks that filled while the store was down are freed only by these entries.
  const bool frees_space = change.has_added_origin() || change.has_intent() || change.has_commit();
  LogHost& log_host = context_.node.log_host;
  const Result<LogIndex> index =
      frees_space
          ? log_host.propose_deletion(context_.partition_id, proposal.entry.SerializeAsString())
          : log_host.propose(context_.partition_id, proposal.entry.SerializeAsString());
  if (index) {
    proposed_.emplace_back(*index, std::move(proposal.on_applied));
  } else {
    refused_.push_back(std::move(proposal));
  }
}

void PackProposer::finish_proposal() {
  const Task on_applied = std::move(proposed_.front().second);
  proposed_.pop_front();
  on_applied();
}

}  // namespace tickarena
