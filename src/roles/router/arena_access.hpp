#pragma once

#include <boost/container/flat_map.hpp>
#include <set>

#include "base/hash.hpp"
#include "base/time.hpp"
#include "cluster/auth/revocation.hpp"
#include "proto/access.pb.h"

namespace tickarena {

/// A router's copy of an arena's valid links and removed students.
class ArenaAccess {
 public:
  /// `revocations` has every link that was committed before `confirmed_at`.
  ArenaAccess(const pb::ArenaRevocations& revocations, Instant confirmed_at)
      : confirmed_at_(confirmed_at), last_link_id_(revocations.last_link_id()) {
    for (const auto& [link_id, unix_s] : revocations.expiry_times()) {
      expiry_times_.emplace(link_id, unix_s);
    }
    for (int index = 0; index < revocations.valid_link_ids_size(); ++index) {
      link_nonces_[revocations.valid_link_ids(index)] = revocations.valid_link_nonces().at(index);
    }
    for (const std::string& subject : revocations.removed_subjects()) {
      removed_subject_hashes_.insert(hash_bytes(subject));
    }
  }

  /// Fails with kTokenRevoked. Returns false if the link of `credential`, whose token arrived at
  /// `received_at`, may be newer than this copy.
  [[nodiscard]] Result<bool> check_credential(const Credential& credential,
                                              Instant received_at) const {
    if (removed_subject_hashes_.contains(credential.subject_hash)) {
      return make_error(ErrorCode::kTokenRevoked, "a teacher removed this student from the arena");
    }
    const auto link = link_nonces_.find(credential.link_id);
    const bool is_valid = credential.link_id == 0 ||
                          (link != link_nonces_.end() && link->second == credential.link_nonce) ||
                          expiry_times_.contains({credential.link_id, credential.link_nonce});
    const bool is_revoked = link == link_nonces_.end() && credential.link_id <= last_link_id_;
    if (!is_valid && (is_revoked || received_at <= confirmed_at_)) {
      return make_error(ErrorCode::kTokenRevoked, "link_id={} was revoked", credential.link_id);
    }
    return is_valid;
  }

 private:
  Instant confirmed_at_;
  uint64_t last_link_id_;
  /// By link id.
  boost::container::flat_map<uint64_t, uint64_t> link_nonces_;
  /// The id and expiry time of each link without a nonce; see TokenClaims::link_nonce.
  std::set<std::pair<uint64_t, uint64_t>> expiry_times_;
  std::set<uint64_t> removed_subject_hashes_;
};

}  // namespace tickarena
