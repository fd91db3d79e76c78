#include "cluster/auth/key_policy.hpp"

#include <algorithm>

namespace tickarena {
namespace {

Result<void> check_state(uint64_t fingerprint, KeyState state) {
  if (state == KeyState::kEnabled) {
    return {};
  }
  if (state == KeyState::kUnregistered) {
    return make_error(ErrorCode::kUnavailable,
                      "the token needs key={}, which is not enabled yet; see `tickarena key list`",
                      format_fingerprint(fingerprint));
  }
  return make_error(ErrorCode::kUnauthenticated, "the token needs key={}, which was {}",
                    format_fingerprint(fingerprint), get_state_name(state));
}

}  // namespace

KeyPolicy::KeyPolicy(KeyRegistry registry, bool is_gateway, std::set<uint64_t> peer_keys)
    : is_gateway_(is_gateway), peer_keys_(std::move(peer_keys)) {
  for (const auto& [fingerprint, entry] : registry.get_entries()) {
    if (entry.kind() != pb::KEY_KIND_TOKEN) {
      last_sign_in_refusal_time_ = std::max(last_sign_in_refusal_time_, get_refusal_time(entry));
    }
  }
  registry_ = std::move(registry);
}

Result<void> KeyPolicy::check_key(uint64_t fingerprint) const {
  const bool is_loaded = loaded_keys_.contains(fingerprint);
  if (!registry_ && is_loaded) {
    return {};
  }
  const KeyState state = registry_ ? registry_->get_state(fingerprint) : KeyState::kUnregistered;
  if (!is_loaded && state == KeyState::kUnregistered) {
    return make_error(ErrorCode::kUnauthenticated,
                      "the token needs key={}, which this cluster does not have",
                      format_fingerprint(fingerprint));
  }
  if (!is_loaded && state == KeyState::kEnabled) {
    return make_error(ErrorCode::kUnavailable,
                      "the token needs key={}, which this node's files lack; see `tickarena key "
                      "list`",
                      format_fingerprint(fingerprint));
  }
  return check_state(fingerprint, state);
}

Result<void> KeyPolicy::check_issuer_key(uint64_t fingerprint) const {
  if (!registry_) {
    return {};
  }
  return is_gateway_ ? check_key(fingerprint)
                     : check_state(fingerprint, registry_->get_state(fingerprint));
}

Result<void> KeyPolicy::check_missing_keys(bool is_limited_to_peer_keys) const {
  if (!registry_) {
    return {};
  }
  for (const auto& [fingerprint, entry] : registry_->get_entries()) {
    const bool is_token_key = entry.kind() == pb::KEY_KIND_TOKEN;
    if (get_key_state(entry) == KeyState::kEnabled && (is_token_key || is_gateway_) &&
        !loaded_keys_.contains(fingerprint) &&
        (!is_limited_to_peer_keys || peer_keys_.contains(fingerprint))) {
      return make_error(ErrorCode::kUnavailable,
                        "client.{0} lacks the enabled key={1}; install it and reload, or run "
                        "`tickarena key delete {1}`",
                        is_token_key ? "token_key_file" : "token_public_key_file",
                        format_fingerprint(fingerprint));
    }
  }
  return {};
}

Result<void> KeyPolicy::check_completeness() const {
  return check_missing_keys(/*is_limited_to_peer_keys=*/false);
}

Result<void> KeyPolicy::check_readiness() const {
  if (!registry_) {
    return {};
  }
  TICKARENA_RETURN_IF_ERROR(check_missing_keys(/*is_limited_to_peer_keys=*/true));
  for (const uint64_t fingerprint : loaded_keys_) {
    if (const pb::KeyEntry* entry = registry_->find_entry(fingerprint);
        entry != nullptr && entry->kind() == pb::KEY_KIND_TOKEN &&
        get_key_state(*entry) == KeyState::kEnabled) {
      return {};
    }
  }
  return make_error(ErrorCode::kUnavailable,
                    "client.token_key_file has no enabled key; install one and reload, or see "
                    "`tickarena key enable`");
}

bool KeyPolicy::is_refused_before(uint64_t fingerprint, std::chrono::sys_seconds time) const {
  const pb::KeyEntry* entry = registry_ ? registry_->find_entry(fingerprint) : nullptr;
  return entry != nullptr && get_refusal_time(*entry).value_or(time) < time;
}

}  // namespace tickarena
