#pragma once

#include <optional>
#include <string>
#include <vector>

#include "app/cli/experiment_source.hpp"

namespace tickarena::cli {

struct CsvOptions {
  /// All bodies that are not static if empty.
  std::vector<uint32_t> body_ids;
  /// These default to the verified range of the source.
  std::optional<uint64_t> first_tick;
  std::optional<uint64_t> last_tick;
  /// At least 1.
  uint64_t interval_ticks = 1;
};

/// Replays `source` and writes one row for each selected tick and body; see docs/experiments.md.
Result<void> export_csv(const ExperimentSource& source, const CsvOptions& options,
                        const std::string& output_file, bool prints_json);

}  // namespace tickarena::cli
