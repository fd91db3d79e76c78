#include "roles/gateway/api/subject_revoker.hpp"

#include <algorithm>
#include <set>

#include "cluster/auth/key_records.hpp"
#include "cluster/revocation_confirmation.hpp"
#include "cluster/subject_revocations.hpp"

namespace tickarena {
namespace {

constexpr Duration kRevocationPollInterval = 20ms;

std::optional<pb::KeyEntry> parse_record(const pb::SubjectRevocation& revocation) {
  return parse_key_record(revocation.subject(), revocation.revoked_at_unix_s());
}

tl::unexpected<Error> make_limit_error(const pb::SubjectRevocation& revocation) {
  return make_error(ErrorCode::kLimitExceeded,
                    "the cluster has the maximum of {} revocations; replace the token key",
                    get_revocation_count_max(revocation.is_restored()));
}

}  // namespace

SubjectRevoker::SubjectRevoker(Environment& environment, ClusterClient& cluster)
    : environment_(environment), cluster_(cluster) {
  cluster.add_observer(*this);
  environment.add_poller(*this);
}

Result<void> SubjectRevoker::check_limit(const pb::SubjectRevocation& revocation) const {
  const pb::ClusterMap& map = cluster_.get_map();
  const bool is_key_record = parse_record(revocation).has_value();
  const auto is_new = [&](const pb::SubjectRevocation& other) {
    return is_key_record ? !is_stored(other) : find_subject(other.subject()) == nullptr;
  };
  if (!is_new(revocation)) {
    return {};
  }
  std::set<std::string_view> new_subjects = {revocation.subject()};
  for (const Pending& pending : pending_) {
    if (parse_record(pending.revocation).has_value() == is_key_record &&
        is_new(pending.revocation)) {
      new_subjects.insert(pending.revocation.subject());
    }
  }
  const size_t stored_count =
      is_key_record ? format_key_records(map.keys()).size() : map.revocations_size();
  if (stored_count + new_subjects.size() > get_revocation_count_max(revocation.is_restored())) {
    return make_limit_error(revocation);
  }
  return {};
}

void SubjectRevoker::revoke_subject(pb::SubjectRevocation revocation, bool is_restored,
                                    Callback callback) {
  revocation.set_is_restored(is_restored);
  Result<void> checked = check_limit(revocation);
  if (const std::optional<pb::KeyEntry> record = parse_record(revocation); checked && record) {
    checked = check_restored_key_record(KeyRegistry(cluster_.get_map().keys()), *record);
  }
  if (!checked) {
    callback(checked);
    return;
  }
  pending_.push_back(
      {std::move(revocation), std::move(callback), environment_.get_time() + kTimeout});
}

void SubjectRevoker::add_load(pb::NodeReport& report) {
  for (const Pending& pending : pending_) {
    if (!pending.map_position) {
      *report.add_revocations() = pending.revocation;
    }
  }
}

const pb::SubjectRevocation* SubjectRevoker::find_subject(const std::string& subject) const {
  const auto& revocations = cluster_.get_map().revocations();
  const auto stored =
      std::partition_point(revocations.begin(), revocations.end(),
                           [&](const auto& other) { return other.subject() < subject; });
  return stored != revocations.end() && stored->subject() == subject ? &*stored : nullptr;
}

bool SubjectRevoker::is_stored(const pb::SubjectRevocation& revocation) const {
  if (const std::optional<pb::KeyEntry> record = parse_record(revocation)) {
    return KeyRegistry(cluster_.get_map().keys()).includes_entry(*record);
  }
  const pb::SubjectRevocation* stored = find_subject(revocation.subject());
  return stored != nullptr && stored->revoked_at_unix_s() >= revocation.revoked_at_unix_s();
}

void SubjectRevoker::on_map_changed() {
  for (Pending& pending : pending_) {
    if (!pending.map_position && is_stored(pending.revocation)) {
      pending.map_position.emplace(cluster_.get_map().term(), cluster_.get_map().sequence());
    }
  }
}

bool SubjectRevoker::is_refused(const Pending& pending) const {
  const pb::SubjectRevocation& revocation = pending.revocation;
  return std::cmp_greater_equal(cluster_.get_map().revocations_size(),
                                get_revocation_count_max(revocation.is_restored())) &&
         !parse_record(revocation) && find_subject(revocation.subject()) == nullptr;
}

Result<void> SubjectRevoker::check_confirmed(const Pending& pending) const {
  if (!pending.map_position) {
    return make_error(ErrorCode::kTimeout,
                      "the controller did not answer; the revocation may have taken effect");
  }
  // A restore writes its arenas afterwards, through leaders that this gateway reaches.
  return pending.revocation.is_restored()
             ? Result<void>()
             : check_revocation_confirmed(cluster_.get_map(), *pending.map_position);
}

bool SubjectRevoker::is_complete(const Pending& pending) const {
  const auto lacks_revocation = [&](const pb::NodeEntry& node) {
    return node.is_alive() &&
           std::pair(node.load().map_term(), node.load().map_sequence()) < pending.map_position;
  };
  // A sparse map has outdated loads.
  const pb::ClusterMap& map = cluster_.get_map();
  const bool is_acknowledged =
      map.is_sparse()
          ? map.acknowledged_sequence() != 0 &&
                std::pair(map.term(), map.acknowledged_sequence()) >= pending.map_position
          : std::ranges::none_of(map.nodes(), lacks_revocation);
  return pending.map_position &&
         (pending.revocation.is_restored() ||
          environment_.get_wall_time().time_since_epoch().count() >
              pending.revocation.revoked_at_unix_s()) &&
         is_acknowledged && check_confirmed(pending);
}

Instant SubjectRevoker::poll() {
  if (pending_.empty()) {
    return kNever;
  }
  const Instant now = environment_.get_time();
  for (Pending& pending : std::exchange(pending_, {})) {
    if (is_refused(pending)) {
      pending.callback(make_limit_error(pending.revocation));
    } else if (now < pending.deadline && !is_complete(pending)) {
      pending_.push_back(std::move(pending));
    } else {
      pending.callback(check_confirmed(pending));
    }
  }
  return now + kRevocationPollInterval;
}

}  // namespace tickarena
