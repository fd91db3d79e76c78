#pragma once

#include <cstdint>
#include <string>

#include "base/error.hpp"

namespace tickarena::bench {

struct SequencerBenchmarkOptions {
  uint32_t arena_count = 2000;
  /// Per arena.
  uint32_t student_count = 3;
  /// Per student.
  uint32_t commands_per_s = 10;
  uint32_t duration_s = 30;
  /// The nodes keep their data in a temporary subdirectory.
  std::string work_directory = "/var/tmp";
};

/// Runs three sequencers with real sockets and syncs against mock simulators and a mock gateway,
/// and prints their CPU use and commit latency as JSON. Fails if a command is not acknowledged.
[[nodiscard]] Result<void> run_sequencer_benchmark(const SequencerBenchmarkOptions& options);

}  // namespace tickarena::bench
