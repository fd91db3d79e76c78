#include "roles/gateway/api/subject_revoker.hpp"

#include <algorithm>
#include <set>

#include "cluster/auth/key_deletion_times.hpp"

namespace tickarena {
namespace {

constexpr Duration kRevocationPollInterval = 20ms;

}  // namespace

SubjectRevoker::SubjectRevoker(Environment& environment, ClusterClient& cluster)
    : environment_(environment), cluster_(cluster) {
  cluster.add_observer(*this);
  environment.add_poller(*this);
}

void SubjectRevoker::revoke_subject(pb::SubjectRevocation revocation, bool is_restored,
                                    Callback callback) {
  std::set<std::string_view> new_subjects = {revocation.subject()};
  for (const Pending& pending : pending_) {
    if (find_stored(pending.revocation.subject()) == nullptr) {
      new_subjects.insert(pending.revocation.subject());
    }
  }
  const auto is_same_kind = [&](std::string_view subject) {
    return subject.starts_with(kKeySubjectPrefix) ==
           revocation.subject().starts_with(kKeySubjectPrefix);
  };
  const auto subject_count = std::ranges::count_if(cluster_.get_map().revocations(), is_same_kind,
                                                   &pb::SubjectRevocation::subject) +
                             std::ranges::count_if(new_subjects, is_same_kind);
  if (find_stored(revocation.subject()) == nullptr &&
      std::cmp_greater(subject_count, kRevocationCountMax)) {
    callback(make_error(ErrorCode::kLimitExceeded,
                        "the cluster has the maximum of {} revocations; replace the token key",
                        kRevocationCountMax));
    return;
  }
  pending_.push_back({std::move(revocation), is_restored, std::move(callback),
                      environment_.get_time() + kTimeout});
}

void SubjectRevoker::add_load(pb::NodeReport& report) {
  for (const Pending& pending : pending_) {
    if (!pending.map_position) {
      *report.add_revocations() = pending.revocation;
    }
  }
}

const pb::SubjectRevocation* SubjectRevoker::find_stored(const std::string& subject) const {
  const auto& revocations = cluster_.get_map().revocations();
  const auto stored =
      std::partition_point(revocations.begin(), revocations.end(),
                           [&](const auto& other) { return other.subject() < subject; });
  return stored != revocations.end() && stored->subject() == subject ? &*stored : nullptr;
}

void SubjectRevoker::on_map_changed() {
  for (Pending& pending : pending_) {
    const pb::SubjectRevocation* stored = find_stored(pending.revocation.subject());
    if (!pending.map_position && stored != nullptr &&
        stored->revoked_at_unix_s() >= pending.revocation.revoked_at_unix_s()) {
      pending.map_position.emplace(cluster_.get_map().term(), cluster_.get_map().sequence());
    }
  }
}

bool SubjectRevoker::is_complete(const Pending& pending) const {
  const auto lacks_revocation = [&](const pb::NodeEntry& node) {
    return node.is_alive() &&
           std::pair(node.load().map_term(), node.load().map_sequence()) < pending.map_position;
  };
  return pending.map_position &&
         (pending.is_restored || environment_.get_wall_time().time_since_epoch().count() >
                                     pending.revocation.revoked_at_unix_s()) &&
         std::ranges::none_of(cluster_.get_map().nodes(), lacks_revocation);
}

Instant SubjectRevoker::poll() {
  if (pending_.empty()) {
    return kNever;
  }
  const Instant now = environment_.get_time();
  for (Pending& pending : std::exchange(pending_, {})) {
    if (now < pending.deadline && !is_complete(pending)) {
      pending_.push_back(std::move(pending));
    } else if (pending.map_position) {
      pending.callback({});
    } else {
      pending.callback(
          make_error(ErrorCode::kTimeout,
                     "the controller did not answer; the revocation may have taken effect"));
    }
  }
  return now + kRevocationPollInterval;
}

}  // namespace tickarena
