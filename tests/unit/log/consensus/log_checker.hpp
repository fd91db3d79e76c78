#pragma once

#include <map>
#include <string>
#include <vector>

#include "log/consensus/state_machine.hpp"

namespace tickarena {

/// Checks what the members of one partition do against the log's guarantees. An entry counts as
/// acknowledged as soon as any member has applied it.
class LogChecker {
 public:
  /// `previous_index` is the entry that the member applied before.
  void check_entry(NodeId node_id, LogIndex previous_index, const CommittedEntry& entry);
  void check_leader(NodeId node_id, Term term, LogIndex applied_index);
  /// `required_index` was get_last_index() when the read began.
  void check_read(NodeId node_id, LogIndex applied_index, LogIndex required_index);
  void add_violation(std::string violation) { violations_.push_back(std::move(violation)); }
  /// Accepts the loss of the entries after `index`.
  void forget_after(LogIndex index) { entries_.erase(entries_.upper_bound(index), entries_.end()); }

  [[nodiscard]] LogIndex get_last_index() const;
  [[nodiscard]] size_t get_leader_count() const { return leader_ids_.size(); }
  [[nodiscard]] const std::vector<std::string>& get_violations() const { return violations_; }

 private:
  struct Entry {
    LogIndex previous_index;
    Term term;
    Bytes payload;

    bool operator==(const Entry&) const = default;
  };

  std::map<LogIndex, Entry> entries_;
  std::map<Term, NodeId> leader_ids_;
  std::vector<std::string> violations_;
};

}  // namespace tickarena
