#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>
#include <vector>

namespace tickarena::bench {

struct ProcessSample {
  /// User and system time of all threads since the process started.
  double cpu_s = 0;
  double rss_mib = 0;
};

struct ResourceUse {
  /// The mean after warm-up.
  double cpu_cores = 0;
  double rss_mib = 0;
};

/// Returns nothing if the process does not exist.
[[nodiscard]] std::optional<ProcessSample> sample_process(pid_t process_id);

/// Returns the CPUs on which this process may run.
[[nodiscard]] std::vector<int> get_available_cpus();
/// Returns the hard limit, which is the one under which a Runtime runs.
[[nodiscard]] uint32_t get_open_file_limit();

}  // namespace tickarena::bench
