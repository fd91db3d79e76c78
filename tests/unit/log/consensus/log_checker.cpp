#include "log_checker.hpp"

namespace tickarena {

LogIndex LogChecker::get_last_index() const {
  return entries_.empty() ? LogIndex{} : entries_.rbegin()->first;
}

void LogChecker::check_entry(NodeId node_id, LogIndex previous_index, const CommittedEntry& entry) {
  const Entry applied{previous_index, entry.term, Bytes(entry.payload)};
  const auto known = entries_.find(entry.index);
  if (known == entries_.end() ? previous_index != get_last_index() : known->second != applied) {
    add_violation(fmt::format("node {} applied index {} of term {} after index {}, unlike others",
                              node_id, entry.index, entry.term, previous_index));
  }
  entries_.try_emplace(entry.index, applied);
}

void LogChecker::check_leader(NodeId node_id, Term term, LogIndex applied_index) {
  if (const auto [known, is_new] = leader_ids_.try_emplace(term, node_id); !is_new) {
    add_violation(fmt::format("nodes {} and {} led term {}", known->second, node_id, term));
  }
  const auto next = entries_.upper_bound(applied_index);
  if (next != entries_.end() && next->second.term <= term) {
    add_violation(
        fmt::format("node {} leads term {} without index {}", node_id, term, next->first));
  }
}

void LogChecker::check_read(NodeId node_id, LogIndex applied_index, LogIndex required_index) {
  if (applied_index < required_index) {
    add_violation(fmt::format("node {} served a read at index {}, before the acknowledged {}",
                              node_id, applied_index, required_index));
  }
}

}  // namespace tickarena
