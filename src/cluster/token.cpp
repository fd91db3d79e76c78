#include "cluster/token.hpp"

#include <fmt/format.h>
#include <jwt.h>
#include <openssl/err.h>
#include <openssl/rand.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cerrno>
#include <cstdlib>
#include <limits>
#include <memory>
#include <mutex>

#include "base/assert.hpp"
#include "base/hash.hpp"
#include "base/text.hpp"
#include "cluster/token_keys.hpp"

namespace tickarena {
namespace {

/// Tolerates the clock of a sign-in service being ahead.
constexpr std::chrono::seconds kClockSkewMax{60};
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
  if (claims.name.size() > kDisplayNameBytesMax || has_control_character(claims.name)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "name must have at most {} bytes and no control characters",
                      kDisplayNameBytesMax);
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

std::chrono::sys_seconds get_time_claim(jwt_t* jwt, const char* name) {
  return std::chrono::sys_seconds(std::chrono::seconds(find_integer_claim(jwt, name).value_or(0)));
}

/// Returns null unless `key` signed `token` with the key's own algorithm.
JwtPointer decode_token(const std::string& token, const TokenKey& key) {
  jwt_t* jwt = nullptr;
  const int status =
      jwt_decode(&jwt, token.c_str(), get_key_bytes(key.text), static_cast<int>(key.text.size()));
  // A stale entry in this thread's error queue would be blamed on the next TLS connection.
  ERR_clear_error();
  JwtPointer owner(jwt, jwt_free);
  if (status != 0 || jwt_get_alg(jwt) != key.algorithm) {
    owner.reset();
  }
  return owner;
}

Result<TokenClaims> read_claims(jwt_t* jwt, std::string_view token,
                                std::chrono::sys_seconds wall_time) {
  const Result<Role> role = parse_role(get_string_claim(jwt, "role"));
  TICKARENA_RETURN_IF_ERROR(role);
  TokenClaims claims{.role = *role,
                     .subject = std::string(get_string_claim(jwt, "sub")),
                     .expires_at = get_time_claim(jwt, "exp"),
                     .issued_at = get_time_claim(jwt, "iat"),
                     .name = std::string(get_string_claim(jwt, "name"))};
  if (const std::optional<long> arena = find_integer_claim(jwt, "arena")) {
    claims.arena_id = ArenaId{static_cast<uint64_t>(*arena)};
  }
  if (std::max(claims.issued_at, get_time_claim(jwt, "nbf")) > wall_time + kClockSkewMax) {
    return make_error(ErrorCode::kInvalidArgument, "iat or nbf is in the future");
  }
  if (jwt_get_alg(jwt) == JWT_ALG_HS256) {
    claims.grantor = get_string_claim(jwt, "grantor");
    claims.link_id = find_integer_claim(jwt, "link").value_or(0);
  } else if (claims.role == Role::kAdmin || claims.subject.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a sign-in service's token needs a subject and cannot have role=admin");
  }
  if (claims.subject.empty() && claims.grantor.empty()) {
    // A link that no leader stores gets a name by which an admin can revoke it and its identities.
    claims.grantor = fmt::format("link-{:016x}", hash_bytes(token.substr(0, token.rfind('.'))));
  }
  TICKARENA_RETURN_IF_ERROR(validate_claims(claims));
  return claims;
}

bool add_string_claim(jwt_t* jwt, const char* name, const std::string& value) {
  return value.empty() || jwt_add_grant(jwt, name, value.c_str()) == 0;
}

bool add_integer_claim(jwt_t* jwt, const char* name, uint64_t value) {
  return value == 0 || jwt_add_grant_int(jwt, name, static_cast<long>(value)) == 0;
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
  std::array<unsigned char, kSecretKeyBytesMin> key{};
  const int status = RAND_priv_bytes(key.data(), key.size());
  TICKARENA_ASSERT_EQ(status, 1);
  return fmt::format("{:02x}", fmt::join(key, ""));
}

struct TokenAuthority::State {
  std::mutex mutex;
  std::shared_ptr<const std::vector<TokenKey>> keys;
  std::shared_ptr<const RevocationSet> revocations = std::make_shared<RevocationSet>();
  std::atomic<bool> awaits_revocations = false;

  /// `mutex` must be locked.
  void publish_revocations(RevocationSet new_revocations) {
    std::set<uint64_t> key_hashes;
    for (const TokenKey& key : *keys) {
      key_hashes.insert(hash_bytes(key.text));
    }
    new_revocations.restrict_keys(std::move(key_hashes));
    revocations = std::make_shared<RevocationSet>(std::move(new_revocations));
  }

