#pragma once

#include <filesystem>

#include "bench/summary.hpp"

/// A run on several hosts. Each host checks the arenas whose clients all ran on it, so that only
/// the records of large audiences have to be brought together.
namespace tickarena::bench {

/// Reads the shard records of `host_index` from `record_directory`, checks the host's own arenas,
/// and writes the host's record there.
[[nodiscard]] Result<void> write_host_record(const Plan& plan, uint32_t host_index,
                                             const std::filesystem::path& record_directory,
                                             const std::filesystem::path& history_directory);

/// Merges the records of all hosts, and checks the arenas that hosts shared.
[[nodiscard]] Result<RunSummary> merge_host_records(const Plan& plan,
                                                    const std::filesystem::path& record_directory,
                                                    const std::filesystem::path& history_directory);

}  // namespace tickarena::bench
