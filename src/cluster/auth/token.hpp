#pragma once

#include <chrono>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.hpp"
#include "base/error.hpp"
#include "base/ids.hpp"
#include "base/role.hpp"
#include "cluster/auth/revocation.hpp"

namespace tickarena {

inline constexpr size_t kTokenBytesMax = 3072;
inline constexpr size_t kSubjectBytesMax = 128;
inline constexpr size_t kDisplayNameBytesMax = 128;
/// Keeps every token within kTokenBytesMax.
inline constexpr size_t kDelegatorCountMax = 48;

struct TokenClaims {
  Role role = Role::kSpectator;
  /// The only arena that the token opens. Absent in an admin's token and in a teacher's account
  /// token, which manages the arenas that its subject owns.
  std::optional<ArenaId> arena_id;
  /// The identity, in printable ASCII. Empty in a share link's token, which needs an arena.
  std::string subject;
  /// Connections that were opened with the token must end at this time.
  std::chrono::sys_seconds expires_at{};
  /// When the first token of the chain that led to this one was issued.
  std::chrono::sys_seconds issued_at{};
  /// The subject of that first token, if it differs from `subject`. Revoking it revokes this token.
  std::string grantor;
  /// The stored share link that this token is, or came from; 0 if there is none.
  uint64_t link_id = 0;
  /// The name in the roster: UTF-8 without control characters. May be empty.
  std::string name;
  /// The pb::ShareLink::nonce of `link_id`. For a link without one, its expiry time, or else 0.
  uint64_t link_nonce = 0;
  /// hash_bytes() of each other subject that created a link of the chain. Revoking one of them
  /// revokes this token.
  std::vector<uint64_t> delegator_hashes;
  /// Identifies the sign-in service's key that verified the first token of the chain; otherwise 0.
  uint64_t issuer_key_hash = 0;
  /// Not a claim: identifies the key that verified the token.
  uint64_t key_hash = 0;
  /// Identifies the secret key of the link or identity from which this token came. Deleting that
  /// key ends this token, whichever key has signed it.
  uint64_t origin_key_hash = 0;
  /// Disabling or deleting its key ends this token only if that happens before it expires.
  CreatorToken creator_token;
  UnknownOrigin unknown_origin = UnknownOrigin::kNone;
  /// If set, only a cluster with this `cluster.instance_id` accepts the token. verify_token()
  /// leaves it unset, so that the tokens which come from this one outlast a move or a restore.
  std::optional<std::string> instance_id;
};

/// Returns kPermissionDenied unless `claims` names `arena_id` or is an admin's.
[[nodiscard]] Result<void> check_arena_access(const TokenClaims& claims, ArenaId arena_id);

/// Returns a new random key for TokenAuthority, as 64 hexadecimal digits.
[[nodiscard]] std::string generate_token_key();

/// Signs and verifies JSON Web Tokens. Thread-safe; copies share their keys and revocations.
/// Errors never quote a token or key.
class TokenAuthority {
 public:
  /// `audience` is the cluster id. See set_keys() for the others.
  static Result<TokenAuthority> create(std::string_view secret_keys, std::string audience,
                                       std::string_view public_keys = {},
                                       std::string instance_id = {});

  /// `secret_keys` has one key of at least 32 bytes per line: the first enabled one signs.
  /// `public_keys` has the PEM keys of sign-in services. Changes nothing on failure.
  Result<void> set_keys(std::string_view secret_keys, std::string_view public_keys);
  /// Returns the `secret_keys` in use.
  [[nodiscard]] std::string get_secret_keys() const;
  /// Returns the `public_keys` in use.
  [[nodiscard]] std::string get_public_keys() const;
  /// Identifies each loaded key of `kind`, in the order of its file.
  [[nodiscard]] std::vector<uint64_t> list_fingerprints(pb::KeyKind kind) const;
  /// Makes every check of a token or credential fail with kUnavailable and `cause`, until
  /// set_revocations() is called.
  void require_revocations(std::string_view cause);
  /// Replaces the cluster-wide revocations and key states.
  void set_revocations(RevocationSet revocations);
  /// Never null. Also covers the tokens of keys that set_keys() has removed.
  [[nodiscard]] std::shared_ptr<const RevocationSet> get_revocations() const;
  /// Repeats the revocation checks of verify_token(), for work that outlasts a wait.
  [[nodiscard]] Result<void> check_credential(const Credential& credential) const {
    return get_revocations()->check_credential(credential);
  }

  /// Fails with kInvalidArgument if `claims` breaks a rule of TokenClaims, and with kUnavailable
  /// without an enabled secret key.
  [[nodiscard]] Result<std::string> sign_token(const TokenClaims& claims) const;
  /// Fails with kTokenExpired, kTokenRevoked, kUnavailable if this node cannot decide, or
  /// kUnauthenticated for any other defect. The revocations of an arena are its leader's and
  /// routers' to check.
  [[nodiscard]] Result<TokenClaims> verify_token(std::string_view token,
                                                 std::chrono::sys_seconds wall_time) const;

 private:
  struct State;

  TokenAuthority(std::string audience, std::string instance_id);

  std::shared_ptr<State> state_;
  std::string audience_;
  std::string instance_id_;
};

}  // namespace tickarena
