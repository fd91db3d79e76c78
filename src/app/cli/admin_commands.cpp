#include "app/cli/admin_commands.hpp"

#include "app/cli/table.hpp"
#include "app/local_cluster/cluster_directory.hpp"
#include "base/limits.hpp"
#include "base/text_file.hpp"
#include "simulation/scene/json_node.hpp"

namespace tickarena::cli {
namespace {

std::string get_arena_path(uint64_t arena_id) {
  return fmt::format("/v1/arenas/{}", arena_id);
}

Result<Json> request_links(ApiClient& client, uint64_t arena_id, const LinkOptions& link_options) {
  Json links;
  for (const char* role : {"teacher", "student", "spectator"}) {
    const auto link = request_json(client, "POST", get_arena_path(arena_id) + "/links",
                                   {{"role", role},
                                    {"ttl_s", link_options.ttl_s},
                                    {"participant_limit", link_options.participant_limit}});
    TICKARENA_RETURN_IF_ERROR(link);
    if (link->contains("notice")) {
      fmt::print(stderr, "Note: {}\n", link->at("notice").get<std::string>());
    }
    links[role] = link->at("url");
  }
  return links;
}

Result<Json> load_scene(const CreateArenaOptions& options) {
  if (!options.scene_file.empty()) {
    // Sent as a string, so that the gateway's errors name the lines of the file.
    const auto text = read_text_file(options.scene_file, limits::kSceneBytesMax);
    TICKARENA_RETURN_IF_ERROR(text);
    // Text that is not UTF-8 could not be sent.
    TICKARENA_RETURN_IF_ERROR(scene::parse_json(*text));
    return Json(*text);
  }
  Json scene = {{"kind", options.template_name}};
  if (options.body_count) {
    scene["bodies"] = *options.body_count;
  }
  return scene;
}

Result<std::string> sign_token_locally(const ConnectionOptions& connection,
                                       const TokenOptions& options, uint32_t ttl_s) {
  const auto config = load_selected_config(connection);
  TICKARENA_RETURN_IF_ERROR(config);
  const auto role = parse_role(options.role);
  TICKARENA_RETURN_IF_ERROR(role);
  TokenClaims claims{.role = *role, .subject = options.subject};
  if (options.arena_id) {
    claims.arena_id = ArenaId{*options.arena_id};
  }
  return issue_token(*config, claims, std::chrono::seconds(ttl_s));
}

Result<std::string> request_token(const ConnectionOptions& connection, const TokenOptions& options,
                                  uint32_t ttl_s) {
  const auto client = connect_to_cluster(connection);
  TICKARENA_RETURN_IF_ERROR(client);
  Json body = {{"role", options.role}, {"ttl_s", ttl_s}};
  if (options.arena_id) {
    body["arena_id"] = *options.arena_id;
  }
  if (!options.subject.empty()) {
    body["subject"] = options.subject;
  }
  const auto response = request_json(**client, "POST", "/v1/tokens", body);
  TICKARENA_RETURN_IF_ERROR(response);
  return response->at("token").get<std::string>();
}

}  // namespace

Result<void> create_arena(ApiClient& client, const CreateArenaOptions& options,
                          const LinkOptions& link_options, bool prints_json) {
  const auto scene = load_scene(options);
  TICKARENA_RETURN_IF_ERROR(scene);
  return submit_creation(client, {{"name", options.name}, {"scene", *scene}}, link_options,
                         prints_json);
}

Result<void> submit_creation(ApiClient& client, const Json& body, const LinkOptions& link_options,
                             bool prints_json, const std::string& path) {
  auto arena = request_json(client, "POST", path, body);
  TICKARENA_RETURN_IF_ERROR(arena);
  const auto arena_id = arena->at("id").get<uint64_t>();
  const auto links = request_links(client, arena_id, link_options);
  if (!links) {
    return make_error(links.error().code, "arena {} was created, but its links were not: {}",
                      arena_id, links.error().message);
  }
  if (prints_json) {
    (*arena)["links"] = *links;
  } else {
    arena->update(*links);
  }
  return print_object(arena, prints_json);
}

Result<void> list_arenas(ApiClient& client, bool prints_json) {
  const auto arenas = list_all_arenas(client);
  if (!arenas || prints_json) {
    return print_object(arenas, prints_json);
  }
  print_table(*arenas, {"id", "state", "tick", "owner", "name"});
  return {};
}

Result<void> show_arena(ApiClient& client, uint64_t arena_id, bool prints_json) {
  return print_object(request_json(client, "GET", get_arena_path(arena_id)), prints_json);
}

Result<void> set_keep_running(ApiClient& client, uint64_t arena_id, bool keeps_running,
                              bool prints_json) {
  const Json settings = {{"keeps_running", keeps_running}};
  TICKARENA_RETURN_IF_ERROR(
      request_json(client, "POST", get_arena_path(arena_id) + "/settings", settings));
  return print_object(settings, prints_json);
}

Result<void> delete_arena(ApiClient& client, uint64_t arena_id, bool deletes_experiments,
                          bool prints_json) {
  TICKARENA_RETURN_IF_ERROR(client.send_request(
      "DELETE",
      fmt::format("{}?delete_experiments={}", get_arena_path(arena_id), deletes_experiments)));
  return print_object(Json{{"deleted_arena_id", arena_id}}, prints_json);
}

Result<void> create_links(ApiClient& client, uint64_t arena_id, const LinkOptions& link_options,
                          bool prints_json) {
  return print_object(request_links(client, arena_id, link_options), prints_json);
}

Result<void> create_token(const ConnectionOptions& connection, const TokenOptions& options,
                          uint32_t ttl_s, bool prints_json) {
  // The cluster stores a link, so that it can be listed and revoked.
  const bool is_link = options.arena_id && options.subject.empty();
  const auto token = connection.url.empty() && !is_link
                         ? sign_token_locally(connection, options, ttl_s)
                         : request_token(connection, options, ttl_s);
  TICKARENA_RETURN_IF_ERROR(token);
  fmt::print("{}\n", prints_json ? Json{{"token", *token}}.dump() : *token);
  return {};
}

}  // namespace tickarena::cli
