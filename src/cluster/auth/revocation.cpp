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
          claims.creator_token,
          claims.unknown_origin};
}

void RevocationSet::revoke_subject(std::string_view subject, std::chrono::sys_seconds revoked_at) {
  revocation_times_[hash_bytes(subject)] = revoked_at;
  last_revocation_time_ = std::max(last_revocation_time_, std::optional(revoked_at));
}

Result<void> RevocationSet::check_credential(const Credential& credential) const {
  TICKARENA_RETURN_IF_ERROR(check_freshness());
  TICKARENA_RETURN_IF_ERROR(check_keys(credential));
  const auto is_revoked = [&](uint64_t subject_hash) {
    const auto entry = revocation_times_.find(subject_hash);
    return entry != revocation_times_.end() && credential.issued_at <= entry->second;
  };
  if (is_revoked(credential.subject_hash) || is_revoked(credential.grantor_hash) ||
      std::ranges::any_of(credential.delegator_hashes, is_revoked)) {
    return make_error(ErrorCode::kTokenRevoked, "the token's subject or grantor was revoked");
  }
  return check_unknown_origin(credential);
}

Result<void> RevocationSet::check_keys(const Credential& credential) const {
  TICKARENA_RETURN_IF_ERROR(keys_.check_key(credential.key_hash));
  if (credential.origin_key_hash != 0 && credential.origin_key_hash != credential.key_hash) {
    TICKARENA_RETURN_IF_ERROR(keys_.check_key(credential.origin_key_hash));
  }
  if (const CreatorToken& creator = credential.creator_token;
      creator.key_hash != 0 && keys_.is_refused_before(creator.key_hash, creator.expires_at)) {
    return keys_.check_key(creator.key_hash);
  }
  return credential.issuer_key_hash == 0 ? Result<void>()
                                         : keys_.check_issuer_key(credential.issuer_key_hash);
}

Result<void> RevocationSet::check_unknown_origin(const Credential& credential) const {
  const UnknownOrigin origin = credential.unknown_origin;
  if ((origin == UnknownOrigin::kCreators && last_revocation_time_ >= credential.issued_at) ||
      (origin == UnknownOrigin::kCreatorsAndTime && last_revocation_time_)) {
    return make_error(ErrorCode::kTokenRevoked,
                      "the token comes from a link from before release 0.3.0, whose creator may "
                      "have been revoked; ask for a new link");
  }
  if (origin >= UnknownOrigin::kIssuer && keys_.has_sign_in_refusal_since(credential.issued_at)) {
    return make_error(ErrorCode::kUnauthenticated,
                      "the token comes from one without the claim issuer_key, whose sign-in key "
                      "may have been disabled or deleted; sign in again, or ask for a new link");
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
