#include "cluster/auth/token.hpp"

#include <fmt/format.h>
#include <openssl/rand.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cmath>
#include <functional>
#include <limits>
#include <memory>
#include <mutex>
#include <nlohmann/json.hpp>
#include <utility>

#include "base/assert.hpp"
#include "base/hash.hpp"
#include "base/text.hpp"
#include "cluster/auth/token_keys.hpp"
#include "net/base64.hpp"
#include "net/http_message.hpp"

namespace tickarena {
namespace {

/// The end of the year 2199, which a nanosecond clock can still represent.
constexpr long kExpiryMax = 7'258'118'399;

using Json = nlohmann::json;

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

/// Reads claims by type, and remembers one that has another type. A null claim is absent.
class ClaimReader {
 public:
  explicit ClaimReader(const Json& payload) : payload_(payload) {}

  std::string read_string(const char* name) {
    return find_claim<std::string>(name, &Json::is_string, "a string").value_or("");
  }

  std::optional<uint64_t> read_integer(const char* name) {
    return find_claim<uint64_t>(name, &Json::is_number_unsigned, "an unsigned integer");
  }

  std::vector<uint64_t> read_integers(const char* name) {
    const Json list = find_claim<Json>(name, &Json::is_array, "a list").value_or(Json::array());
    if (!std::all_of(list.begin(), list.end(), std::mem_fn(&Json::is_number_unsigned))) {
      status_ = make_error(ErrorCode::kInvalidArgument, "{} is not a list of integers", name);
      return {};
    }
    return list.get<std::vector<uint64_t>>();
  }

  /// Reads a NumericDate, which may have a fraction, and rounds it down.
  std::chrono::sys_seconds read_time(const char* name) {
    const double unix_s = find_claim<double>(name, &Json::is_number, "a number").value_or(0);
    return std::chrono::sys_seconds(
        std::chrono::seconds(static_cast<int64_t>(std::clamp(unix_s, 0.0, 1e18))));
  }

  [[nodiscard]] const Result<void>& get_status() const { return status_; }

 private:
  template <typename Value>
  std::optional<Value> find_claim(const char* name, bool (Json::*has_type)() const noexcept,
                                  const char* type_name) {
    const auto claim = payload_.find(name);
    if (claim == payload_.end() || claim->is_null()) {
      return std::nullopt;
    }
    if (!std::invoke(has_type, *claim)) {
      status_ = make_error(ErrorCode::kInvalidArgument, "{} is not {}", name, type_name);
      return std::nullopt;
    }
    return claim->template get<Value>();
  }

