#pragma once

#include <chrono>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.hpp"
#include "cluster/auth/key_deletion_times.hpp"

namespace tickarena {

struct TokenClaims;

/// The guest teacher's token from which a link came, if it has another key or expires later.
struct CreatorToken {
  uint64_t key_hash = 0;
  std::chrono::sys_seconds expires_at{};
  /// When it created the link, or 0 if unknown. The link's `iat` is inherited and may be far older.
  std::chrono::sys_seconds used_at{};
};

/// What an open connection keeps of its token, to notice a later revocation. Subjects are hashed,
/// so it rarely needs an allocation; a collision could only revoke too much.
struct Credential {
  uint64_t subject_hash = 0;
  uint64_t grantor_hash = 0;
  uint64_t link_id = 0;
  std::chrono::sys_seconds issued_at{};
  uint64_t key_hash = 0;
  uint64_t link_nonce = 0;
  std::vector<uint64_t> delegator_hashes;
  uint64_t issuer_key_hash = 0;
  uint64_t origin_key_hash = 0;
  CreatorToken creator_token;
};

[[nodiscard]] Credential make_credential(const TokenClaims& claims);

/// How far a token's `iat` may be ahead, as from the clock of a sign-in service.
inline constexpr std::chrono::seconds kClockSkewMax{60};

/// The revocations of the whole cluster.
class RevocationSet {
 public:
  /// Revokes the tokens with `subject` as subject or grantor that were issued until `revoked_at`.
  void revoke_subject(std::string_view subject,
                      std::chrono::sys_seconds revoked_at = std::chrono::sys_seconds::max());
  /// Rejects the tokens with `key_hash` as their issuer key.
  void add_key_deletion(uint64_t key_hash) { deleted_key_hashes_.insert(key_hash); }
  [[nodiscard]] bool is_key_deleted(uint64_t key_hash) const {
    return deleted_key_hashes_.contains(key_hash);
  }
  /// Rejects the tokens of every key other than `valid_key_hashes`.
  void restrict_keys(std::set<uint64_t> valid_key_hashes);
  /// Applies restrict_keys() to Credential::issuer_key_hash too.
  void require_issuer_keys() { requires_issuer_keys_ = true; }
  /// Rejects these values of Credential::issuer_key_hash.
  void remove_issuer_keys(std::set<uint64_t> key_hashes) {
    removed_issuer_key_hashes_ = std::move(key_hashes);
  }
  /// Defers every other nonzero Credential::issuer_key_hash, whose key may be new or removed.
  void confirm_issuer_keys(std::set<uint64_t> key_hashes) {
    confirmed_issuer_key_hashes_ = std::move(key_hashes);
  }

  /// Fails with kTokenRevoked, with kUnauthenticated for a removed key, or with kUnavailable for an
  /// unconfirmed one.
  [[nodiscard]] Result<void> check_credential(const Credential& credential) const;
  /// Returns the earliest time from `wall_time` on at which a valid token of `subject` is issued.
  [[nodiscard]] std::chrono::sys_seconds get_issue_time(std::string_view subject,
                                                        std::chrono::sys_seconds wall_time) const;

 private:
  /// Returns whether the key of `credential.creator_token` was deleted before that token expired.
  [[nodiscard]] bool has_ended_early(const Credential& credential) const;

  /// By subject hash.
  std::map<uint64_t, std::chrono::sys_seconds> revocation_times_;
  KeyDeletionTimes key_deletion_times_;
  std::set<uint64_t> deleted_key_hashes_;
  std::optional<std::set<uint64_t>> valid_key_hashes_;
  bool requires_issuer_keys_ = false;
  std::set<uint64_t> removed_issuer_key_hashes_;
  std::optional<std::set<uint64_t>> confirmed_issuer_key_hashes_;
};

}  // namespace tickarena
