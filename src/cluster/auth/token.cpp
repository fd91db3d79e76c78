#include "cluster/auth/token.hpp"

#include <fmt/format.h>
#include <openssl/rand.h>

#include <algorithm>
#include <array>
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
constexpr std::string_view kLinkGrantorPrefix = "link-";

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

/// Recognizes the tokens that releases before 0.3.0 signed, and the identities that 0.3.0 gave for
/// them. `claims` are those of `payload`, which `token` encodes.
UnknownOrigin detect_unknown_origin(const TokenClaims& claims, const Json& payload,
                                    std::string_view token) {
  // The encoding of `{"arena":`. Every release sorts the claims and writes no whitespace, so a
  // payload that begins otherwise was signed by the operator's own program, or has no arena.
  constexpr std::string_view kPayloadPrefix = ".eyJhcmVuYSI6";
  const bool has_random_nonce =
      claims.link_nonce != 0 &&
      std::cmp_not_equal(claims.link_nonce, claims.expires_at.time_since_epoch().count());
  if (payload.contains("issuer_key") || has_random_nonce ||
      !token.substr(token.find('.')).starts_with(kPayloadPrefix)) {
    return UnknownOrigin::kNone;
  }
  if (claims.grantor.starts_with(kLinkGrantorPrefix)) {
    return UnknownOrigin::kCreatorsAndTime;
  }
  return claims.link_id == 0 ? UnknownOrigin::kIssuer : UnknownOrigin::kCreators;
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
                     .key_hash = compute_fingerprint(*decoded.key)};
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
                            reader.read_time("creator_exp")};
    claims.unknown_origin = static_cast<UnknownOrigin>(
        std::min(reader.read_integer("unknown_origin").value_or(0),
                 static_cast<uint64_t>(UnknownOrigin::kCreatorsAndTime)));
  } else if (claims.role == Role::kAdmin || claims.subject.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a sign-in service's token needs a subject and cannot have role=admin");
  } else {
    claims.issuer_key_hash = claims.key_hash;
  }
  TICKARENA_RETURN_IF_ERROR(reader.get_status());
  if (claims.subject.empty() && claims.grantor.empty()) {
    // A link that no leader stores gets a name by which an admin can revoke it and its identities.
    claims.grantor =
        fmt::format("{}{:016x}", kLinkGrantorPrefix, hash_bytes(token.substr(0, token.rfind('.'))));
  }
  if (claims.issuer_key_hash == 0 && claims.unknown_origin == UnknownOrigin::kNone) {
    claims.unknown_origin = detect_unknown_origin(claims, decoded.payload, token);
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
  /// Null if no secret key is enabled.
  std::shared_ptr<const TokenKey> signing_key;
  std::shared_ptr<const RevocationSet> revocations = std::make_shared<RevocationSet>();

  /// `mutex` must be locked.
  void publish_revocations(RevocationSet new_revocations) {
    std::set<uint64_t> fingerprints;
    std::ranges::transform(*keys, std::inserter(fingerprints, fingerprints.end()),
                           compute_fingerprint);
    KeyPolicy& policy = new_revocations.get_keys();
    policy.set_loaded_keys(std::move(fingerprints));
    const auto enabled_key = std::ranges::find_if(*keys, [&](const TokenKey& key) {
      return key.public_key == nullptr && policy.check_key(compute_fingerprint(key));
    });
    signing_key = {keys, enabled_key == keys->end() ? nullptr : &*enabled_key};
    revocations = std::make_shared<RevocationSet>(std::move(new_revocations));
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

TokenAuthority::TokenAuthority(std::string audience, std::string instance_id)
    : state_(std::make_shared<State>()),
      audience_(std::move(audience)),
      instance_id_(std::move(instance_id)) {}

Result<TokenAuthority> TokenAuthority::create(std::string_view secret_keys, std::string audience,
                                              std::string_view public_keys,
                                              std::string instance_id) {
  if (audience.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "the token audience is empty");
  }
  TokenAuthority authority(std::move(audience), std::move(instance_id));
  TICKARENA_RETURN_IF_ERROR(authority.set_keys(secret_keys, public_keys));
  return authority;
}

Result<void> TokenAuthority::set_keys(std::string_view secret_keys, std::string_view public_keys) {
  Result<std::vector<TokenKey>> keys = parse_token_keys(secret_keys, public_keys);
  TICKARENA_RETURN_IF_ERROR(keys);
  const std::scoped_lock lock(state_->mutex);
  state_->keys = std::make_shared<std::vector<TokenKey>>(std::move(*keys));
  state_->secret_keys = secret_keys;
  state_->public_keys = public_keys;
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

std::vector<uint64_t> TokenAuthority::list_fingerprints(pb::KeyKind kind) const {
  std::vector<uint64_t> fingerprints;
  for (const auto keys = state_->get_keys(); const TokenKey& key : *keys) {
    if ((key.public_key == nullptr) == (kind == pb::KEY_KIND_TOKEN)) {
      fingerprints.push_back(compute_fingerprint(key));
    }
  }
  return fingerprints;
}

void TokenAuthority::require_revocations(std::string_view cause) {
  const std::scoped_lock lock(state_->mutex);
  RevocationSet revocations = *state_->revocations;
  revocations.mark_outdated(
      {ErrorCode::kUnavailable, fmt::format("{}, so it cannot check for revoked tokens", cause)});
  state_->publish_revocations(std::move(revocations));
}

void TokenAuthority::set_revocations(RevocationSet revocations) {
  const std::scoped_lock lock(state_->mutex);
  state_->publish_revocations(std::move(revocations));
}

std::shared_ptr<const RevocationSet> TokenAuthority::get_revocations() const {
  const std::scoped_lock lock(state_->mutex);
  return state_->revocations;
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
  add_claim(payload, "unknown_origin", static_cast<uint64_t>(claims.unknown_origin));
  if (claims.instance_id) {
    payload["cluster_instance"] = *claims.instance_id;
  }
  if (claims.arena_id) {
    payload["arena"] = claims.arena_id->value;
    // Also 0, which distinguishes the token from those of detect_unknown_origin().
    payload["issuer_key"] = claims.issuer_key_hash;
  }
  const auto key = state_->get_signing_key();
  if (key == nullptr) {
    return make_error(ErrorCode::kUnavailable, "the node has no enabled token key");
  }
  const uint64_t key_hash = compute_fingerprint(*key);
  if (claims.creator_token.key_hash != 0 && (claims.creator_token.key_hash != key_hash ||
                                             claims.creator_token.expires_at > claims.expires_at)) {
    add_claim(payload, "creator_key", claims.creator_token.key_hash);
    add_claim(payload, "creator_exp", claims.creator_token.expires_at.time_since_epoch().count());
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
  const std::shared_ptr<const RevocationSet> revocations = get_revocations();
  TICKARENA_RETURN_IF_ERROR(revocations->check_freshness());
  const auto keys = state_->get_keys();
  const Result<SignedPayload> decoded = decode_token(token, *keys);
  if (!decoded) {
    // Another node may have the token's key.
    TICKARENA_RETURN_IF_ERROR(revocations->get_keys().check_readiness());
    return tl::unexpected(decoded.error());
  }
  if (!has_audience(decoded->payload, audience_)) {
    return make_error(ErrorCode::kUnauthenticated, "the token's audience is not this cluster");
  }
  if (decoded->payload.value("cluster_instance", Json(instance_id_)) != instance_id_) {
    return make_error(ErrorCode::kUnauthenticated,
                      "the token is for a cluster with another cluster.instance_id; a copy or the "
                      "original of that cluster is running at this address");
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
  TICKARENA_RETURN_IF_ERROR(revocations->check_credential(make_credential(*claims)));
  return claims;
}

}  // namespace tickarena
