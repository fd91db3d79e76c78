#include "gateway/http_api.hpp"

#include <algorithm>
#include <array>

#include "base/limits.hpp"
#include "gateway/api_requests.hpp"
#include "gateway/api_responses.hpp"

namespace tickarena {
namespace {

constexpr std::string_view kArenaPathPrefix = "/v1/arenas/";
constexpr std::string_view kExperimentPathPrefix = "/v1/arenas/{id}/experiments/";
constexpr std::string_view kViewPath = "/v1/view";
constexpr size_t kSmallBodyBytesMax = 4 << 10;
/// Leaves room for the escapes of a scene document that is sent as a JSON string.
constexpr size_t kSceneBodyBytesMax = 2 * limits::kSceneBytesMax;
/// Creations in progress; a further one fails with kOverloaded.
constexpr size_t kCreationCountMax = 256;
constexpr uint64_t kDefaultListSize = 100;
constexpr uint64_t kListSizeMax = 1'000;
constexpr size_t kCommandUrlCountMax = 4;

/// What a token must open, besides having the route's role.
enum class Scope {
  /// The token is an admin's or a teacher's account token.
  kAccount,
  /// The token names the arena, or is an admin's, or is the account token of the arena's owner.
  kArena,
  /// As kArena, but a token that names the arena does not suffice.
  kOwnedArena,
};

Result<TokenClaims> authenticate_request(const HttpRequest& request,
                                         const TokenAuthority& authority,
                                         std::chrono::sys_seconds wall_time) {
  constexpr std::string_view kScheme = "Bearer ";
  const std::string_view header = find_header(request.headers, "Authorization").value_or("");
  if (!equals_ignoring_case(header.substr(0, kScheme.size()), kScheme)) {
    return make_error(ErrorCode::kUnauthenticated,
                      "the header Authorization: Bearer <token> is missing");
  }
  return authority.verify_token(header.substr(kScheme.size()), wall_time);
}

/// If `path` starts with `prefix`, replaces the next segment with `placeholder` and returns it.
std::optional<std::string> extract_segment(std::string& path, std::string_view prefix,
                                           std::string_view placeholder) {
  if (!path.starts_with(prefix)) {
    return std::nullopt;
  }
  std::string segment = path.substr(prefix.size(), path.find('/', prefix.size()) - prefix.size());
  path.replace(prefix.size(), segment.size(), placeholder);
  return segment;
}

/// Merges the pages of all partitions into one.
class ArenaListMerger {
 public:
  ArenaListMerger(int partition_count, size_t limit, HttpApi::Responder respond)
      : remaining_count_(partition_count), limit_(limit), respond_(std::move(respond)) {}

  void add_page(const Result<pb::ArenaResponse>& response) {
    if (!response) {
      error_ = response.error();
    } else {
      const pb::ArenaList& page = response->list();
      arenas_.insert(arenas_.end(), page.arenas().begin(), page.arenas().end());
      std::ranges::sort(arenas_, {}, &pb::ArenaDescription::arena_id);
      has_more_ |= page.has_more() || arenas_.size() > limit_;
      arenas_.resize(std::min(arenas_.size(), limit_));
    }
    if (--remaining_count_ == 0) {
      respond_(error_ ? make_error_response(*error_) : api::make_list_response(arenas_, has_more_));
    }
  }

