#pragma once

#include <filesystem>
#include <span>
#include <vector>

#include "bench/plan.hpp"
#include "bench/promise_checks.hpp"

namespace tickarena::bench {

/// Returns the parts of `shards` by arena index. The result points into `shards`.
[[nodiscard]] std::vector<ArenaRecords> group_records_by_arena(
    const Plan& plan, std::span<const pb::ShardRecord> shards);

/// Exports and replays the logs of `arenas`, and runs all checks. Unless `history_directory` is
/// empty, writes each arena's log and client records there.
[[nodiscard]] Result<CheckResults> verify_arenas(const Plan& plan,
                                                 std::span<const ArenaRecords> arenas,
                                                 const std::filesystem::path& history_directory);

}  // namespace tickarena::bench
