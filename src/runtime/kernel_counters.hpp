#pragma once

#include "base/environment.hpp"

/// Each function returns zeros for what the kernel does not provide.
namespace tickarena {

[[nodiscard]] ThreadTimes read_thread_times();
[[nodiscard]] HostTimes read_host_times();
[[nodiscard]] SegmentCounts read_segment_counts(int socket);

}  // namespace tickarena