  const Json& payload_;
  Result<void> status_;
};

/// Returns an empty object unless `part` encodes an object.
Json decode_part(std::string_view part) {
  Json object = Json::parse(decode_base64_url(std::string(part)).value_or(""), nullptr,
                            /*allow_exceptions=*/false);
  return object.is_object() ? std::move(object) : Json::object();
}

std::string encode_part(const Json& object) {
  return encode_base64_url(object.dump(-1, ' ', false, Json::error_handler_t::replace));
}

/// Reveals nothing of a secret.
uint64_t hash_key(const TokenKey& key) {
  return hash_bytes(key.public_key == nullptr ? compute_signature(key, "fingerprint") : key.text);
}

std::set<uint64_t> hash_keys(const std::vector<TokenKey>& keys) {
  std::set<uint64_t> key_hashes;
  for (const TokenKey& key : keys) {
    key_hashes.insert(hash_key(key));
  }
  return key_hashes;
}

struct SignedPayload {
  Json payload;
  const TokenKey* key;
};

/// Checks the compact serialization of RFC 7515: its signature, then its header.
Result<SignedPayload> decode_token(std::string_view token, const std::vector<TokenKey>& keys) {
  const auto signature_error =
      make_error(ErrorCode::kUnauthenticated,
                 "the token is malformed or was not signed with this cluster's key");
  if (token.size() > kTokenBytesMax || std::ranges::count(token, '.') != 2) {
    return signature_error;
  }
  const std::string_view input = token.substr(0, token.rfind('.'));
  const Bytes signature =
      decode_base64_url(std::string(token.substr(input.size() + 1))).value_or("");
  const Json header = decode_part(input.substr(0, input.find('.')));
  ClaimReader reader(header);
  const std::string algorithm = reader.read_string("alg");
  const auto key = std::ranges::find_if(keys, [&](const TokenKey& candidate) {
    return candidate.algorithm == algorithm && verify_signature(candidate, input, signature);
  });
  if (key == keys.end()) {
    return signature_error;
  }
  // Another type, such as logout+jwt, marks a token that was signed for another purpose.
  const std::string type = reader.read_string("typ");
  if (!reader.get_status()) {
    return make_error(ErrorCode::kUnauthenticated, "the token's typ is not a string");
  }
  if (std::ranges::none_of(
          std::array{"", "jwt", "at+jwt", "application/jwt", "application/at+jwt"},
          [&](const char* expected) { return equals_ignoring_case(type, expected); })) {
    return make_error(ErrorCode::kUnauthenticated, "the token has typ={:.40}, not JWT or at+jwt",
                      type);
  }
  if (header.contains("crit")) {
    return make_error(ErrorCode::kUnauthenticated, "the token needs the extensions in crit");
  }
  return SignedPayload{decode_part(input.substr(input.find('.') + 1)), &*key};
}

bool has_audience(const Json& payload, const std::string& audience) {
  const auto claim = payload.find("aud");
  // A string iterates as a list of itself.
  return claim != payload.end() && !claim->is_object() &&
         std::find(claim->begin(), claim->end(), Json(audience)) != claim->end();
}

Result<TokenClaims> read_claims(const SignedPayload& decoded, std::string_view token,
                                std::chrono::sys_seconds wall_time) {
  ClaimReader reader(decoded.payload);
  const Result<Role> role = parse_role(reader.read_string("role"));
  TICKARENA_RETURN_IF_ERROR(role);
  TokenClaims claims{.role = *role,
                     .subject = reader.read_string("sub"),
                     .expires_at = reader.read_time("exp"),
                     .issued_at = reader.read_time("iat"),
                     .name = reader.read_string("name"),
                     .key_hash = hash_key(*decoded.key)};
  if (const std::optional<uint64_t> arena = reader.read_integer("arena")) {
    claims.arena_id = ArenaId{*arena};
  }
  if (std::max(claims.issued_at, reader.read_time("nbf")) > wall_time + kClockSkewMax) {
    return make_error(ErrorCode::kInvalidArgument, "iat={} or nbf is in the future",
                      claims.issued_at.time_since_epoch().count());
  }
  if (decoded.key->algorithm == kSecretKeyAlgorithm) {
    claims.grantor = reader.read_string("grantor");
    claims.link_id = reader.read_integer("link").value_or(0);
    // Tokens without a nonce expire with their link, except those that `up` of 0.2.0 printed.
    const bool has_link_expiry = claims.link_id != 0 && claims.grantor != "demo";
    claims.link_nonce =
        reader.read_integer("link_nonce")
            .value_or(has_link_expiry ? claims.expires_at.time_since_epoch().count() : 0);
    claims.delegator_hashes = reader.read_integers("delegators");
    claims.issuer_key_hash = reader.read_integer("issuer_key").value_or(0);
    claims.origin_key_hash = reader.read_integer("origin_key").value_or(claims.key_hash);
    claims.creator_token = {reader.read_integer("creator_key").value_or(0),
                            reader.read_time("creator_exp"), reader.read_time("creator_used_at")};
  } else if (claims.role == Role::kAdmin || claims.subject.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a sign-in service's token needs a subject and cannot have role=admin");
  } else {
    claims.issuer_key_hash = claims.key_hash;
  }
  TICKARENA_RETURN_IF_ERROR(reader.get_status());
  if (claims.subject.empty() && claims.grantor.empty()) {
    // A link that no leader stores gets a name by which an admin can revoke it and its identities.
    claims.grantor = fmt::format("link-{:016x}", hash_bytes(token.substr(0, token.rfind('.'))));
  }
  TICKARENA_RETURN_IF_ERROR(validate_claims(claims));
  return claims;
}

/// Omits an empty or zero `value`.
template <typename Value>
void add_claim(Json& payload, const char* name, const Value& value) {
  if (value != Value{}) {
    payload[name] = value;
  }
}

}  // namespace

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
  std::string secret_keys;
  std::string public_keys;
  std::shared_ptr<const std::vector<TokenKey>> keys;
  std::shared_ptr<const TokenKey> signing_key;
  KeyReloads reloads;
  std::shared_ptr<const RevocationSet> revocations = std::make_shared<RevocationSet>();
  std::atomic<bool> awaits_revocations = false;
  std::atomic<bool> has_suspect_keys = false;
  /// False if every secret key is deleted and unconfirmed.
  std::atomic<bool> has_valid_key = true;
  std::atomic<uint64_t> key_load_count = 0;
  std::map<uint64_t, std::chrono::sys_seconds> used_issuer_keys;

