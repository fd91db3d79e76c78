#include "cluster/revocation.hpp"

#include <algorithm>

#include "base/hash.hpp"
#include "cluster/token.hpp"

namespace tickarena {

Credential make_credential(const TokenClaims& claims) {
  return {hash_bytes(claims.subject),
          hash_bytes(claims.grantor),
          claims.link_id,
          claims.issued_at,
          claims.key_hash,
          claims.link_nonce,
          claims.delegator_hashes};
}

void RevocationSet::revoke_subject(std::string_view subject, std::chrono::sys_seconds revoked_at) {
  revocation_times_[hash_bytes(subject)] = revoked_at;
}

void RevocationSet::restrict_links(uint64_t last_link_id, std::set<uint64_t> valid_link_ids) {
  last_link_id_ = last_link_id;
  valid_link_ids_ = std::move(valid_link_ids);
}

void RevocationSet::restrict_keys(std::set<uint64_t> valid_key_hashes) {
  valid_key_hashes_ = std::move(valid_key_hashes);
}

Result<void> RevocationSet::check_credential(const Credential& credential) const {
  if (valid_key_hashes_ && !valid_key_hashes_->contains(credential.key_hash)) {
    return make_error(ErrorCode::kUnauthenticated, "the key that signed the token was removed");
  }
  if (credential.link_id != 0 && credential.link_id <= last_link_id_ &&
      !valid_link_ids_.contains(credential.link_id)) {
    return make_error(ErrorCode::kTokenRevoked, "link_id={} was revoked", credential.link_id);
  }
  const auto is_revoked = [&](uint64_t subject_hash) {
    const auto entry = revocation_times_.find(subject_hash);
    return entry != revocation_times_.end() && credential.issued_at <= entry->second;
  };
  if (is_revoked(credential.subject_hash) || is_revoked(credential.grantor_hash) ||
      std::ranges::any_of(credential.delegator_hashes, is_revoked)) {
    return make_error(ErrorCode::kTokenRevoked, "the token's subject or grantor was revoked");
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
