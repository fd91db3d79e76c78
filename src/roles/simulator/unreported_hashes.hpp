#pragma once

#include <boost/container/static_vector.hpp>

#include "base/ids.hpp"
#include "proto/replica.pb.h"

namespace tickarena {

/// The hashes of a replica's newest ticks, while they wait to share one report. A report costs the
/// leader a dozen cache misses, and a further tick in it none (journal/small-arenas.md).
class UnreportedHashes {
 public:
  /// A report ends at each multiple of this, so that all replicas report the same ticks together.
  static constexpr uint64_t kReportTickCount = 3;

  [[nodiscard]] bool is_empty() const { return hashes_.empty(); }

  /// Returns false, and adds nothing, if `tick` ends a report. `tick` follows the previous one.
  [[nodiscard]] bool try_add(Tick tick, uint64_t state_hash, uint64_t frame_hash) {
    if (tick.value % kReportTickCount == 0) {
      return false;
    }
    first_tick_ = is_empty() ? tick : first_tick_;
    hashes_.push_back({state_hash, frame_hash});
    return true;
  }

  /// Moves the hashes, if any, to the start of `report`.
  void move_to_report(pb::HashReport& report) {
    if (!is_empty()) {
      report.set_first_tick(first_tick_.value);
    }
    for (const Hashes& hashes : hashes_) {
      report.add_state_hashes(hashes.state_hash);
      report.add_frame_hashes(hashes.frame_hash);
    }
    clear();
  }

  void clear() { hashes_.clear(); }

 private:
  struct Hashes {
    uint64_t state_hash;
    uint64_t frame_hash;
  };

  Tick first_tick_;
  boost::container::static_vector<Hashes, kReportTickCount - 1> hashes_;
};

}  // namespace tickarena
