#pragma once

#include <span>

#include "cluster/auth/token.hpp"
#include "cluster/cluster_client.hpp"
#include "net/http_message.hpp"
#include "proto/arena.pb.h"
#include "simulation/world/world.hpp"

/// The JSON responses of the API; see docs/http-api.md.
namespace tickarena::api {

struct JoinResult {
  std::string token;
  TokenClaims claims;
  std::string arena_name;
  std::vector<std::string> gateway_urls;
  std::vector<std::string> router_urls;
};

[[nodiscard]] HttpResponse make_arena_response(unsigned status, const pb::ArenaDescription& arena);
[[nodiscard]] HttpResponse make_binary_response(std::string content_type, Bytes body);
[[nodiscard]] HttpResponse make_list_response(std::span<const pb::ArenaDescription> arenas,
                                              bool has_more);
[[nodiscard]] HttpResponse make_experiment_response(unsigned status,
                                                    const pb::ArenaDescription& arena,
                                                    const pb::Experiment& experiment);
[[nodiscard]] HttpResponse make_experiment_list_response(const pb::ArenaDescription& arena,
                                                         const pb::ExperimentList& list);
/// Includes a share link to `gateway_url` if `claims` names an arena.
[[nodiscard]] HttpResponse make_token_response(const std::string& token, const TokenClaims& claims,
                                               const pb::NodeDescription& gateway,
                                               std::string_view notice = {});
[[nodiscard]] HttpResponse make_join_response(const JoinResult& result);
/// Omits the links that have expired at `wall_time`.
[[nodiscard]] HttpResponse make_link_list_response(const pb::ShareLinkList& list,
                                                   std::chrono::sys_seconds wall_time);
[[nodiscard]] HttpResponse make_roster_response(const pb::Roster& roster);
[[nodiscard]] HttpResponse make_participants_response(const pb::ParticipantNames& page,
                                                      uint64_t after_id);
/// `status` is absent if the world's result is not known.
[[nodiscard]] Result<HttpResponse> make_action_response(const pb::SavedAction& action,
                                                        std::optional<world::CommandStatus> status);
[[nodiscard]] Bytes format_controls(const world::World& world);
[[nodiscard]] HttpResponse make_revocation_response(const pb::SubjectRevocation& revocation);
[[nodiscard]] HttpResponse make_revocation_list_response(const pb::ClusterMap& map);
[[nodiscard]] HttpResponse make_cluster_response(const ClusterClient& cluster);
[[nodiscard]] HttpResponse make_version_response(ClusterVersion version);
[[nodiscard]] HttpResponse make_drain_response(const pb::NodeEntry& node, size_t remaining_count);
[[nodiscard]] HttpResponse make_redundancy_response(const std::vector<std::string>& problems);

}  // namespace tickarena::api
