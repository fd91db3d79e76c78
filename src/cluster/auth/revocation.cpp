#include "cluster/auth/revocation.hpp"

#include <algorithm>

#include "base/hash.hpp"
#include "cluster/auth/token.hpp"

namespace tickarena {

Credential make_credential(const TokenClaims& claims) {
  return {hash_bytes(claims.subject),
          hash_bytes(claims.grantor),
          claims.link_id,
          claims.issued_at,
          claims.key_hash,
          claims.link_nonce,
          claims.delegator_hashes,
          claims.issuer_key_hash,
          claims.origin_key_hash,
          claims.creator_token};
}

bool RevocationSet::has_ended_early(const Credential& credential) const {
  const CreatorToken& creator = credential.creator_token;
  const KeyDeletionTimes::Times& times = key_deletion_times_.get_times(creator.key_hash);
  // A restored cluster may have used the key after a deletion in its backup. The latest deletion
  // counts regardless of created_at, which comes from another clock.
  const std::chrono::sys_seconds created_at = std::max(credential.issued_at, creator.used_at);
  const auto first_time = times.lower_bound(created_at - kClockSkewMax);
  return !times.empty() &&
         (first_time == times.end() ? *times.rbegin() : *first_time) < creator.expires_at;
}

void RevocationSet::revoke_subject(std::string_view subject, std::chrono::sys_seconds revoked_at) {
  revocation_times_[hash_bytes(subject)] = revoked_at;
  key_deletion_times_.add_revocation(subject, revoked_at);
}

void RevocationSet::restrict_keys(std::set<uint64_t> valid_key_hashes) {
  valid_key_hashes_ = std::move(valid_key_hashes);
}

Result<void> RevocationSet::check_credential(const Credential& credential) const {
  const auto is_unknown_key = [&](uint64_t key_hash) {
    return valid_key_hashes_ && !valid_key_hashes_->contains(key_hash);
  };
  const uint64_t issuer_hash = credential.issuer_key_hash;
  const CreatorToken& creator = credential.creator_token;
  if (is_unknown_key(credential.key_hash) ||
      (creator.key_hash != 0 && is_unknown_key(creator.key_hash) && has_ended_early(credential)) ||
      is_key_deleted(issuer_hash) ||
      (credential.origin_key_hash != 0 && is_unknown_key(credential.origin_key_hash)) ||
      removed_issuer_key_hashes_.contains(issuer_hash) ||
      (requires_issuer_keys_ && issuer_hash != 0 && is_unknown_key(issuer_hash))) {
    return make_error(ErrorCode::kUnauthenticated, "the key that signed the token was removed");
  }
  const auto is_revoked = [&](uint64_t subject_hash) {
    const auto entry = revocation_times_.find(subject_hash);
    return entry != revocation_times_.end() && credential.issued_at <= entry->second;
  };
  if (is_revoked(credential.subject_hash) || is_revoked(credential.grantor_hash) ||
      std::ranges::any_of(credential.delegator_hashes, is_revoked)) {
    return make_error(ErrorCode::kTokenRevoked, "the token's subject or grantor was revoked");
  }
  if (issuer_hash != 0 && confirmed_issuer_key_hashes_ &&
      !confirmed_issuer_key_hashes_->contains(issuer_hash)) {
    return make_error(ErrorCode::kUnavailable, "no gateway has reported issuer_key={} yet",
                      issuer_hash);
  }
  return {};
}

std::chrono::sys_seconds RevocationSet::get_issue_time(std::string_view subject,
                                                       std::chrono::sys_seconds wall_time) const {
  const auto entry = revocation_times_.find(hash_bytes(subject));
  return entry == revocation_times_.end()
             ? wall_time
             : std::max(wall_time, entry->second + std::chrono::seconds(1));
}

}  // namespace tickarena
