#include "roles/gateway/api/http_api.hpp"

#include <algorithm>
#include <map>

#include "base/limits.hpp"
#include "roles/gateway/api/api_requests.hpp"

namespace tickarena {
namespace {

/// Above the arenas that a gateway creates at a time.
constexpr size_t kIdentityRequestCountMax = 512;
/// The kernel takes a response up to this size at once.
constexpr size_t kSmallResponseBytesMax = 32 << 10;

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

/// Removes the first segment of `path`, with its leading slash, and returns it.
std::string_view take_segment(std::string_view& path) {
  const std::string_view segment = path.substr(0, path.find('/', 1));
  path.remove_prefix(segment.size());
  return segment;
}

/// The text of each placeholder, by name.
using PathParameters = std::map<std::string_view, std::string_view>;

std::optional<PathParameters> match_path(std::string_view pattern, std::string_view path) {
  PathParameters parameters;
  while (!pattern.empty() && !path.empty()) {
    const std::string_view expected = take_segment(pattern);
    const std::string_view actual = take_segment(path);
    if (expected.starts_with("/{")) {
      parameters[expected.substr(2, expected.size() - 3)] = actual.substr(1);
    } else if (expected != actual) {
      return std::nullopt;
    }
  }
  return pattern.empty() && path.empty() ? std::optional(parameters) : std::nullopt;
}

/// Turns status 404 into 405 if the path has other methods.
HttpResponse make_refusal(const HttpRequest& request, const Error& error) {
  HttpResponse response = make_error_response(error);
  std::string methods;
  for (const ApiRoute& route : get_api_routes()) {
    if (error.code == ErrorCode::kNotFound && match_path(route.path, request.get_path())) {
      methods += fmt::format("{}, {}", route.method, route.method == "GET" ? "HEAD, " : "");
    }
  }
  if (!methods.empty()) {
    response.status = 405;
    response.headers.push_back({"Allow", methods + "OPTIONS"});
  }
  return response;
}

/// Refuses `response`, or ends its streamed body, once `credential` is revoked. A gateway that was
/// cut off learns of revocations while it waits for a leader's answer.
Result<HttpResponse> authorize_response(const TokenAuthority& authority,
                                        const Credential& credential, HttpResponse response) {
  TICKARENA_RETURN_IF_ERROR(authority.check_credential(credential));
  if (response.read_body) {
    response.read_body = [&authority, credential, read_body = std::move(response.read_body)](
                             ResultCallback<Bytes> callback) {
      const Result<void> checked = authority.check_credential(credential);
      checked ? read_body(std::move(callback)) : callback(tl::unexpected(checked.error()));
    };
  }
  return response;
}

}  // namespace

HttpApi::HttpApi(Environment& environment, PeerNetwork& network, ClusterClient& cluster,
                 const TokenAuthority& authority, size_t connection_count_max, OwnerQuotas quotas)
    : environment_(environment),
      cluster_(cluster),
      authority_(authority),
      endpoints_(environment, network, cluster, authority, quotas),
      request_limiter_(
          {.resource_name = "requests",
           .capacity = connection_count_max,
           .identity_max = std::min(kIdentityRequestCountMax, connection_count_max / 2)}) {}

Result<HttpApi::Call> HttpApi::authorize_request(const HttpRequest& request) const {
  const std::span<const ApiRoute> routes = get_api_routes();
  std::optional<PathParameters> parameters;
  const auto route = std::ranges::find_if(routes, [&](const ApiRoute& candidate) {
    return candidate.method == (request.method == "HEAD" ? "GET" : request.method) &&
           (parameters = match_path(candidate.path, request.get_path())).has_value();
  });
  if (!parameters) {
    return make_error(ErrorCode::kNotFound, "there is no endpoint {} {}", request.method,
                      request.get_path());
  }
  const Result<TokenClaims> claims =
      authenticate_request(request, authority_, environment_.get_wall_time());
  TICKARENA_RETURN_IF_ERROR(claims);
  if (cluster_.get_map().term() == 0) {
    // The token may be revoked; the first cluster map tells.
    return make_no_partition_error();
  }
  if (claims->role < route->role) {
    return make_error(ErrorCode::kPermissionDenied, "role={} cannot call {} {}",
                      get_role_name(claims->role), route->method, route->path);
  }
  if (claims->arena_id && route->scope != ApiRoute::Scope::kArena) {
    return make_error(ErrorCode::kPermissionDenied, "a token for one arena cannot call {} {}",
                      route->method, route->path);
  }
  Call call{{.claims = *claims, .arena_id = claims->arena_id.value_or(ArenaId{})}, &*route};
  for (const auto& [name, text] : *parameters) {
    const Result<uint64_t> id = api::parse_integer(name, text, INT64_MAX);
    TICKARENA_RETURN_IF_ERROR(id);
    (name == "id" ? call.arena_id.value : call.item_id) = *id;
    call.has_item |= name != "id";
  }
  if (route->scope == ApiRoute::Scope::kArena && !parameters->contains("id") && !claims->arena_id) {
    return make_error(ErrorCode::kInvalidArgument, "{} needs a token that names an arena",
                      route->path);
  }
  if (claims->arena_id) {
    TICKARENA_RETURN_IF_ERROR(check_arena_access(*claims, call.arena_id));
  }
  return call;
}

Result<BodyPolicy> HttpApi::admit_body(const HttpRequest& request,
                                       std::optional<uint64_t> body_size) {
  const Result<Call> call = authorize_request(request);
  if (!call && body_size.value_or(UINT64_MAX) <= kSmallBodyBytesMax) {
    // handle_request() refuses it, and the connection stays usable.
    return BodyPolicy{kSmallBodyBytesMax};
  }
  TICKARENA_RETURN_IF_ERROR(call);
  const ApiRoute& route = *call->route;
  if (route.path == "/v1/arenas" && route.method == "POST" && body_size > route.body_bytes_max) {
    return make_error(ErrorCode::kTooLarge,
                      "the body has {} bytes, and a scene may have at most {}", *body_size,
                      limits::kSceneBytesMax);
  }
  const size_t size = std::min(route.body_bytes_max, body_size.value_or(UINT64_MAX));
  if (route.is_body_streamed || size <= kSmallBodyBytesMax) {
    return BodyPolicy{route.body_bytes_max, route.is_body_streamed};
  }
  UsageLimiter& limiter =
      call->claims.role < Role::kTeacher ? student_upload_limiter_ : upload_limiter_;
  return limiter.acquire(call->claims, size).map([&](const UsageLease& lease) {
    return BodyPolicy{.bytes_max = route.body_bytes_max, .lease = lease};
  });
}

Result<void> HttpApi::lease_call(Call& call) {
  const Result<UsageLease> request_lease = request_limiter_.acquire(call.claims);
  TICKARENA_RETURN_IF_ERROR(request_lease);
  call.respond = [this, request_lease = *request_lease, claims = call.claims,
                  is_read = call.route->method == "GET",
                  respond = std::move(call.respond)](Result<HttpResponse> response) mutable {
    if (response && is_read) {
      response = authorize_response(authority_, make_credential(claims), std::move(*response));
    }
    Result<UsageLease> body_lease;
    if (response && is_read && !response->read_body &&
        response->body.size() > kSmallResponseBytesMax) {
      body_lease = response_limiter_.acquire(claims, response->body.size());
    }
    if (!body_lease) {
      response = tl::unexpected(body_lease.error());
    } else if (response) {
      response->lease = std::make_shared<std::pair<UsageLease, UsageLease>>(
          std::move(request_lease), *body_lease);
    }
    respond(std::move(response));
  };
  return {};
}

void HttpApi::handle_request(StreamId stream_id, HttpRequest request, ApiCall::Responder respond) {
  Result<Call> authorized = authorize_request(request);
  if (!authorized) {
    respond(make_refusal(request, authorized.error()));
    return;
  }
  const auto call = std::make_shared<Call>(std::move(*authorized));
  if (call->claims.role >= Role::kStudent) {
    call->student_network_id = environment_.get_client_network(stream_id);
    environment_.prioritize_network(call->student_network_id);
  }
  call->request = std::move(request);
  call->respond = std::move(respond);
  const std::optional<ArenaId> link_arena_id =
      call->route->path == "/v1/tokens" ? endpoints_.tokens.find_link_arena_id(call->request)
                                        : std::nullopt;
  if (const Result<void> leased = lease_call(*call); !leased) {
    call->respond(tl::unexpected(leased.error()));
  } else if (link_arena_id) {
    // As for any link, the answer of the arena's leader brings the revocations.
    call->arena_id = *link_arena_id;
    load_arena(call);
  } else if (call->route->role == Role::kAdmin && call->route->method != "GET") {
    // These changes involve no earlier answer of a leader, which would have brought revocations.
    endpoints_.controller.confirm_map([this, call](const Result<void>& confirmed) {
      confirmed ? run_endpoint(call) : call->respond(tl::unexpected(confirmed.error()));
    });
  } else if (call->route->scope == ApiRoute::Scope::kAccount) {
    run_endpoint(call);
  } else {
    load_arena(call);
  }
}

void HttpApi::load_arena(const std::shared_ptr<Call>& call) {
  const PartitionId partition_id = get_partition_id(call->arena_id);
  if (cluster_.get_map().partitions().empty()) {
    call->respond(make_no_partition_error());
    return;
  }
  if (cluster_.find_partition(partition_id) == nullptr) {
    cluster_.explain_unknown_partition(
        partition_id, fmt::format("arena_id={} does not exist", call->arena_id), call->respond);
    return;
  }
  pb::ArenaRequest request;
  request.mutable_inspect()->set_arena_id(call->arena_id.value);
  // A deletion is the remedy for a full disk or a lost record, with which no arena loads.
  request.mutable_inspect()->set_is_for_deletion(call->route->method == "DELETE" &&
                                                 call->route->path == "/v1/arenas/{id}");
  if (call->claims.arena_id) {
    pb::InspectArenaRequest& inspect = *request.mutable_inspect();
    inspect.mutable_caller()->set_subject(call->claims.subject);
    inspect.mutable_caller()->set_link_id(call->claims.link_id);
    inspect.mutable_caller()->set_link_nonce(call->claims.link_nonce);
    inspect.set_is_new_participant(call->claims.subject.empty() &&
                                   call->route->effect == ApiRoute::Effect::kAddsParticipant);
  }
  endpoints_.requester.send_request(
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

void HttpApi::run_endpoint(const std::shared_ptr<Call>& call) {
  // A gateway that was cut off has learned of revocations while it waited for a leader.
  const Result<void> result =
      authority_.check_credential(make_credential(call->claims)).and_then([&] {
        return call->route->endpoint(endpoints_, call);
      });
  if (!result) {
    call->respond(tl::unexpected(result.error()));
  }
}

}  // namespace tickarena
