#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "app/cli/json_api.hpp"

/// The commands that map onto /v1/arenas/{id}/experiments.
namespace tickarena::cli {

struct SaveExperimentOptions {
  std::string name;
  /// The first tick of the arena's history if absent.
  std::optional<uint64_t> first_tick;
  /// The newest verified tick if absent.
  std::optional<uint64_t> last_tick;
};

/// Adds the text by which other commands name the experiment.
[[nodiscard]] Json add_source(Json experiment);

Result<void> save_experiment(ApiClient& client, uint64_t arena_id,
                             const SaveExperimentOptions& options, bool prints_json);
Result<void> list_experiments(ApiClient& client, uint64_t arena_id, bool prints_json);
/// `id_text` is "ARENA:EXPERIMENT".
Result<void> show_experiment(ApiClient& client, const std::string& id_text, bool prints_json);
Result<void> delete_experiment(ApiClient& client, const std::string& id_text, bool prints_json);

}  // namespace tickarena::cli
