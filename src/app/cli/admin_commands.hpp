#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "app/cli/connection.hpp"
#include "app/cli/json_api.hpp"

/// The commands that map onto the HTTP API. Each prints its result as text or as one JSON value.
namespace tickarena::cli {

struct CreateArenaOptions {
  std::string name;
  /// A scene kind of docs/scenes.md. Ignored if `scene_file` is set.
  std::string template_name = "demo";
  std::optional<uint32_t> body_count;
  std::string scene_file;
};

struct LinkOptions {
  uint32_t ttl_s = 7 * 86'400;
  /// The default is that of the web app's links.
  uint32_t participant_limit = 300;
};

struct TokenOptions {
  std::string role;
  std::optional<uint64_t> arena_id;
  std::string subject;
};

Result<void> create_arena(ApiClient& client, const CreateArenaOptions& options,
                          const LinkOptions& link_options, bool prints_json);
/// Sends `body` to POST `path`, and prints the arena with new links.
Result<void> submit_creation(ApiClient& client, const Json& body, const LinkOptions& link_options,
                             bool prints_json, const std::string& path = "/v1/arenas");
Result<void> list_arenas(ApiClient& client, bool prints_json);
Result<void> show_arena(ApiClient& client, uint64_t arena_id, bool prints_json);
Result<void> set_keep_running(ApiClient& client, uint64_t arena_id, bool keeps_running,
                              bool prints_json);
Result<void> delete_arena(ApiClient& client, uint64_t arena_id, bool deletes_experiments,
                          bool prints_json);
Result<void> create_links(ApiClient& client, uint64_t arena_id, const LinkOptions& link_options,
                          bool prints_json);
/// Signs with the token key, without a running cluster, unless `connection.url` is set.
Result<void> create_token(const ConnectionOptions& connection, const TokenOptions& options,
                          uint32_t ttl_s, bool prints_json);

}  // namespace tickarena::cli
