#pragma once

#include <map>
#include <string>

#include "cluster/subject_revocations.hpp"

namespace tickarena {

/// The revocations that nodes have reported to the controller's leader and that it has not logged.
class RevocationQueue {
 public:
  void add_revocations(const SubjectRevocations& revocations);
  /// Empties the queue into `logged`, in ascending order of subject. Drops the new subjects that
  /// would take `stored_times` beyond get_revocation_count_max().
  void take_revocations(const std::map<std::string, int64_t>& stored_times,
                        SubjectRevocations& logged);

 private:
  /// By subject.
  std::map<std::string, pb::SubjectRevocation> revocations_;
};

}  // namespace tickarena
