#pragma once

#include <cstdint>

namespace tickarena {

/// The limits of one teacher account. The simulation lowers them in order to reach them.
struct OwnerQuotas {
  uint32_t arena_count_max = 200;
  /// Of the arenas with keeps_running.
  uint32_t running_count_max = 3;
};

}  // namespace tickarena