  /// `mutex` must be locked.
  void publish_revocations(RevocationSet new_revocations) {
    std::erase_if(reloads.confirmed_keys, [&](uint64_t key_hash) {
      return revocations->is_key_deleted(key_hash) && !new_revocations.is_key_deleted(key_hash);
    });
    std::set<uint64_t> key_hashes = hash_keys(*keys);
    std::erase_if(key_hashes, [&](uint64_t key_hash) {
      return new_revocations.is_key_deleted(key_hash) && !reloads.confirmed_keys.contains(key_hash);
    });
    const auto valid_key = std::ranges::find_if(*keys, [&](const TokenKey& key) {
      return key.public_key == nullptr && key_hashes.contains(hash_key(key));
    });
    has_valid_key = valid_key != keys->end();
    signing_key = {keys, has_valid_key ? &*valid_key : &keys->front()};
    new_revocations.restrict_keys(std::move(key_hashes));
    revocations = std::make_shared<RevocationSet>(std::move(new_revocations));
  }

  [[nodiscard]] bool needs_confirmation() const {
    return !has_valid_key || (has_suspect_keys && key_load_count == 1);
  }

  /// Call before `new_keys` replaces `keys`. `mutex` must be locked.
  void record_reload(const std::vector<TokenKey>& new_keys) {
    const std::set<uint64_t> previous_hashes = hash_keys(*keys);
    const std::set<uint64_t> previously_confirmed = std::exchange(reloads.confirmed_keys, {});
    for (const TokenKey& key : new_keys) {
      const uint64_t key_hash = hash_key(key);
      const bool is_deleted = revocations->is_key_deleted(key_hash);
      if (is_deleted && !previous_hashes.contains(key_hash)) {
        reloads.removed_keys.insert(key_hash);
        reloads.confirmed_keys.insert(key_hash);
      } else if (is_deleted && (needs_confirmation() || key.public_key != nullptr ||
                                previously_confirmed.contains(key_hash))) {
        reloads.confirmed_keys.insert(key_hash);
      }
    }
    std::ranges::set_difference(previous_hashes, hash_keys(new_keys),
                                std::inserter(reloads.removed_keys, reloads.removed_keys.end()));
  }

