#pragma once

#include "base/environment.hpp"

namespace tickarena {

[[nodiscard]] ProcessUsage measure_process_usage();

/// Raises the soft limit on open files, often 1,024, to the hard limit that the operator set.
void use_hard_open_file_limit();

}  // namespace tickarena
