#pragma once

#include <chrono>
#include <cstdint>
#include <map>
#include <optional>
#include <string_view>
#include <vector>

#include "base/error.hpp"
#include "cluster/auth/key_policy.hpp"

namespace tickarena {

struct TokenClaims;

/// The guest teacher's token from which a link came, if it has another key or expires later.
struct CreatorToken {
  uint64_t key_hash = 0;
  std::chrono::sys_seconds expires_at{};
};

/// What a token from before release 0.3.0, or one that came from it, does not record. Each value
/// includes the earlier ones.
enum class UnknownOrigin : uint8_t {
  kNone,
  /// The sign-in key, if any, of the first token of its chain.
  kIssuer,
  /// The subjects that created the links of the chain.
  kCreators,
  /// When their tokens were issued, for a link of POST /v1/tokens.
  kCreatorsAndTime,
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
  UnknownOrigin unknown_origin = UnknownOrigin::kNone;
};

[[nodiscard]] Credential make_credential(const TokenClaims& claims);

/// How far a token's `iat` may be ahead, as from the clock of a sign-in service.
inline constexpr std::chrono::seconds kClockSkewMax{60};

/// The revoked subjects and the key states of the whole cluster, as one node knows them.
class RevocationSet {
 public:
  RevocationSet() = default;
  explicit RevocationSet(KeyPolicy keys) : keys_(std::move(keys)) {}

  /// Revokes the tokens with `subject` as subject or grantor that were issued until `revoked_at`.
  void revoke_subject(std::string_view subject,
                      std::chrono::sys_seconds revoked_at = std::chrono::sys_seconds::max());
  /// Makes check_freshness() and check_credential() fail with `error`.
  void mark_outdated(Error error) { freshness_ = tl::unexpected(std::move(error)); }

  [[nodiscard]] KeyPolicy& get_keys() { return keys_; }
  [[nodiscard]] const KeyPolicy& get_keys() const { return keys_; }
  [[nodiscard]] Result<void> check_freshness() const { return freshness_; }
  /// Fails with kTokenRevoked, kUnauthenticated, or kUnavailable if this node cannot decide.
  [[nodiscard]] Result<void> check_credential(const Credential& credential) const;
  /// Returns the earliest time from `wall_time` on at which a valid token of `subject` is issued.
  [[nodiscard]] std::chrono::sys_seconds get_issue_time(std::string_view subject,
                                                        std::chrono::sys_seconds wall_time) const;

 private:
  [[nodiscard]] Result<void> check_keys(const Credential& credential) const;
  /// Fails if a revocation or key refusal may have been meant for the origin of `credential`.
  [[nodiscard]] Result<void> check_unknown_origin(const Credential& credential) const;

  /// By subject hash.
  std::map<uint64_t, std::chrono::sys_seconds> revocation_times_;
  std::optional<std::chrono::sys_seconds> last_revocation_time_;
  KeyPolicy keys_;
  Result<void> freshness_;
};

}  // namespace tickarena
