#pragma once

#include <map>

#include "roles/gateway/api/api_call.hpp"
#include "roles/gateway/jobs/verification_waiter.hpp"

namespace tickarena {

/// Returns the binary scene of `world`, or kConflict if that runs a frozen engine version.
[[nodiscard]] Result<ByteView> find_current_scene(const world::World& world);

/// Serves an arena's binary scene, for an offline simulation. A whole class asks for it at once, so
/// it comes from a stored state, and concurrent requests share one load and one copy.
class SceneEndpoint {
 public:
  SceneEndpoint(ReplayJobs& replays, VerificationWaiter& verification_waiter)
      : replays_(replays), verification_waiter_(verification_waiter) {}

  Result<void> inspect_scene(const CallPointer& call);

 private:
  /// An arena and its engine version.
  using Key = std::pair<ArenaId, uint32_t>;
  struct Scene {
    Bytes bytes;
    UsageLease lease;
  };

  void load_scene(const Key& key, const pb::ArenaDescription& arena);
  void finish_load(const Key& key, const TokenClaims& owner, Result<Bytes> bytes);
  [[nodiscard]] static HttpResponse make_response(const std::shared_ptr<const Scene>& scene);

  ReplayJobs& replays_;
  VerificationWaiter& verification_waiter_;
  /// Each call holds an HTTP request, which bounds their number.
  std::map<Key, std::vector<CallPointer>> waiting_calls_;
  /// A scene lives as long as a response that sends it.
  std::map<Key, std::weak_ptr<const Scene>> scenes_;
  UsageLimiter limiter_{
      {.resource_name = "bytes of scenes", .capacity = 256 << 20, .teacher_max = 64 << 20}};
};

}  // namespace tickarena
