#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "api_client/api_client.hpp"

/// The commands that map onto /v1/arenas/{id}/experiments.
namespace tickarena::cli {

struct SaveExperimentOptions {
  std::string name;
  uint64_t first_tick = 1;
  /// The newest verified tick if absent.
  std::optional<uint64_t> last_tick;
};

Result<void> save_experiment(ApiClient& client, uint64_t arena_id,
                             const SaveExperimentOptions& options, bool prints_json);
Result<void> list_experiments(ApiClient& client, uint64_t arena_id, bool prints_json);
/// `id_text` is "ARENA:EXPERIMENT".
Result<void> show_experiment(ApiClient& client, const std::string& id_text, bool prints_json);
Result<void> delete_experiment(ApiClient& client, const std::string& id_text, bool prints_json);

}  // namespace tickarena::cli
