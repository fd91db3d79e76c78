#pragma once

#include <cstdint>
#include <string>

#include "cli/connection.hpp"

namespace tickarena::cli {

/// Replays `source`, an arena id or the path of an exported history, and compares every hash with
/// the one that was verified live. Fails, naming the tick, at the first difference.
Result<void> replay_history(const ConnectionOptions& connection, const std::string& source,
                            bool prints_json);

/// Saves the history of `arena_id`, up to its current tick, in `output_file`.
Result<void> export_history(ApiClient& client, uint64_t arena_id, const std::string& output_file,
                            bool prints_json);

}  // namespace tickarena::cli
