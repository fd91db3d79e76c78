#include "auth/token.hpp"

#include <fmt/format.h>
#include <jwt.h>
#include <openssl/rand.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstdlib>
#include <limits>
#include <memory>

#include "base/assert.hpp"

namespace tickarena {
namespace {

constexpr size_t kKeyBytesMin = 32;
constexpr jwt_alg_t kAlgorithm = JWT_ALG_HS256;
/// The end of the year 2199, which a nanosecond clock can still represent.
constexpr long kExpiryMax = 7'258'118'399;
constexpr std::array<std::string_view, 4> kRoleNames = {"spectator", "student", "teacher", "admin"};

using JwtPointer = std::unique_ptr<jwt_t, decltype(&jwt_free)>;
using JwtString = std::unique_ptr<char, void (*)(void*)>;

const unsigned char* get_key_bytes(const std::string& key) {
  return reinterpret_cast<const unsigned char*>(key.data());
}

Result<void> validate_claims(const TokenClaims& claims) {
  const auto is_printable = [](char character) { return character >= ' ' && character <= '~'; };
  if (claims.subject.size() > kSubjectBytesMax ||
      !std::ranges::all_of(claims.subject, is_printable)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "subject must be at most {} printable ASCII characters", kSubjectBytesMax);
  }
  if (claims.role == Role::kAdmin && claims.arena_id) {
    return make_error(ErrorCode::kInvalidArgument, "role=admin does not take an arena");
  }
  if (!claims.arena_id && claims.role < Role::kTeacher) {
    return make_error(ErrorCode::kInvalidArgument, "role={} needs an arena",
                      get_role_name(claims.role));
  }
  if (!claims.arena_id && claims.subject.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "a token without an arena needs a subject");
  }
  if (claims.arena_id &&
      (claims.arena_id->value == 0 || claims.arena_id->value > std::numeric_limits<long>::max())) {
    return make_error(ErrorCode::kInvalidArgument, "arena={} is out of range", *claims.arena_id);
  }
  if (const long expiry = claims.expires_at.time_since_epoch().count();
      expiry <= 0 || expiry > kExpiryMax) {
    return make_error(ErrorCode::kInvalidArgument, "exp={} is outside 1 to {}", expiry, kExpiryMax);
  }
  return {};
}

std::string_view get_string_claim(jwt_t* jwt, const char* name) {
  const char* value = jwt_get_grant(jwt, name);
  return value != nullptr ? value : "";
}

/// A claim of another type reads as 0, which no claim allows.
std::optional<long> find_integer_claim(jwt_t* jwt, const char* name) {
  errno = 0;
  const long value = jwt_get_grant_int(jwt, name);
  return errno == ENOENT ? std::nullopt : std::optional(value);
}

Result<TokenClaims> read_claims(jwt_t* jwt) {
  const Result<Role> role = parse_role(get_string_claim(jwt, "role"));
  TICKARENA_RETURN_IF_ERROR(role);
  TokenClaims claims{.role = *role,
                     .subject = std::string(get_string_claim(jwt, "sub")),
                     .expires_at = std::chrono::sys_seconds(
                         std::chrono::seconds(find_integer_claim(jwt, "exp").value_or(0)))};
  if (const std::optional<long> arena = find_integer_claim(jwt, "arena")) {
    claims.arena_id = ArenaId{static_cast<uint64_t>(*arena)};
  }
  TICKARENA_RETURN_IF_ERROR(validate_claims(claims));
  return claims;
}

}  // namespace

std::string_view get_role_name(Role role) {
  return kRoleNames.at(static_cast<size_t>(role) - 1);
}

Result<Role> parse_role(std::string_view name) {
  const auto* entry = std::ranges::find(kRoleNames, name);
  if (entry == kRoleNames.end()) {
    return make_error(ErrorCode::kInvalidArgument, "role={:.40} is not one of {}", name,
                      fmt::join(kRoleNames, ", "));
  }
  return static_cast<Role>(entry - kRoleNames.begin() + 1);
}

