// The route table. Each route also has an entry in openapi.json and a row in tests/access.
#include <array>

#include "base/limits.hpp"
#include "gateway/http_api.hpp"

namespace tickarena {
namespace {

/// Leaves room for the escapes of a scene document that is sent as a JSON string.
constexpr size_t kSceneBodyBytesMax = 2 * limits::kSceneBytesMax;

}  // namespace

std::span<const HttpApi::Route> HttpApi::get_routes() {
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
      {"GET", "/v1/arenas/{id}/experiments/{experiment_id}", kTeacher, kArena,
       &HttpApi::inspect_experiment},
      {"DELETE", "/v1/arenas/{id}/experiments/{experiment_id}", kTeacher, kOwnedArena,
       &HttpApi::delete_experiment},
      {"POST", "/v1/arenas/{id}/join", kSpectator, kArena, &HttpApi::join_arena},
      {"POST", "/v1/join", kSpectator, kArena, &HttpApi::join_arena},
      {"POST", "/v1/tokens", kAdmin, kAccount, &HttpApi::create_token},
      {"GET", "/v1/cluster", kAdmin, kAccount, &HttpApi::inspect_cluster},
  });
  return kRoutes;
}

}  // namespace tickarena
