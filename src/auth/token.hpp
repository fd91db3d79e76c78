#pragma once

#include <chrono>
#include <optional>
#include <string>
#include <string_view>

#include "base/bytes.hpp"
#include "base/error.hpp"
#include "base/ids.hpp"

namespace tickarena {

/// Each role has the rights of those before it.
enum class Role : uint8_t { kSpectator = 1, kStudent = 2, kTeacher = 3, kAdmin = 4 };

[[nodiscard]] std::string_view get_role_name(Role role);
[[nodiscard]] Result<Role> parse_role(std::string_view name);

inline constexpr size_t kTokenBytesMax = 1024;
inline constexpr size_t kSubjectBytesMax = 128;

struct TokenClaims {
  Role role = Role::kSpectator;
  /// The only arena that the token opens. Absent in an admin's token and in a teacher's account
  /// token, which manages the arenas that its subject owns.
  std::optional<ArenaId> arena_id;
  /// The identity, in printable ASCII. Empty in a share link's token, which needs an arena.
  std::string subject;
  /// Connections that were opened with the token must end at this time.
  std::chrono::sys_seconds expires_at{};
};

/// Returns kPermissionDenied unless `claims` names `arena_id` or is an admin's.
[[nodiscard]] Result<void> check_arena_access(const TokenClaims& claims, ArenaId arena_id);

/// Returns a new random key for TokenAuthority, as 64 hexadecimal digits.
[[nodiscard]] std::string generate_token_key();

/// Signs and verifies JSON Web Tokens with HS256. Thread-safe. Errors never quote a token or key.
class TokenAuthority {
 public:
  /// `key` needs at least 32 bytes. `audience` is the cluster id.
  static Result<TokenAuthority> create(std::string key, std::string audience);

  /// Fails with kInvalidArgument if `claims` breaks a rule of TokenClaims.
  [[nodiscard]] Result<std::string> sign_token(const TokenClaims& claims) const;
  /// Fails with kTokenExpired, or with kUnauthenticated for any other defect.
  [[nodiscard]] Result<TokenClaims> verify_token(std::string_view token,
                                                 std::chrono::sys_seconds wall_time) const;

 private:
  TokenAuthority(std::string key, std::string audience);

  std::string key_;
  std::string audience_;
};

}  // namespace tickarena