  std::shared_ptr<const TokenKey> get_signing_key() {
    const std::scoped_lock lock(mutex);
    return signing_key;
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
  if (state_->keys != nullptr) {
    state_->record_reload(*keys);
  }
  state_->keys = std::make_shared<std::vector<TokenKey>>(std::move(*keys));
  state_->secret_keys = secret_keys;
  state_->public_keys = public_keys;
  ++state_->key_load_count;
  state_->publish_revocations(*state_->revocations);
  return {};
}

std::string TokenAuthority::get_secret_keys() const {
  const std::scoped_lock lock(state_->mutex);
  return state_->secret_keys;
}

std::string TokenAuthority::get_public_keys() const {
  const std::scoped_lock lock(state_->mutex);
  return state_->public_keys;
}

std::vector<uint64_t> TokenAuthority::get_key_fingerprints() const {
  std::vector<uint64_t> fingerprints;
  for (const auto keys = state_->get_keys(); const TokenKey& key : *keys) {
    if (key.public_key == nullptr) {
      fingerprints.push_back(hash_key(key));
    }
  }
  return fingerprints;
}

void TokenAuthority::set_keys_suspect(bool are_suspect) {
  state_->has_suspect_keys = are_suspect;
}

KeyReloads TokenAuthority::get_key_reloads() const {
  const std::scoped_lock lock(state_->mutex);
  return state_->reloads;
}

Result<void> TokenAuthority::check_keys() const {
  if (state_->needs_confirmation()) {
    return make_error(
        ErrorCode::kUnavailable,
        "client.token_key_file shares no key with most gateways and routers, or has one that they "
        "deleted; install their file and reload, or reload to confirm this one");
  }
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

std::vector<uint64_t> TokenAuthority::list_issuer_keys() const {
  const auto keys = state_->get_keys();
  std::vector<uint64_t> key_hashes;
  for (const TokenKey& key : *keys) {
    if (key.algorithm != kSecretKeyAlgorithm) {
      key_hashes.push_back(hash_key(key));
    }
  }
  return key_hashes;
}

std::map<uint64_t, std::chrono::sys_seconds> TokenAuthority::get_used_issuer_keys() const {
  const std::scoped_lock lock(state_->mutex);
  return state_->used_issuer_keys;
}

Result<std::string> TokenAuthority::sign_token(const TokenClaims& claims) const {
  TICKARENA_RETURN_IF_ERROR(validate_claims(claims));
  Json payload = {{"aud", audience_}, {"role", get_role_name(claims.role)}};
  add_claim(payload, "exp", claims.expires_at.time_since_epoch().count());
  add_claim(payload, "iat", claims.issued_at.time_since_epoch().count());
  add_claim(payload, "sub", claims.subject);
  add_claim(payload, "grantor", claims.grantor);
  add_claim(payload, "name", claims.name);
  add_claim(payload, "link", claims.link_id);
  add_claim(payload, "link_nonce", claims.link_nonce);
  add_claim(payload, "delegators", claims.delegator_hashes);
  add_claim(payload, "issuer_key", claims.issuer_key_hash);
  add_claim(payload, "arena", claims.arena_id.value_or(ArenaId{}).value);
  const auto key = state_->get_signing_key();
  const uint64_t key_hash = hash_key(*key);
  if (claims.creator_token.key_hash != 0 && (claims.creator_token.key_hash != key_hash ||
                                             claims.creator_token.expires_at > claims.expires_at)) {
    add_claim(payload, "creator_key", claims.creator_token.key_hash);
    add_claim(payload, "creator_exp", claims.creator_token.expires_at.time_since_epoch().count());
    add_claim(payload, "creator_used_at", claims.creator_token.used_at.time_since_epoch().count());
  }
  if (claims.origin_key_hash != key_hash) {
    add_claim(payload, "origin_key", claims.origin_key_hash);
  }
  const std::string input =
      encode_part({{"alg", kSecretKeyAlgorithm}, {"typ", "JWT"}}) + '.' + encode_part(payload);
  return input + '.' + encode_base64_url(compute_signature(*key, input));
}

Result<TokenClaims> TokenAuthority::verify_token(std::string_view token,
                                                 std::chrono::sys_seconds wall_time) const {
  if (state_->awaits_revocations) {
    return make_error(ErrorCode::kUnavailable,
                      "the node has no cluster map yet, so it cannot check for revoked tokens");
  }
  TICKARENA_RETURN_IF_ERROR(check_keys());
  const auto keys = state_->get_keys();
  const Result<SignedPayload> decoded = decode_token(token, *keys);
  TICKARENA_RETURN_IF_ERROR(decoded);
  if (!has_audience(decoded->payload, audience_)) {
    return make_error(ErrorCode::kUnauthenticated, "the token's audience is not this cluster");
  }
  Result<TokenClaims> claims = read_claims(*decoded, token, wall_time);
  if (!claims) {
    return make_error(ErrorCode::kUnauthenticated, "the token is invalid: {}",
                      claims.error().message);
  }
  if (claims->expires_at <= wall_time) {
    return make_error(ErrorCode::kTokenExpired, "the token expired at exp={}",
                      claims->expires_at.time_since_epoch().count());
  }
  if (claims->issuer_key_hash != 0) {
    const std::scoped_lock lock(state_->mutex);
    state_->used_issuer_keys.try_emplace(claims->issuer_key_hash, wall_time);
  }
  TICKARENA_RETURN_IF_ERROR(get_revocations()->check_credential(make_credential(*claims)));
  return claims;
}

}  // namespace tickarena