Result<void> check_arena_access(const TokenClaims& claims, ArenaId arena_id) {
  if (claims.role != Role::kAdmin && claims.arena_id != arena_id) {
    return make_error(ErrorCode::kPermissionDenied, "the token does not open arena_id={}",
                      arena_id);
  }
  return {};
}

std::string generate_token_key() {
  std::array<unsigned char, kKeyBytesMin> key{};
  const int status = RAND_priv_bytes(key.data(), key.size());
  TICKARENA_ASSERT_EQ(status, 1);
  return fmt::format("{:02x}", fmt::join(key, ""));
}

TokenAuthority::TokenAuthority(std::string key, std::string audience)
    : key_(std::move(key)), audience_(std::move(audience)) {}

Result<TokenAuthority> TokenAuthority::create(std::string key, std::string audience) {
  if (key.size() < kKeyBytesMin) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the token key has size={}; the minimum is {} bytes", key.size(),
                      kKeyBytesMin);
  }
  if (audience.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "the token audience is empty");
  }
  return TokenAuthority(std::move(key), std::move(audience));
}

Result<std::string> TokenAuthority::sign_token(const TokenClaims& claims) const {
  TICKARENA_RETURN_IF_ERROR(validate_claims(claims));
  jwt_t* jwt = nullptr;
  const int status = jwt_new(&jwt);
  TICKARENA_ASSERT_EQ(status, 0);
  const JwtPointer owner(jwt, jwt_free);
  const bool has_claims =
      jwt_set_alg(jwt, kAlgorithm, get_key_bytes(key_), static_cast<int>(key_.size())) == 0 &&
      jwt_add_grant(jwt, "aud", audience_.c_str()) == 0 &&
      jwt_add_grant(jwt, "role", std::string(get_role_name(claims.role)).c_str()) == 0 &&
      jwt_add_grant_int(jwt, "exp", claims.expires_at.time_since_epoch().count()) == 0 &&
      (claims.subject.empty() || jwt_add_grant(jwt, "sub", claims.subject.c_str()) == 0) &&
      (!claims.arena_id ||
       jwt_add_grant_int(jwt, "arena", static_cast<long>(claims.arena_id->value)) == 0);
  const JwtString token(has_claims ? jwt_encode_str(jwt) : nullptr, std::free);
  if (token == nullptr) {
    return make_error(ErrorCode::kInvalidArgument, "cannot encode a token for audience={}",
                      audience_);
  }
  return token.get();
}

Result<TokenClaims> TokenAuthority::verify_token(std::string_view token,
                                                 std::chrono::sys_seconds wall_time) const {
  jwt_t* jwt = nullptr;
  const bool is_decoded = token.size() <= kTokenBytesMax && token.find('\0') == token.npos &&
                          jwt_decode(&jwt, std::string(token).c_str(), get_key_bytes(key_),
                                     static_cast<int>(key_.size())) == 0;
  const JwtPointer owner(jwt, jwt_free);
  if (!is_decoded || jwt_get_alg(jwt) != kAlgorithm) {
    return make_error(ErrorCode::kUnauthenticated,
                      "the token is malformed or was not signed with this cluster's key");
  }
  if (get_string_claim(jwt, "aud") != audience_) {
    return make_error(ErrorCode::kUnauthenticated, "the token's audience is not this cluster");
  }
  Result<TokenClaims> claims = read_claims(jwt);
  if (!claims) {
    return make_error(ErrorCode::kUnauthenticated, "the token is invalid: {}",
                      claims.error().message);
  }
  if (claims->expires_at <= wall_time) {
    return make_error(ErrorCode::kTokenExpired, "the token expired at exp={}",
                      claims->expires_at.time_since_epoch().count());
  }
  return claims;
}

}  // namespace tickarena
