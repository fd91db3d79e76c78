#pragma once

#include <cstdint>
#include <vector>

namespace tickarena {

/// Who watches one arena on one viewer loop, as of that loop's last sweep.
struct ViewerPresence {
  /// Credential::subject_hash of each student's or teacher's view.
  std::vector<uint64_t> live_subject_hashes;
  std::vector<uint64_t> stale_subject_hashes;
  uint32_t spectator_count = 0;

  /// Keeps the memory.
  void clear() {
    live_subject_hashes.clear();
    stale_subject_hashes.clear();
    spectator_count = 0;
  }
};

}  // namespace tickarena
