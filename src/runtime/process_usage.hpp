#pragma once

#include "base/environment.hpp"

namespace tickarena {

[[nodiscard]] ProcessUsage measure_process_usage();

/// Raises the soft limit on open files, often 1,024, to the hard limit that the operator set.
void use_hard_open_file_limit();

/// Grows the process's descriptor table to the open file limit, up to 262,144 entries (2 MiB).
/// Otherwise the kernel doubles it on demand, and every thread that opens a descriptor meanwhile
/// waits for an RCU grace period of 20 ms or more.
void reserve_descriptor_table();

}  // namespace tickarena
