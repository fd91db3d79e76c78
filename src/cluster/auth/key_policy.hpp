#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <set>

#include "base/error.hpp"
#include "cluster/auth/key_registry.hpp"

namespace tickarena {

/// Which keys one gateway or router accepts: those that are in its files and enabled in the
/// registry. Its checks fail with kUnavailable where another node or a newer map may accept the
/// key, and otherwise with kUnauthenticated.
class KeyPolicy {
 public:
  /// For a program without a cluster map. Every loaded key counts as enabled.
  KeyPolicy() = default;
  /// `peer_keys` are the fingerprints that other live nodes report.
  KeyPolicy(KeyRegistry registry, bool is_gateway, std::set<uint64_t> peer_keys);

  void set_loaded_keys(std::set<uint64_t> fingerprints) { loaded_keys_ = std::move(fingerprints); }

  /// For the key that signed a token, or the token key from which the token came.
  [[nodiscard]] Result<void> check_key(uint64_t fingerprint) const;
  /// For the sign-in key from which a token came, which routers do not load.
  [[nodiscard]] Result<void> check_issuer_key(uint64_t fingerprint) const;
  /// Fails if the files lack an enabled key.
  [[nodiscard]] Result<void> check_completeness() const;
  /// Fails if the files have no enabled token key, or lack an enabled key that a peer has.
  [[nodiscard]] Result<void> check_readiness() const;

  /// Returns true if the key is disabled or deleted, and was already before `time`.
  [[nodiscard]] bool is_refused_before(uint64_t fingerprint, std::chrono::sys_seconds time) const;
  /// Returns true if a key that may be a sign-in key was disabled or deleted at or after `time`.
  [[nodiscard]] bool has_sign_in_refusal_since(std::chrono::sys_seconds time) const {
    return last_sign_in_refusal_time_ >= time;
  }

 private:
  [[nodiscard]] Result<void> check_missing_keys(bool is_limited_to_peer_keys) const;

  std::optional<KeyRegistry> registry_;
  bool is_gateway_ = false;
  std::set<uint64_t> peer_keys_;
  std::set<uint64_t> loaded_keys_;
  std::optional<std::chrono::sys_seconds> last_sign_in_refusal_time_;
};

}  // namespace tickarena
