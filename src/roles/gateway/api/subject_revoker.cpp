#include "roles/gateway/api/subject_revoker.hpp"

#include <algorithm>

namespace tickarena {

SubjectRevoker::SubjectRevoker(Environment& environment, ClusterClient& cluster)
    : environment_(environment), cluster_(cluster) {
  cluster.add_observer(*this);
  environment.add_poller(*this);
}

void SubjectRevoker::revoke_subject(pb::SubjectRevocation revocation, Callback callback) {
  if (cluster_.get_map().revocations_size() + pending_.size() >= kRevocationCountMax) {
    callback(make_error(ErrorCode::kLimitExceeded,
                        "the cluster has the maximum of {} revocations; replace the token key",
                        kRevocationCountMax));
    return;
  }
  pending_.push_back(
      {std::move(revocation), std::move(callback), environment_.get_time() + kTimeout});
}

void SubjectRevoker::add_load(pb::NodeReport& report) {
  for (const Pending& pending : pending_) {
    *report.add_revocations() = pending.revocation;
  }
}

void SubjectRevoker::on_map_changed() {
  for (Pending& pending : std::exchange(pending_, {})) {
    const auto covers_pending = [&](const pb::SubjectRevocation& stored) {
      return stored.subject() == pending.revocation.subject() &&
             stored.revoked_at_unix_s() >= pending.revocation.revoked_at_unix_s();
    };
    if (std::ranges::any_of(cluster_.get_map().revocations(), covers_pending)) {
      pending.callback({});
    } else {
      pending_.push_back(std::move(pending));
    }
  }
}

Instant SubjectRevoker::poll() {
  while (!pending_.empty() && pending_.front().deadline <= environment_.get_time()) {
    const Callback callback = std::move(pending_.front().callback);
    pending_.pop_front();
    callback(make_error(ErrorCode::kTimeout,
                        "the controller did not answer; the revocation may have taken effect"));
  }
  return pending_.empty() ? kNever : pending_.front().deadline;
}

}  // namespace tickarena
