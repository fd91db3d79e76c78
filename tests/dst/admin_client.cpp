#include "dst/admin_client.hpp"

#include <spdlog/spdlog.h>

#include <nlohmann/json.hpp>

#include "client/protocol/common_messages.hpp"
#include "net/api_message.hpp"
#include "net/base64.hpp"
#include "simulation/scene/scene_document.hpp"
#include "simulation/world/world.hpp"

namespace tickarena::dst {
namespace {

constexpr Duration kRequestTimeout = 10s;
constexpr Duration kRetryDelay = 50ms;

}  // namespace

AdminClient::AdminClient(Harness& harness, const std::string& host)
    : AdminClient(harness, host, harness.cluster.get_client_urls(NodeRole::kGateway), "admin") {}

AdminClient::AdminClient(Harness& harness, const std::string& host,
                         std::vector<std::string> gateway_urls, const std::string& subject,
                         Role role)
    : harness_(harness),
      machine_(harness.simulation.add_machine(host)),
      environment_(machine_.start_process()),
      gateway_urls_(std::move(gateway_urls)),
      token_(harness.cluster.sign_token(role, std::nullopt, subject)),
      http_client_(machine_.emplace<HttpClient>(environment_)),
      api_(machine_.emplace<GatewayApi>(environment_, gateway_urls_, 2s)) {}

void AdminClient::send_request(const std::string& method, const std::string& target, Bytes body,
                               GatewayApi::Callback<Bytes> callback) {
  http_client_.send_request(
      draw_element(harness_.random, gateway_urls_),
      make_api_request(method, target, token_, std::move(body)), kRequestTimeout,
      [method, target, callback = std::move(callback)](Result<HttpResponse> response) {
        Result<Bytes> result = std::move(response).and_then(take_response_body);
        spdlog::info("{} {}: {}", method, target, result ? "ok" : result.error().message);
        callback(std::move(result));
      });
  machine_.request_poll();
}

template <typename Value>
Result<Value> AdminClient::repeat_request(
    const std::function<void(GatewayApi::Callback<Value>)>& send_attempt) {
  const Instant deadline = harness_.get_time() + kProgressTimeout;
  while (true) {
    std::optional<Result<Value>> result;
    send_attempt([&](Result<Value> response) { result = std::move(response); });
    machine_.request_poll();
    // Every attempt ends by its own, shorter timeout.
    harness_.run_until([&] { return result.has_value(); }, kProgressTimeout);
    if (result.value() || !protocol::is_retryable(result->error().code) ||
        harness_.get_time() >= deadline) {
      return std::move(*result);
    }
    harness_.run_for(kRetryDelay);
  }
}

Result<Bytes> AdminClient::call_api(const std::string& method, const std::string& target,
                                    const Bytes& body) {
  return repeat_request<Bytes>(
      [&](const auto& callback) { send_request(method, target, body, callback); });
}

Result<ArenaId> AdminClient::create_arena(const std::string& scene) {
  return repeat_request<ArenaId>(
      [&](const auto& callback) { api_.create_arena(token_, "arena", scene, callback); });
}

Result<ArenaId> AdminClient::create_old_engine_arena(const std::string& scene) {
  world::Scene old_scene = scene::compile_scene(scene).and_then(world::decode_scene).value();
  old_scene.engine_version = physics::kOldestEngineVersion;
  old_scene.body_names.clear();
  Bytes checkpoint;
  world::World::create(world::encode_scene(old_scene)).value().save(checkpoint);
  return call_api(
             "POST", "/v1/arenas",
             fmt::format(R"({{"name": "arena", "checkpoint": "{}"}})", encode_base64(checkpoint)))
      .map([](const Bytes& body) { return ArenaId{nlohmann::json::parse(body).at("id")}; });
}

Result<JoinResponse> AdminClient::join_arena(const std::string& token) {
  return repeat_request<JoinResponse>(
      [&](const auto& callback) { api_.join_arena(token, callback); });
}

Result<History> AdminClient::export_history(ArenaId arena_id) {
  History history;
  Tick next_tick{1};
  while (history.empty() || next_tick.value <= history.front().committed_tick()) {
    auto page = repeat_request<pb::HistoryPage>([&](const auto& callback) {
      api_.get_history_page(token_, arena_id, next_tick, callback);
    });
    if (!page) {
      return make_error(page.error().code, "arena {}: tick {} cannot be exported: {}", arena_id,
                        next_tick, page.error().message);
    }
    if (page->tick_count() == 0 && !history.empty()) {
      return make_error(ErrorCode::kNotFound, "arena {}: the page of tick {} is empty", arena_id,
                        next_tick);
    }
    next_tick.value += page->tick_count();
    history.push_back(std::move(*page));
  }
  return history;
}

}  // namespace tickarena::dst