  std::shared_ptr<const std::vector<TokenKey>> get_keys() {
    const std::scoped_lock lock(mutex);
    return keys;
  }
};

TokenAuthority::TokenAuthority(std::string audience)
    : state_(std::make_shared<State>()), audience_(std::move(audience)) {}

Result<TokenAuthority> TokenAuthority::create(std::string_view secret_keys, std::string audience,
                                              std::string_view public_keys) {
  if (audience.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "the token audience is empty");
  }
  TokenAuthority authority(std::move(audience));
  TICKARENA_RETURN_IF_ERROR(authority.set_keys(secret_keys, public_keys));
  return authority;
}

Result<void> TokenAuthority::set_keys(std::string_view secret_keys, std::string_view public_keys) {
  Result<std::vector<TokenKey>> keys = parse_token_keys(secret_keys, public_keys);
  TICKARENA_RETURN_IF_ERROR(keys);
  const std::scoped_lock lock(state_->mutex);
  state_->keys = std::make_shared<std::vector<TokenKey>>(std::move(*keys));
  state_->publish_revocations(*state_->revocations);
  return {};
}

void TokenAuthority::require_revocations() {
  state_->awaits_revocations = true;
}

void TokenAuthority::set_revocations(RevocationSet revocations) {
  const std::scoped_lock lock(state_->mutex);
  state_->publish_revocations(std::move(revocations));
  state_->awaits_revocations = false;
}

std::shared_ptr<const RevocationSet> TokenAuthority::get_revocations() const {
  const std::scoped_lock lock(state_->mutex);
  return state_->revocations;
}

Result<std::string> TokenAuthority::sign_token(const TokenClaims& claims) const {
  TICKARENA_RETURN_IF_ERROR(validate_claims(claims));
  const auto keys = state_->get_keys();
  const TokenKey& key = keys->front();
  jwt_t* jwt = nullptr;
  const int status = jwt_new(&jwt);
  TICKARENA_ASSERT_EQ(status, 0);
  const JwtPointer owner(jwt, jwt_free);
  const bool has_claims =
      jwt_set_alg(jwt, key.algorithm, get_key_bytes(key.text), static_cast<int>(key.text.size())) ==
          0 &&
      add_string_claim(jwt, "aud", audience_) &&
      add_string_claim(jwt, "role", std::string(get_role_name(claims.role))) &&
      add_integer_claim(jwt, "exp", claims.expires_at.time_since_epoch().count()) &&
      add_integer_claim(jwt, "iat", claims.issued_at.time_since_epoch().count()) &&
      add_string_claim(jwt, "sub", claims.subject) &&
      add_string_claim(jwt, "grantor", claims.grantor) &&
      add_string_claim(jwt, "name", claims.name) &&
      add_integer_claim(jwt, "link", claims.link_id) &&
      add_integer_claim(jwt, "arena", claims.arena_id.value_or(ArenaId{}).value);
  const JwtString token(has_claims ? jwt_encode_str(jwt) : nullptr, std::free);
  if (token == nullptr) {
    return make_error(ErrorCode::kInvalidArgument, "cannot encode a token for audience={}",
                      audience_);
  }
  return token.get();
}

Result<TokenClaims> TokenAuthority::verify_token(std::string_view token,
                                                 std::chrono::sys_seconds wall_time) const {
  if (state_->awaits_revocations) {
    return make_error(ErrorCode::kUnavailable,
                      "the node has no cluster map yet, so it cannot check for revoked tokens");
  }
  JwtPointer owner(nullptr, jwt_free);
  uint64_t key_hash = 0;
  if (token.size() <= kTokenBytesMax && token.find('\0') == token.npos) {
    const auto keys = state_->get_keys();
    for (auto key = keys->begin(); key != keys->end() && owner == nullptr; ++key) {
      owner = decode_token(std::string(token), *key);
      key_hash = hash_bytes(key->text);
    }
  }
  jwt_t* jwt = owner.get();
  if (jwt == nullptr) {
    return make_error(ErrorCode::kUnauthenticated,
                      "the token is malformed or was not signed with this cluster's key");
  }
  if (get_string_claim(jwt, "aud") != audience_) {
    return make_error(ErrorCode::kUnauthenticated, "the token's audience is not this cluster");
  }
  Result<TokenClaims> claims = read_claims(jwt, token, wall_time);
  if (!claims) {
    return make_error(ErrorCode::kUnauthenticated, "the token is invalid: {}",
                      claims.error().message);
  }
  claims->key_hash = key_hash;
  if (claims->expires_at <= wall_time) {
    return make_error(ErrorCode::kTokenExpired, "the token expired at exp={}",
                      claims->expires_at.time_since_epoch().count());
  }
  TICKARENA_RETURN_IF_ERROR(get_revocations()->check_credential(make_credential(*claims)));
  return claims;
}

}  // namespace tickarena
