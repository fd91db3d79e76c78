#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <utility>

#include "cluster/cluster_client.hpp"

namespace tickarena {

/// Has the controller store cluster-wide revocations. A revocation goes with each of the node's
/// reports until the cluster map, which holds committed state only, contains it.
class SubjectRevoker final : private ClusterObserver, private Poller {
 public:
  using Callback = std::function<void(Result<void> result)>;

  static constexpr Duration kTimeout = 5s;

  SubjectRevoker(Environment& environment, ClusterClient& cluster);

  /// Calls `callback` once. After an error of kTimeout the outcome is unknown. Success waits until
  /// every live node has the revocation and, unless `is_restored`, the revoked second has ended, so
  /// a later token is valid. Fails with kLimitExceeded beyond get_revocation_count_max(), for which
  /// key records count separately, so that a restore can repeat them beside a full list. Also
  /// fails as check_revocation_confirmed() does.
  void revoke_subject(pb::SubjectRevocation revocation, bool is_restored, Callback callback);

 private:
  struct Pending {
    pb::SubjectRevocation revocation;
    Callback callback;
    Instant deadline;
    /// The term and sequence of the first map that has the revocation.
    std::optional<std::pair<uint64_t, uint64_t>> map_position;
  };

  void add_load(pb::NodeReport& report) override;
  void on_map_changed() override;
  Instant poll() override;

  [[nodiscard]] const pb::SubjectRevocation* find_subject(const std::string& subject) const;
  [[nodiscard]] bool is_stored(const pb::SubjectRevocation& revocation) const;
  [[nodiscard]] Result<void> check_limit(const pb::SubjectRevocation& revocation) const;
  /// True if the controller will never store it, because other gateways have filled the list.
  [[nodiscard]] bool is_refused(const Pending& pending) const;
  [[nodiscard]] Result<void> check_confirmed(const Pending& pending) const;
  [[nodiscard]] bool is_complete(const Pending& pending) const;

  Environment& environment_;
  const ClusterClient& cluster_;
  std::deque<Pending> pending_;
};

}  // namespace tickarena
