#pragma once

#include <boost/circular_buffer.hpp>
#include <boost/container/small_vector.hpp>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/ids.hpp"
#include "proto/replica.pb.h"

namespace tickarena {

/// Compares the hashes that one arena's replicas report. Performs no I/O.
///
/// A tick is verified once two replicas report the same state and frame hashes for it. A replica
/// that differs on a verified tick has diverged and no longer counts.
class HashVerifier {
 public:
  struct TickHashes {
    uint64_t state_hash = 0;
    uint64_t frame_hash = 0;

    bool operator==(const TickHashes&) const = default;
  };

  struct ReplicaReports {
    ReplicaId replica_id;
    /// A learner is compared with the verified hashes, but verifies nothing.
    bool is_learner = false;
    /// The newest reported tick; 0 before the first report.
    Tick reported_tick;
    std::optional<Tick> diverged_tick;
    /// The newest tick that is known to agree with the verified hashes.
    Tick matched_tick;
    /// The reported ticks that follow the verified one. Limited by the committed tick.
    std::vector<TickHashes> unverified_hashes;
  };

  explicit HashVerifier(Tick verified_tick);

  void add_replica(ReplicaId replica_id);
  /// A promoted learner's earlier reports count at once.
  void set_learner(ReplicaId replica_id, bool is_learner);
  void remove_replica(ReplicaId replica_id);
  [[nodiscard]] const ReplicaReports* find_replica(ReplicaId replica_id) const;

  /// Prefetches what add_report() reads outside this object.
  void prefetch_hashes() const;
  /// Ignores repeated ticks, ticks after `committed_tick`, and unknown or diverged replicas.
  void add_report(const pb::HashReport& report, Tick committed_tick);
  /// Records a divergence that was found by other means. Ignores an unknown replica.
  void mark_diverged(ReplicaId replica_id, Tick tick);

  [[nodiscard]] Tick get_verified_tick() const { return verified_tick_; }
  [[nodiscard]] bool has_diverged_replica() const;
  /// Returns true if several replicas reported the first unverified tick and no two agree.
  [[nodiscard]] bool is_tied() const;

  [[nodiscard]] bool has_new_hashes() const { return !new_state_hashes_.empty(); }
  /// Moves the state hashes that were verified since the previous call to `output`.
  void take_new_hashes(google::protobuf::RepeatedField<uint64_t>& output);

 private:
  static constexpr size_t kRecentTickCount = 512;
  /// While a replica lags. One that lags by more is compared when it catches up: state hashes
  /// chain.
  static constexpr size_t kRecentTickCountMax = 4096;

  void retain_hashes(TickHashes hashes);
  void verify_next_ticks();
  [[nodiscard]] std::optional<TickHashes> find_matching_pair() const;

  Tick verified_tick_;
  /// The steady state fits in the inline storage.
  boost::container::small_vector<ReplicaReports, 3> replicas_;
  boost::container::small_vector<uint64_t, 3> new_state_hashes_;
  /// The last element is of `verified_tick_`.
  boost::circular_buffer<TickHashes> recent_hashes_{kRecentTickCount};
};

}  // namespace tickarena