 private:
  int remaining_count_;
  size_t limit_;
  HttpApi::Responder respond_;
  std::vector<pb::ArenaDescription> arenas_;
  bool has_more_ = false;
  std::optional<Error> error_;
};

tl::unexpected<Error> make_no_partition_error() {
  return make_error(ErrorCode::kUnavailable, "the gateway knows no partition yet");
}

}  // namespace

struct HttpApi::Route {
  std::string_view method;
  std::string_view path;
  Role role;
  Scope scope;
  Result<void> (HttpApi::*endpoint)(const CallPointer& call);
  size_t body_bytes_max = kSmallBodyBytesMax;
};

HttpApi::HttpApi(Environment& environment, PeerNetwork& network, ClusterClient& cluster,
                 const TokenAuthority& authority)
    : environment_(environment),
      cluster_(cluster),
      authority_(authority),
      requester_(environment, network, cluster),
      router_selector_(environment.generate_random()),
      partition_selector_(environment.generate_random()) {}

Result<HttpApi::Call> HttpApi::authorize_request(const HttpRequest& request) const {
  using enum Role;
  using enum Scope;
  static constexpr auto kRoutes = std::to_array<Route>({
      {"POST", "/v1/arenas", kTeacher, kAccount, &HttpApi::create_arena, kSceneBodyBytesMax},
      {"GET", "/v1/arenas", kTeacher, kAccount, &HttpApi::list_arenas},
      {"GET", "/v1/arenas/{id}", kTeacher, kArena, &HttpApi::inspect_arena},
      {"DELETE", "/v1/arenas/{id}", kTeacher, kOwnedArena, &HttpApi::delete_arena},
      {"POST", "/v1/arenas/{id}/links", kTeacher, kArena, &HttpApi::create_link},
      {"GET", "/v1/arenas/{id}/history", kTeacher, kArena, &HttpApi::export_history},
      {"POST", "/v1/arenas/{id}/experiments", kTeacher, kArena, &HttpApi::save_experiment},
      {"GET", "/v1/arenas/{id}/experiments", kTeacher, kArena, &HttpApi::list_experiments},
      {"GET", "/v1/arenas/{id}/experiments/{n}", kTeacher, kArena, &HttpApi::inspect_experiment},
      {"DELETE", "/v1/arenas/{id}/experiments/{n}", kTeacher, kOwnedArena,
       &HttpApi::delete_experiment},
      {"POST", "/v1/arenas/{id}/join", kSpectator, kArena, &HttpApi::join_arena},
      {"POST", "/v1/join", kSpectator, kArena, &HttpApi::join_arena},
      {"POST", "/v1/tokens", kAdmin, kAccount, &HttpApi::create_token},
      {"GET", "/v1/cluster", kAdmin, kAccount, &HttpApi::inspect_cluster},
  });
  std::string path(request.get_path());
  const auto id_text = extract_segment(path, kArenaPathPrefix, "{id}");
  const auto experiment_id_text = extract_segment(path, kExperimentPathPrefix, "{n}");
  const auto* route = std::ranges::find(
      kRoutes, std::pair<std::string_view, std::string_view>(request.method, path),
      [](const Route& other) { return std::pair(other.method, other.path); });
  if (route == kRoutes.end()) {
    return make_error(ErrorCode::kNotFound, "there is no endpoint {} {}", request.method,
                      request.get_path());
  }
  const Result<TokenClaims> claims =
      authenticate_request(request, authority_, environment_.get_wall_time());
  TICKARENA_RETURN_IF_ERROR(claims);
  if (claims->role < route->role) {
    return make_error(ErrorCode::kPermissionDenied, "role={} cannot call {} {}",
                      get_role_name(claims->role), route->method, route->path);
  }
  if (claims->arena_id && route->scope != kArena) {
    return make_error(ErrorCode::kPermissionDenied, "a token for one arena cannot call {} {}",
                      route->method, route->path);
  }
  Call call{.route = route, .claims = *claims, .arena_id = claims->arena_id.value_or(ArenaId{})};
  if (experiment_id_text) {
    const Result<uint64_t> id = api::parse_integer("experiment_id", *experiment_id_text, INT64_MAX);
    TICKARENA_RETURN_IF_ERROR(id);
    call.experiment_id = *id;
  }
  if (id_text) {
    const Result<uint64_t> id = api::parse_integer("id", *id_text, INT64_MAX);
    TICKARENA_RETURN_IF_ERROR(id);
    call.arena_id = {*id};
  } else if (route->scope == kArena && !claims->arena_id) {
    return make_error(ErrorCode::kInvalidArgument, "{} needs a token that names an arena",
                      route->path);
  }
  if (claims->arena_id) {
    TICKARENA_RETURN_IF_ERROR(check_arena_access(*claims, call.arena_id));
  }
  return call;
}

Result<size_t> HttpApi::get_body_limit(const HttpRequest& request) const {
  return authorize_request(request).map(
      [](const Call& call) { return call.route->body_bytes_max; });
}

void HttpApi::handle_request(HttpRequest request, Responder respond) {
  Result<Call> authorized = authorize_request(request);
  if (!authorized) {
    respond(tl::unexpected(authorized.error()));
    return;
  }
  const auto call = std::make_shared<Call>(std::move(*authorized));
  call->request = std::move(request);
  call->respond = std::move(respond);
  if (call->route->scope == Scope::kAccount) {
    run_endpoint(call);
  } else {
    load_arena(call);
  }
}

void HttpApi::load_arena(const CallPointer& call) {
  const PartitionId partition_id = get_partition_id(call->arena_id);
  if (cluster_.get_map().partitions().empty()) {
    call->respond(make_no_partition_error());
    return;
  }
  if (cluster_.find_partition(partition_id) == nullptr) {
    call->respond(make_error(ErrorCode::kNotFound, "arena_id={} does not exist", call->arena_id));
    return;
  }
  pb::ArenaRequest request;
  request.mutable_inspect()->set_arena_id(call->arena_id.value);
  requester_.send_request(
      partition_id, std::move(request), [this, call](Result<pb::ArenaResponse> response) {
        const TokenClaims& claims = call->claims;
        if (!response) {
          call->respond(tl::unexpected(response.error()));
        } else if (!check_arena_access(claims, call->arena_id) &&
                   claims.subject != response->arena().owner()) {
          call->respond(make_error(ErrorCode::kPermissionDenied, "arena_id={} has another owner",
                                   call->arena_id));
        } else {
          call->arena = std::move(*response->mutable_arena());
          run_endpoint(call);
        }
      });
}

void HttpApi::run_endpoint(const CallPointer& call) {
  if (const Result<void> result = (this->*call->route->endpoint)(call); !result) {
    call->respond(tl::unexpected(result.error()));
  }
}

Result<void> HttpApi::create_arena(const CallPointer& call) {
  if (creation_count_ >= kCreationCountMax) {
    return make_error(ErrorCode::kOverloaded, "the gateway is creating its maximum of {} arenas",
                      kCreationCountMax);
  }
  ++creation_count_;
  call->respond = [this, respond = std::move(call->respond)](Result<HttpResponse> response) {
    --creation_count_;
    respond(std::move(response));
  };
  const auto creation = std::make_shared<Result<pb::CreateArenaRequest>>();
  environment_.run_task(
      TaskQueue::kBackground, environment_.get_time(),
      [creation, body = std::move(call->request.body)] {
        *creation = api::parse_create_request(body);
      },
      [this, call, creation] {
        const Result<void> result = creation->and_then([&](pb::CreateArenaRequest& parsed) {
          return submit_creation(call, std::move(parsed));
        });
        if (!result) {
          call->respond(tl::unexpected(result.error()));
        }
      });
  return {};
}

Result<void> HttpApi::submit_creation(const CallPointer& call, pb::CreateArenaRequest creation) {
  const std::optional<PartitionId> partition_id = partition_selector_.select_partition(
      cluster_.get_map(), [this](PartitionId id) { return cluster_.find_leader(id).has_value(); });
  if (!partition_id) {
    return make_no_partition_error();
  }
  creation.set_idempotency_key(generate_identifier());
  creation.set_owner(call->claims.subject);
  creation.set_created_at_unix_s(environment_.get_wall_time().time_since_epoch().count());
  pb::ArenaRequest request;
  *request.mutable_create() = std::move(creation);
  requester_.send_request(
      *partition_id, std::move(request), [call](const Result<pb::ArenaResponse>& response) {
        call->respond(response.map(
            [](const auto& created) { return api::make_arena_response(201, created.arena()); }));
      });
  return {};
}

Result<void> HttpApi::list_arenas(const CallPointer& call) {
  const Result<uint64_t> limit =
      api::parse_query_integer(call->request, "limit", kDefaultListSize, kListSizeMax);
  TICKARENA_RETURN_IF_ERROR(limit);
  if (*limit == 0) {
    return make_error(ErrorCode::kInvalidArgument, "limit=0 must be positive");
  }
  const Result<uint64_t> after = api::parse_query_integer(call->request, "after", 0, INT64_MAX);
  TICKARENA_RETURN_IF_ERROR(after);
  const auto& partitions = cluster_.get_map().partitions();
  if (partitions.empty()) {
    return make_no_partition_error();
  }
  pb::ArenaRequest request;
  request.mutable_list()->set_after_arena_id(*after);
  request.mutable_list()->set_arena_count_max(*limit);
  if (call->claims.role != Role::kAdmin) {
    request.mutable_list()->set_owner(call->claims.subject);
  }
  const auto merger = std::make_shared<ArenaListMerger>(partitions.size(), *limit, call->respond);
  for (const pb::PartitionEntry& partition : partitions) {
    requester_.send_request(PartitionId{partition.partition_id()}, request,
                            [merger](const auto& response) { merger->add_page(response); });
  }
  return {};
}

Result<void> HttpApi::inspect_arena(const CallPointer& call) {
  call->respond(api::make_arena_response(200, call->arena));
  return {};
}

Result<void> HttpApi::delete_arena(const CallPointer& call) {
  const std::string_view flag =
      call->request.find_query_parameter("delete_experiments").value_or("false");
  if (flag != "true" && flag != "false") {
    return make_error(ErrorCode::kInvalidArgument, "delete_experiments={} is not true or false",
                      flag.substr(0, 40));
  }
  pb::ArenaRequest request;
  request.mutable_deletion()->set_arena_id(call->arena_id.value);
  request.mutable_deletion()->set_deletes_experiments(flag == "true");
  submit_deletion(call, std::move(request));
  return {};
}

void HttpApi::submit_deletion(const CallPointer& call, pb::ArenaRequest request) {
  requester_.send_request(get_partition_id(call->arena_id), std::move(request),
                          [call](const Result<pb::ArenaResponse>& response) {
                            // The object existed a moment ago, so kNotFound answers a repetition of
                            // this request.
                            const bool is_deleted =
                                response || response.error().code == ErrorCode::kNotFound;
                            call->respond(is_deleted ? HttpResponse{.status = 204}
                                                     : make_error_response(response.error()));
                          });
}

Result<void> HttpApi::create_link(const CallPointer& call) {
  Result<TokenClaims> claims =
      api::parse_link_request(call->request.body, environment_.get_wall_time());
  TICKARENA_RETURN_IF_ERROR(claims);
  claims->arena_id = call->arena_id;
  if (call->claims.role != Role::kAdmin) {
    claims->expires_at = std::min(claims->expires_at, call->claims.expires_at);
  }
  return respond_with_token(call, *claims);
}

Result<void> HttpApi::create_token(const CallPointer& call) {
  const Result<TokenClaims> claims =
      api::parse_token_request(call->request.body, environment_.get_wall_time());
  TICKARENA_RETURN_IF_ERROR(claims);
  return respond_with_token(call, *claims);
}

Result<void> HttpApi::respond_with_token(const CallPointer& call, const TokenClaims& claims) {
  const Result<std::string> token = authority_.sign_token(claims);
  TICKARENA_RETURN_IF_ERROR(token);
  call->respond(api::make_token_response(*token, claims, cluster_.get_description().client_url()));
  return {};
}

Result<void> HttpApi::join_arena(const CallPointer& call) {
  api::JoinResult result{.claims = call->claims,
                         .arena_name = call->arena.name(),
                         .gateway_urls = select_command_urls(),
                         .router_urls = router_selector_.select_routers(
                             cluster_.get_map(), call->arena_id,
                             call->claims.role == Role::kSpectator, environment_.get_time())};
  if (result.router_urls.empty()) {
    return make_error(ErrorCode::kUnavailable, "the cluster has no router");
  }
  for (std::string& url : result.router_urls) {
    url += kViewPath;
  }
  result.claims.role = std::min(result.claims.role, Role::kTeacher);
  result.claims.arena_id = call->arena_id;
  if (result.claims.subject.empty()) {
    result.claims.subject = "guest-" + generate_identifier();
  }
  const Result<std::string> token = authority_.sign_token(result.claims);
  TICKARENA_RETURN_IF_ERROR(token);
  result.token = *token;
  call->respond(api::make_join_response(result));
  return {};
}

std::vector<std::string> HttpApi::select_command_urls() {
  // This gateway is first, because the client has just reached it; live ones follow at random.
  const pb::NodeDescription& own = cluster_.get_description();
  std::vector<std::tuple<int, uint64_t, std::string_view>> gateways = {{0, 0, own.client_url()}};
  for (const pb::NodeEntry& node : cluster_.get_map().nodes()) {
    const pb::NodeDescription& other = node.description();
    if (other.role() == pb::NODE_ROLE_GATEWAY && other.node_id() != own.node_id()) {
      gateways.emplace_back(node.is_alive() ? 1 : 2, environment_.generate_random(),
                            other.client_url());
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

Result<void> HttpApi::export_history(const CallPointer& call) {
  const Result<uint64_t> first_tick =
      api::parse_query_integer(call->request, "from_tick", 1, INT64_MAX);
  TICKARENA_RETURN_IF_ERROR(first_tick);
  const Result<uint64_t> tick_count =
      api::parse_query_integer(call->request, "limit", 0, INT32_MAX);
  TICKARENA_RETURN_IF_ERROR(tick_count);
  pb::ArenaRequest request;
  request.mutable_export_history()->set_arena_id(call->arena_id.value);
  request.mutable_export_history()->set_first_tick(*first_tick);
  request.mutable_export_history()->set_tick_count_max(*tick_count);
  requester_.send_request(get_partition_id(call->arena_id), std::move(request),
                          [call](Result<pb::ArenaResponse> response) {
                            call->respond(response.map([](pb::ArenaResponse& page) {
                              return HttpResponse{
                                  .headers = {{"Content-Type", "application/x-protobuf"},
                                              {"Cache-Control", "no-store"}},
                                  .body = std::move(*page.mutable_history())};
                            }));
                          });
  return {};
}

Result<void> HttpApi::inspect_cluster(const CallPointer& call) {
  call->respond(api::make_cluster_response(cluster_));
  return {};
}

std::string HttpApi::generate_identifier() {
  const uint64_t high_bits = environment_.generate_random();
  return fmt::format("{:016x}{:08x}", high_bits,
                     static_cast<uint32_t>(environment_.generate_random()));
}

}  // namespace tickarena
