#pragma once

#include <span>

#include "roles/gateway/api/api_call.hpp"

namespace tickarena {

struct Endpoints;

/// A body up to this size counts against no limit, so large ones never block joins or actions.
inline constexpr size_t kSmallBodyBytesMax = 4 << 10;

struct ApiRoute {
  /// What a token must open, besides having the route's role.
  enum class Scope {
    /// The token is an admin's or a teacher's account token.
    kAccount,
    /// The token names the arena, or is an admin's, or is the account token of the arena's owner.
    kArena,
    /// As kArena, but a token that names the arena does not suffice.
    kOwnedArena,
  };

  /// Selects the quota that the request counts against.
  enum class Effect { kNone, kAddsParticipant };

  std::string_view method;
  /// Placeholders are integers: `{id}` is the arena id, and any other one is ApiCall::item_id.
  std::string_view path;
  Role role;
  Scope scope;
  Result<void> (*endpoint)(Endpoints& endpoints, const CallPointer& call);
  Effect effect = Effect::kNone;
  size_t body_bytes_max = kSmallBodyBytesMax;
  bool is_body_streamed = false;
};

/// Each route also has an entry in openapi.json and a row in tests/access.
[[nodiscard]] std::span<const ApiRoute> get_api_routes();

}  // namespace tickarena
