#include "roles/gateway/api/api_responses.hpp"

#include <cctype>
#include <nlohmann/json.hpp>

#include "cluster/auth/key_records.hpp"
#include "cluster/load_warnings.hpp"
#include "cluster/partition_members.hpp"
#include "cluster/store_buckets.hpp"
#include "history/records/engine_records.hpp"

namespace tickarena::api {
namespace {

using Json = nlohmann::ordered_json;

HttpResponse make_json_response(unsigned status, const Json& body) {
  return {.status = status,
          .headers = {{"Content-Type", "application/json"}, {"Cache-Control", "no-store"}},
          .body = body.dump(-1, ' ', false, Json::error_handler_t::replace) + '\n'};
}

/// Turns "ARENA_STATE_LIVE" into "live".
std::string format_enum_name(std::string_view name, std::string_view prefix) {
  std::string text(name.substr(std::min(name.size(), prefix.size())));
  for (char& character : text) {
    character = static_cast<char>(std::tolower(character));
  }
  return text;
}

template <typename Range, typename Format>
Json format_array(const Range& elements, Format format) {
  Json array = Json::array();
  for (const auto& element : elements) {
    array.push_back(format(element));
  }
  return array;
}

Json format_arena_summary(const pb::ArenaDescription& arena) {
  return {{"id", arena.arena_id()},
          {"name", arena.name()},
          {"owner", arena.owner()},
          {"created_at", arena.created_at_unix_s()},
          {"state", arena.is_imported()
                        ? "imported"
                        : format_enum_name(pb::ArenaState_Name(arena.state()), "ARENA_STATE_")},
          {"keeps_running", arena.keeps_running()},
          {"tick", arena.committed_tick()}};
}

Json format_experiment(const pb::ArenaDescription& arena, const pb::Experiment& experiment) {
  return {{"id", experiment.experiment_id()},
          {"arena_id", arena.arena_id()},
          {"name", experiment.name()},
          {"first_tick", experiment.first_tick()},
          {"last_tick", experiment.last_tick()},
          {"engine_version", get_engine_version(arena, {experiment.last_tick()})},
          {"created_at", experiment.created_at_unix_s()}};
}

Json format_replica(const pb::ReplicaPlacement& replica) {
  return {{"replica_id", replica.replica_id()},
          {"node_id", replica.node_id()},
          {"first_tick", replica.first_tick()}};
}

Json format_fence(const pb::FencedReplica& fence) {
  return {{"replica_id", fence.replica_id()},
          {"node_id", fence.node_id()},
          {"tick", fence.tick()},
          {"is_tie", fence.is_tie()},
          {"may_differ_earlier", fence.may_differ_earlier()}};
}

Json format_lost_blob(const pb::LostBlob& blob) {
  return {{"arena_id", blob.arena_id()},
          {"arena_name", blob.arena_name()},
          {"name", blob.name()},
          {"first_tick", blob.first_tick()},
          {"last_tick", blob.last_tick()}};
}

Json format_audience(const pb::ArenaAudience& audience) {
  return {{"arena_id", audience.arena_id()},
          {"viewer_count", audience.viewer_count()},
          {"is_stale", audience.is_stale()}};
}

Json format_node(const pb::NodeEntry& node) {
  const pb::NodeDescription& description = node.description();
  const pb::NodeLoad& load = node.load();
  return {{"id", description.node_id()},
          {"role", format_enum_name(pb::NodeRole_Name(description.role()), "NODE_ROLE_")},
          {"zone", description.zone()},
          {"peer_address", description.peer_address()},
          {"client_url", description.client_url()},
          {"version_max", description.version_max()},
          {"is_alive", node.is_alive()},
          {"is_draining", node.is_draining()},
          {"is_draining", node.is_draining()},
          {"problem", load.problem()},
          {"is_degraded", load.is_degraded()},
          {"core_count", load.core_count()},
          {"busy_core_count", std::round(load.busy_core_count() * 1000.0) / 1000},
          {"viewer_count", load.viewer_count()},
          {"viewer_capacity", load.viewer_capacity()},
          {"replica_count", load.replica_count()},
          {"hot_replica_count", load.hot_replica_count()},
          {"audiences", format_array(load.audiences(), format_audience)}};
}

Json format_partition(const ClusterClient& cluster, PartitionId partition_id,
                      const Json& member_node_ids, const pb::PartitionLoad& load) {
  const std::optional<NodeId> leader_id = cluster.find_known_leader(partition_id);
  Json reachable_node_ids = Json::array();
  std::ranges::copy_if(
      member_node_ids, std::back_inserter(reachable_node_ids),
      [&](const Json& node_id) { return cluster.is_reachable({node_id.get<uint32_t>()}); });
  return {{"id", partition_id.value},
          {"leader_node_id", leader_id ? Json(leader_id->value) : Json()},
          {"member_node_ids", member_node_ids},
          {"reachable_node_ids", reachable_node_ids},
          {"arena_count", load.arena_count()},
          {"live_arena_count", load.live_arena_count()},
          {"under_replicated_arena_count", load.under_replicated_arena_count()},
          {"lost_blobs", format_array(load.lost_blobs(), format_lost_blob)},
          {"object_store_problem", load.object_store_problem()},
          {"commands_per_s", load.commands_per_s()}};
}

Json format_roster_entry(const pb::RosterEntry& entry) {
  return {{"id", entry.participant_id()},
          {"name", entry.name()},
          {"subject", entry.subject()},
          {"role", get_role_name(entry.is_teacher() ? Role::kTeacher : Role::kStudent)},
          {"link_id", entry.link_id() != 0 ? Json(entry.link_id()) : Json()},
          {"status",
           format_enum_name(pb::ParticipantStatus_Name(entry.status()), "PARTICIPANT_STATUS_")}};
}

Json format_revocation(const SubjectTimes::value_type& revocation) {
  return {{"subject", revocation.first}, {"revoked_at", revocation.second}};
}

}  // namespace

HttpResponse make_arena_response(unsigned status, const pb::ArenaDescription& arena) {
  Json body = format_arena_summary(arena);
  body.update({{"first_tick", arena.first_tick()},
               {"verified_tick", arena.verified_tick()},
               {"suspension_reason", arena.suspension_reason()},
               {"checkpoint_tick", arena.checkpoint_tick()},
               {"engine_version", arena.engine_version()},
               {"participant_count", arena.participant_count()},
               {"open_session_count", arena.open_session_count()},
               {"command_count", arena.command_count()},
               {"experiment_count", arena.experiment_count()},
               {"partition_id", get_partition_id(ArenaId{arena.arena_id()}).value},
               {"leader_node_id", arena.leader_node_id()},
               {"member_node_ids", format_array(arena.member_node_ids(), std::identity())},
               {"replicas", format_array(arena.replicas(), format_replica)},
               {"lost_blobs", format_array(arena.lost_blobs(), format_lost_blob)},
               {"fences", format_array(arena.fences(), format_fence)}});
  return make_json_response(status, body);
}

HttpResponse make_binary_response(std::string content_type, Bytes body) {
  return {.headers = {{"Content-Type", std::move(content_type)}, {"Cache-Control", "no-store"}},
          .body = std::move(body)};
}

HttpResponse make_list_response(std::span<const pb::ArenaDescription> arenas, bool has_more) {
  return make_json_response(
      200, {{"arenas", format_array(arenas, format_arena_summary)},
            {"next_after", has_more && !arenas.empty() ? Json(arenas.back().arena_id()) : Json()}});
}

HttpResponse make_experiment_response(unsigned status, const pb::ArenaDescription& arena,
                                      const pb::Experiment& experiment) {
  return make_json_response(status, format_experiment(arena, experiment));
}

HttpResponse make_experiment_list_response(const pb::ArenaDescription& arena,
                                           const pb::ExperimentList& list) {
  const auto format = [&](const auto& experiment) { return format_experiment(arena, experiment); };
  return make_json_response(200, {{"experiments", format_array(list.experiments(), format)}});
}

HttpResponse make_token_response(const std::string& token, const TokenClaims& claims,
                                 const pb::NodeDescription& gateway, std::string_view notice) {
  Json body = {{"token", token},
               {"role", get_role_name(claims.role)},
               {"expires_at", claims.expires_at.time_since_epoch().count()}};
  if (!notice.empty()) {
    body["notice"] = notice;
  }
  if (claims.link_id != 0) {
    body["id"] = claims.link_id;
  }
  if (claims.arena_id) {
    body["url"] =
        fmt::format("{}/#token={}",
                    gateway.link_url().empty() ? gateway.client_url() : gateway.link_url(), token);
  }
  return make_json_response(201, body);
}

HttpResponse make_join_response(const JoinResult& result) {
  return make_json_response(200,
                            {{"token", result.token},
                             {"arena_id", result.claims.arena_id->value},
                             {"arena_name", result.arena_name},
                             {"role", get_role_name(result.claims.role)},
                             {"subject", result.claims.subject},
                             {"name", result.claims.name},
                             {"expires_at", result.claims.expires_at.time_since_epoch().count()},
                             {"gateway_urls", result.gateway_urls},
                             {"router_urls", result.router_urls}});
}

HttpResponse make_link_list_response(const pb::ShareLinkList& list,
                                     std::chrono::sys_seconds wall_time) {
  Json links = Json::array();
  for (const pb::ShareLink& link : list.links()) {
    if (link.expires_at_unix_s() >
        std::min(wall_time.time_since_epoch().count(), list.leader_unix_s())) {
      links.push_back(
          {{"id", link.link_id()},
           {"role", link.role()},
           {"created_at", link.created_at_unix_s()},
           {"expires_at", link.expires_at_unix_s()},
           {"participant_limit", link.participant_limit()},
           {"participant_count", link.participant_count()},
           {"team", link.team() == 0 ? Json() : Json(link.team_name())},
           {"is_revoked", link.is_revoked()},
           {"parent_id", link.parent_link_id() == 0 ? Json() : Json(link.parent_link_id())}});
    }
  }
  return make_json_response(200, {{"links", links}});
}

HttpResponse make_participants_response(const pb::ParticipantNames& page, uint64_t after_id) {
  Json participants = Json::array();
  for (const std::string& name : page.names()) {
    participants.push_back({{"id", ++after_id}, {"name", name}});
  }
  return make_json_response(200, {{"participants", participants},
                                  {"next_after", page.has_more() ? Json(after_id) : Json()}});
}

HttpResponse make_roster_response(const pb::Roster& roster) {
  return make_json_response(
      200, {{"participants", format_array(roster.participants(), format_roster_entry)},
            {"spectator_count", roster.spectator_count()},
            {"controls_tick", roster.controls_tick()}});
}

Result<HttpResponse> make_action_response(const pb::SavedAction& action,
                                          std::optional<world::CommandStatus> status) {
  if (status && *status != world::CommandStatus::kOk) {
    return make_error(ErrorCode::kConflict,
                      "the world declined the action at tick={} with status={}", action.tick(),
                      world::get_status_name(*status));
  }
  return make_json_response(status ? 200 : 202,
                            {{"tick", action.tick()}, {"index", action.index()}});
}

Bytes format_controls(const world::World& world) {
  const world::Controls& controls = world.get_controls();
  const world::Permissions& permissions = controls.permissions;
  return Json{{"tick", world.get_tick().value},
              {"is_paused", controls.is_paused},
              {"is_spawn_locked", controls.is_spawn_locked},
              {"is_drive_only", controls.is_drive_only},
              {"can_move_unowned", permissions.can_move_unowned},
              {"can_move_others", permissions.can_move_others},
              {"can_remove_others", permissions.can_remove_others},
              {"body_quota", permissions.body_quota},
              {"joint_quota", permissions.joint_quota}}
      .dump();
}

HttpResponse make_revocation_response(const pb::SubjectRevocation& revocation) {
  return make_json_response(
      201, format_revocation({revocation.subject(), revocation.revoked_at_unix_s()}));
}

HttpResponse make_revocation_list_response(const pb::ClusterMap& map) {
  SubjectTimes revocations = format_key_records(map.keys());
  for (const pb::SubjectRevocation& revocation : map.revocations()) {
    revocations.emplace(revocation.subject(), revocation.revoked_at_unix_s());
  }
  return make_json_response(200, {{"revocations", format_array(revocations, format_revocation)}});
}

HttpResponse make_version_response(ClusterVersion version) {
  return make_json_response(200, {{"cluster_version", version}});
}

HttpResponse make_cluster_response(const ClusterClient& cluster) {
  const Json controller_node_ids = format_array(
      cluster.get_controllers(), [](const ControllerAddress& host) { return host.node_id.value; });
  Json partitions =
      Json::array({format_partition(cluster, kControllerPartitionId, controller_node_ids, {})});
  for (const pb::PartitionEntry& partition : cluster.get_map().partitions()) {
    partitions.push_back(format_partition(
        cluster, PartitionId{partition.partition_id()},
        format_array(get_member_ids(cluster, partition), std::identity()), partition.load()));
  }
  return make_json_response(200, {{"nodes", format_array(cluster.get_map().nodes(), format_node)},
                                  {"partitions", partitions},
                                  {"cluster_version", cluster.get_version()},
                                  {"bucket_problem", describe_other_buckets(cluster.get_map())},
                                  {"warnings", find_load_warnings(cluster.get_map())}});
}

HttpResponse make_drain_response(const pb::NodeEntry& node, size_t remaining_count) {
  const char* drain_state = remaining_count == 0 ? "drained" : "draining";
  return make_json_response(200, {{"node_id", node.description().node_id()},
                                  {"state", node.is_drain_requested() ? drain_state : "in_service"},
                                  {"is_alive", node.is_alive()},
                                  {"remaining_count", remaining_count}});
}

HttpResponse make_redundancy_response(const std::vector<std::string>& problems) {
  return make_json_response(200, {{"is_redundant", problems.empty()}, {"problems", problems}});
}

}  // namespace tickarena::api
