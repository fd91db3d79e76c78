#include "roles/gateway/api/scene_endpoint.hpp"

#include "roles/gateway/api/api_responses.hpp"
#include "simulation/world/world.hpp"

namespace tickarena {
namespace {

/// A slow client holds a copy of one part.
constexpr size_t kPartBytes = 32 << 10;

/// An upgraded world keeps the scene of its first engine version, but a simulation of the result
/// must run the world's present one.
Result<Bytes> encode_current_scene(const world::World& world) {
  return find_current_scene(world).and_then(world::decode_scene).map([&](world::Scene scene) {
    scene.engine_version = world.get_engine().get_version();
    return world::encode_scene(scene);
  });
}

}  // namespace

Result<ByteView> find_current_scene(const world::World& world) {
  return world.find_scene_bytes().map_error([](const Error& error) {
    return Error{ErrorCode::kConflict, error.message + ", which changes when it next runs"};
  });
}

Result<void> SceneEndpoint::inspect_scene(const CallPointer& call) {
  const Key key{call->arena_id, call->arena.engine_version()};
  if (const auto entry = scenes_.find(key); entry != scenes_.end()) {
    if (const std::shared_ptr<const Scene> scene = entry->second.lock()) {
      call->respond(make_response(scene));
      return {};
    }
  }
  std::vector<CallPointer>& calls = waiting_calls_[key];
  calls.push_back(call);
  if (calls.size() == 1) {
    load_scene(key, call->arena);
  }
  return {};
}

void SceneEndpoint::load_scene(const Key& key, const pb::ArenaDescription& arena) {
  // The load counts against the owner, so that no student's replays deny it to the class.
  const TokenClaims owner{.role = Role::kTeacher, .subject = arena.owner()};
  const auto read_scene = [this, key, owner](const Result<Tick>& tick) {
    const auto finish = std::bind_front(&SceneEndpoint::finish_load, this, key, owner);
    if (!tick) {
      finish(tl::unexpected(tick.error()));
      return;
    }
    replays_.read_world(owner, {.source = {key.first}, .tick = *tick}, encode_current_scene,
                        finish);
  };
  // Only a change of the engine version changes the answer.
  const Tick upgrade_tick{
      arena.engine_upgrades().empty() ? 0 : arena.engine_upgrades().rbegin()->tick()};
  if (upgrade_tick.value <= arena.verified_tick()) {
    read_scene(std::max(upgrade_tick, get_stored_state_tick(arena)));
    return;
  }
  verification_waiter_.require_tick(
      key.first, upgrade_tick, [read_scene](const Result<pb::ArenaDescription>& newer_arena) {
        read_scene(newer_arena.map([](const auto& value) { return Tick{value.verified_tick()}; }));
      });
}

void SceneEndpoint::finish_load(const Key& key, const TokenClaims& owner, Result<Bytes> bytes) {
  std::erase_if(scenes_, [](const auto& entry) { return entry.second.expired(); });
  const Result<std::shared_ptr<const Scene>> scene = bytes.and_then([&](Bytes& loaded) {
    return limiter_.acquire(owner, loaded.size()).map([&](const UsageLease& lease) {
      return std::make_shared<const Scene>(std::move(loaded), lease);
    });
  });
  if (scene) {
    scenes_[key] = *scene;
  }
  const auto waiting = waiting_calls_.extract(key);
  for (const CallPointer& call : waiting.mapped()) {
    call->respond(scene.map(make_response));
  }
}

HttpResponse SceneEndpoint::make_response(const std::shared_ptr<const Scene>& scene) {
  HttpResponse response = api::make_binary_response("application/octet-stream", {});
  response.headers.push_back({"Content-Length", std::to_string(scene->bytes.size())});
  response.read_body = [scene, offset = std::make_shared<size_t>()](const auto& callback) {
    Bytes part = scene->bytes.substr(*offset, kPartBytes);
    *offset += part.size();
    callback(std::move(part));
  };
  return response;
}

}  // namespace tickarena
