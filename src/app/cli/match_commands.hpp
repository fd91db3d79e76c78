#pragma once

#include <map>
#include <optional>

#include "app/cli/json_api.hpp"
#include "simulation/world/world.hpp"

namespace tickarena::cli {

/// Posts `body` to the arena's endpoint `path`, and prints the response, if it has a body.
Result<void> post_match_request(ApiClient& client, uint64_t arena_id, std::string_view path,
                                const Json& body, bool prints_json);
Result<void> show_results(ApiClient& client, uint64_t arena_id, bool prints_csv, bool prints_json);
/// Prints the tables of a response of /results.
void print_results(const Json& results);

/// Collects the rounds of a replay, including those that its world no longer holds at the end.
class ResultCollector {
 public:
  void observe_tick(const world::World& world);
  /// `world` is that of the last tick. Returns null if it has no match.
  [[nodiscard]] Json format_results(const world::World& world);

 private:
  std::map<uint32_t, match::Scoreboard> rounds_;
};

}  // namespace tickarena::cli
