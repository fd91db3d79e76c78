#include "roles/gateway/api/join_endpoint.hpp"

#include <algorithm>

#include "cluster/eviction.hpp"
#include "cluster/router_affinity.hpp"
#include "proto/student_network.pb.h"
#include "roles/gateway/api/api_requests.hpp"
#include "roles/gateway/api/api_responses.hpp"

namespace tickarena {
namespace {

constexpr std::string_view kViewPath = "/v1/view";
constexpr size_t kCommandUrlCountMax = 4;
/// Beyond this, a gateway no longer lists itself first.
constexpr uint32_t kPreferredSessionCountMax = 200;

}  // namespace

Result<void> JoinEndpoint::join_arena(const CallPointer& call) {
  if (call->arena.is_imported()) {
    return make_error(ErrorCode::kConflict,
                      "arena_id={} is an imported experiment, which never ticks; replay or fork it",
                      call->arena_id);
  }
  const Result<std::string> name = api::parse_join_request(call->request.body);
  TICKARENA_RETURN_IF_ERROR(name);
  // A name that a sign-in service vouches for cannot be replaced.
  if (!name->empty() && (call->claims.name.empty() || call->claims.link_id != 0)) {
    call->claims.name = *name;
  }
  api::JoinResult result{
      .claims = call->claims,
      .arena_name = call->arena.name(),
      .gateway_urls = select_command_urls(call->arena_id),
      .router_urls = router_selector_.select_routers(
          cluster_.get_map(), cluster_.get_neighborhoods(pb::NODE_ROLE_ROUTER), call->arena_id,
          call->claims.role == Role::kSpectator, environment_.get_time())};
  if (result.router_urls.empty()) {
    return make_error(ErrorCode::kUnavailable, "the cluster has no router");
  }
  if (call->student_network_id != ClientNetworkId{}) {
    announce_student(*call, result.router_urls);
  }
  for (std::string& url : result.router_urls) {
    url += kViewPath;
  }
  result.claims.role = std::min(result.claims.role, Role::kTeacher);
  result.claims.arena_id = call->arena_id;
  if (result.claims.subject.empty()) {
    result.claims.subject = "guest-" + generate_identifier(environment_);
  }
  const Result<std::string> token = authority_.sign_token(result.claims);
  TICKARENA_RETURN_IF_ERROR(token);
  result.token = *token;
  call->respond(api::make_join_response(result));
  return {};
}

void JoinEndpoint::announce_student(const ApiCall& call, std::span<const std::string> router_urls) {
  const std::span first_urls =
      router_urls.first(std::min(router_urls.size(), kFirstTierRouterCount));
  pb::StudentNetwork message;
  message.set_network_id(call.student_network_id.value);
  for (const pb::NodeEntry& node : cluster_.get_map().nodes()) {
    if (const pb::NodeDescription& router = node.description();
        router.role() == pb::NODE_ROLE_ROUTER &&
        std::ranges::count(first_urls, router.client_url()) > 0) {
      message.add_router_node_ids(router.node_id());
    }
  }
  if (const std::optional<NodeId> leader_id =
          cluster_.find_leader(get_partition_id(call.arena_id))) {
    network_.send(*leader_id, Channel::kStudentNetwork, message);
  }
}

std::vector<std::string> JoinEndpoint::select_command_urls(ArenaId arena_id) {
  // Live gateways in the arena's neighborhood are first. Among equals, this gateway precedes a
  // random order, because the client has just reached it, unless it has many sessions: a
  // published URL would otherwise bring every class to one event loop.
  const auto get_rank = [&](const pb::NodeDescription& gateway) {
    const Neighborhoods& neighborhoods = cluster_.get_neighborhoods(pb::NODE_ROLE_GATEWAY);
    if (is_evicted(cluster_.find_node({gateway.node_id()}))) {
      return 2;
    }
    return neighborhoods.has_node(arena_id, {gateway.node_id()}) ? 0 : 1;
  };
  const pb::NodeDescription& own = cluster_.get_description();
  const pb::NodeEntry* own_entry = cluster_.find_node({own.node_id()});
  const bool is_busy =
      own_entry != nullptr && own_entry->load().session_count() > kPreferredSessionCountMax;
  std::vector<std::tuple<int, uint64_t, std::string_view>> gateways = {
      {cluster_.is_draining() ? 3 : get_rank(own), is_busy ? environment_.generate_random() : 0,
       own.client_url()}};
  for (const pb::NodeEntry& node : cluster_.get_map().nodes()) {
    const pb::NodeDescription& other = node.description();
    if (other.role() == pb::NODE_ROLE_GATEWAY && other.node_id() != own.node_id() &&
        belongs_to_instance(node, own.instance_digest())) {
      gateways.emplace_back(node.is_alive() && !node.is_draining() ? get_rank(other) : 3,
                            environment_.generate_random(), other.client_url());
    }
  }
  std::ranges::sort(gateways);
  gateways.resize(std::min(gateways.size(), kCommandUrlCountMax));
  std::vector<std::string> urls;
  for (auto [rank, tie_breaker, url] : gateways) {
    constexpr std::string_view kHttpScheme = "http";
    url.remove_prefix(std::min(url.size(), kHttpScheme.size()));
    urls.push_back(fmt::format("ws{}{}", url, kCommandPath));
  }
  return urls;
}

}  // namespace tickarena
