#include "client/native/gateway_api.hpp"

#include <nlohmann/json.hpp>

#include "base/assert.hpp"
#include "client/protocol/common_messages.hpp"
#include "net/api_message.hpp"
#include "simulation/formats/engine_version.hpp"

namespace tickarena {
namespace {

using nlohmann::json;

constexpr Duration kHedgeDelay = 250ms;

Bytes serialize_body(const json& body) {
  return body.dump(-1, ' ', false, json::error_handler_t::replace);
}

/// Returns a callback that converts a JSON body with `parse` and passes it to `callback`.
template <typename Value, typename Parser>
GatewayApi::Callback<Bytes> make_json_callback(GatewayApi::Callback<Value> callback, Parser parse) {
  return [callback = std::move(callback), parse](const Result<Bytes>& body) {
    callback(body.and_then([&](const Bytes& text) -> Result<Value> {
      try {
        return parse(json::parse(text));
      } catch (const json::exception& exception) {
        return make_error(ErrorCode::kMalformed, "response body is invalid: {}", exception.what());
      }
    }));
  };
}

NodeId parse_node_id(const json& value) {
  return {value.is_null() ? 0 : value.get<uint32_t>()};
}

std::vector<NodeId> parse_node_ids(const json& values) {
  std::vector<NodeId> node_ids;
  std::ranges::transform(values, std::back_inserter(node_ids), parse_node_id);
  return node_ids;
}

Result<JoinResponse> parse_join_response(const json& body) {
  const Result<Role> role = parse_role(body.at("role").get<std::string>());
  TICKARENA_RETURN_IF_ERROR(role);
  return JoinResponse{.token = body.at("token"),
                      .arena_id = {body.at("arena_id")},
                      .role = *role,
                      .gateway_urls = body.at("gateway_urls"),
                      .router_urls = body.at("router_urls")};
}

ArenaDetails parse_arena_details(const json& body) {
  ArenaDetails details{.id = {body.at("id")},
                       .state = body.at("state"),
                       .tick = {body.at("tick")},
                       .verified_tick = {body.at("verified_tick")},
                       .leader_node_id = parse_node_id(body.at("leader_node_id")),
                       .member_node_ids = parse_node_ids(body.at("member_node_ids"))};
  for (const json& replica : body.at("replicas")) {
    details.replica_node_ids.push_back(parse_node_id(replica.at("node_id")));
  }
  for (const json& fence : body.at("fences")) {
    details.fenced_node_ids.push_back(parse_node_id(fence.at("node_id")));
  }
  return details;
}

ClusterStatus parse_cluster_status(const json& body) {
  ClusterStatus status;
  for (const json& node : body.at("nodes")) {
    status.nodes.push_back({.id = parse_node_id(node.at("id")),
                            .role = node.at("role"),
                            .is_alive = node.at("is_alive"),
                            .is_degraded = node.at("is_degraded"),
                            .viewer_count = node.at("viewer_count"),
                            .replica_count = node.at("replica_count")});
  }
  for (const json& partition : body.at("partitions")) {
    status.partitions.push_back(
        {.id = {partition.at("id")},
         .leader_node_id = parse_node_id(partition.at("leader_node_id")),
         .member_node_ids = parse_node_ids(partition.at("member_node_ids"))});
  }
  return status;
}

}  // namespace

GatewayApi::GatewayApi(Environment& environment, std::vector<std::string> base_urls,
                       Duration timeout)
    : environment_(environment),
      http_client_(environment),
      base_urls_(std::move(base_urls)),
      response_times_(base_urls_.size(), Instant::min()),
      timeout_(timeout) {
  TICKARENA_ASSERT(!base_urls_.empty());
  environment.add_poller(*this);
}

void GatewayApi::create_arena(std::string_view token, std::string_view name, std::string_view scene,
                              Callback<ArenaId> callback) {
  send_request(make_api_request("POST", "/v1/arenas", token,
                                serialize_body({{"name", name}, {"scene", scene}})),
               make_json_callback(std::move(callback),
                                  [](const json& body) { return ArenaId{body.at("id")}; }),
               /*is_repeatable=*/false);
}

void GatewayApi::create_link(std::string_view token, ArenaId arena_id, Role role,
                             Callback<std::string> callback) {
  send_request(make_api_request(
                   "POST", fmt::format("/v1/arenas/{}/links", arena_id), token,
                   serialize_body({{"role", get_role_name(role)}, {"participant_limit", 1'000}})),
               make_json_callback(std::move(callback), [](const json& body) {
                 return body.at("token").get<std::string>();
               }));
}

void GatewayApi::start_round(std::string_view token, ArenaId arena_id, Callback<Tick> callback) {
  send_request(make_api_request("POST", fmt::format("/v1/arenas/{}/actions", arena_id), token,
                                serialize_body({{"action", "start_round"}})),
               make_json_callback(std::move(callback),
                                  [](const json& body) { return Tick{body.at("tick")}; }),
               /*is_repeatable=*/false);
}

void GatewayApi::join_arena(std::string_view token, Callback<JoinResponse> callback) {
  const auto hedge = std::make_shared<Hedge>(
      Hedge{make_api_request("POST", "/v1/join", token), request_count_++ % base_urls_.size(),
            make_json_callback(std::move(callback), parse_join_response)});
  send_hedged_attempt(hedge, hedge->url_index, base_urls_.size());
  if (base_urls_.size() > 1) {
    hedges_.emplace_back(environment_.get_time() + kHedgeDelay, hedge);
  }
}

void GatewayApi::send_hedged_attempt(const std::shared_ptr<Hedge>& hedge, size_t url_index,
                                     size_t attempts_left) {
  ++hedge->open_attempt_count;
  http_client_.send_request(
      base_urls_[url_index], hedge->request, timeout_, [=, this](Result<HttpResponse> response) {
        if (response) {
          response_times_[url_index] = environment_.get_time();
        }
        --hedge->open_attempt_count;
        if (!hedge->callback) {
          return;
        }
        Result<Bytes> body = std::move(response).and_then(take_response_body);
        const bool is_retryable = !body && protocol::is_retryable(body.error().code);
        if (is_retryable && attempts_left > 1) {
          hedge->url_index = (url_index + 1) % base_urls_.size();
          send_hedged_attempt(hedge, hedge->url_index, attempts_left - 1);
        } else if (!is_retryable || hedge->open_attempt_count == 0) {
          std::exchange(hedge->callback, {})(std::move(body));
        }
      });
}

Instant GatewayApi::poll() {
  const Instant now = environment_.get_time();
  for (; !hedges_.empty() && hedges_.front().first <= now; hedges_.pop_front()) {
    const std::shared_ptr<Hedge> hedge = hedges_.front().second;
    if (!hedge->callback) {
      continue;
    }
    // A gateway that answers other requests is busy, and a second request would add load.
    if (response_times_[hedge->url_index] > now - kHedgeDelay) {
      hedges_.emplace_back(now + kHedgeDelay, hedge);
    } else {
      send_hedged_attempt(hedge, (hedge->url_index + 1) % base_urls_.size(), 1);
    }
  }
  return hedges_.empty() ? kNever : hedges_.front().first;
}

void GatewayApi::get_arena(std::string_view token, ArenaId arena_id,
                           Callback<ArenaDetails> callback) {
  send_request(make_api_request("GET", fmt::format("/v1/arenas/{}", arena_id), token),
               make_json_callback(std::move(callback), parse_arena_details));
}

void GatewayApi::get_history_page(std::string_view token, ArenaId arena_id, Tick from_tick,
                                  Callback<pb::HistoryPage> callback) {
  send_request(
      make_api_request("GET",
                       fmt::format("/v1/arenas/{}/history?from_tick={}&engine_version_max={}",
                                   arena_id, from_tick, physics::kNewestEngineVersion),
                       token),
      [callback = std::move(callback)](const Result<Bytes>& body) {
        callback(body.and_then(parse_history_page));
      });
}

void GatewayApi::get_cluster(std::string_view token, Callback<ClusterStatus> callback) {
  send_request(make_api_request("GET", "/v1/cluster", token),
               make_json_callback(std::move(callback), parse_cluster_status));
}

void GatewayApi::send_request(HttpRequest request, Callback<Bytes> callback, bool is_repeatable) {
  send_attempt(std::move(request), request_count_++, is_repeatable ? base_urls_.size() : 1,
               std::move(callback));
}

void GatewayApi::send_attempt(HttpRequest request, size_t url_index, size_t attempts_left,
                              Callback<Bytes> callback) {
  const HttpRequest attempt = request;
  http_client_.send_request(
      base_urls_[url_index % base_urls_.size()], attempt, timeout_,
      [=, this, request = std::move(request),
       callback = std::move(callback)](Result<HttpResponse> response) mutable {
        Result<Bytes> body = std::move(response).and_then(take_response_body);
        if (!body && protocol::is_retryable(body.error().code) && attempts_left > 1) {
          send_attempt(std::move(request), url_index + 1, attempts_left - 1, std::move(callback));
        } else {
          callback(std::move(body));
        }
      });
}

}  // namespace tickarena
