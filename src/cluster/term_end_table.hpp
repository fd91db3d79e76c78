#pragma once

#include <map>

#include "proto/cluster.pb.h"

namespace tickarena {

/// The ends of terms that leaders have announced. They outlast the loss of a partition's majority,
/// and show its survivor which entries were never committed.
class TermEndTable {
 public:
  void add_term_end(const pb::TermEnd& term_end) {
    auto& ends = ends_[term_end.partition_id()];
    ends[term_end.term()] = term_end;
    if (ends.size() > kTermCountMax) {
      ends.erase(ends.begin());
    }
  }

  /// Returns the element with the partition and term of `query`, or null.
  [[nodiscard]] const pb::TermEnd* find_term_end(const pb::TermEnd& query) const {
    const auto ends = ends_.find(query.partition_id());
    return ends != ends_.end() && ends->second.contains(query.term())
               ? &ends->second.at(query.term())
               : nullptr;
  }

 private:
  /// Per partition. A further term replaces the lowest one.
  static constexpr size_t kTermCountMax = 256;

  /// By partition id and term.
  std::map<uint32_t, std::map<uint64_t, pb::TermEnd>> ends_;
};

}  // namespace tickarena
