#include "app/cli/access_commands.hpp"

#include "app/cli/table.hpp"

namespace tickarena::cli {
namespace {

Result<void> print_deletion(ApiClient& client, std::string target, const Json& outcome,
                            bool prints_json) {
  TICKARENA_RETURN_IF_ERROR(request_json(client, "DELETE", std::move(target)));
  return print_object(outcome, prints_json);
}

}  // namespace

Result<void> show_roster(ApiClient& client, uint64_t arena_id, bool prints_json) {
  const auto roster = request_json(client, "GET", fmt::format("/v1/arenas/{}/roster", arena_id));
  if (!roster || prints_json) {
    return print_object(roster, prints_json);
  }
  print_table(roster->at("participants"), {"id", "role", "status", "link_id", "name"});
  fmt::print("spectators: {}\n", roster->at("spectator_count").dump());
  return {};
}

Result<void> list_links(ApiClient& client, uint64_t arena_id, bool prints_json) {
  const auto list = request_json(client, "GET", fmt::format("/v1/arenas/{}/links", arena_id));
  if (!list || prints_json) {
    return print_object(list, prints_json);
  }
  print_table(list->at("links"),
              {"id", "role", "participant_count", "participant_limit", "expires_at", "is_revoked"});
  return {};
}

Result<void> revoke_link(ApiClient& client, uint64_t arena_id, uint64_t link_id,
                         bool removes_objects, bool prints_json) {
  return print_deletion(
      client,
      fmt::format("/v1/arenas/{}/links/{}?remove_objects={}", arena_id, link_id, removes_objects),
      {{"link_id", link_id}, {"status", "revoked"}}, prints_json);
}

Result<void> remove_student(ApiClient& client, uint64_t arena_id, uint32_t participant_id,
                            bool prints_json) {
  return print_deletion(client,
                        fmt::format("/v1/arenas/{}/participants/{}", arena_id, participant_id),
                        {{"participant_id", participant_id}, {"status", "removed"}}, prints_json);
}

Result<void> revoke_subject(ApiClient& client, const std::string& field, const std::string& value,
                            bool prints_json) {
  TICKARENA_RETURN_IF_ERROR(
      print_object(request_json(client, "POST", "/v1/revocations", {{field, value}}), prints_json));
  if (!prints_json) {
    fmt::print(
        stderr,
        "Any link from before release 0.3.0 ends too, because it names no creator. Links that "
        "0.3.0 created from one do not; end those with `tickarena arena revoke-link`.\n");
  }
  return {};
}

}  // namespace tickarena::cli
