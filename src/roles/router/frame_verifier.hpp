#pragma once

#include <boost/container/small_vector.hpp>
#include <optional>
#include <vector>

#include "base/prefetch.hpp"
#include "base/time.hpp"
#include "cluster/replica_votes.hpp"
#include "roles/router/verified_frame.hpp"

namespace tickarena {

/// A replica that the log counts for `first_tick` and later ticks, or a first-tier router that
/// relays frames which it has verified.
struct CountedReplica {
  ReplicaId id;
  Tick first_tick;
  NodeId node_id;
};

/// Matches the frames that an arena's replicas publish. Performs no I/O.
class FrameVerifier {
 public:
  /// A matched tick waits this long for a match of the ticks before it.
  static constexpr Duration kGapTimeout = 200ms;
  /// Bounds the unmatched frames, of which the oldest is dropped, and the matched ones that wait.
  static constexpr size_t kPendingFrameCountMax = 512;

  /// Discards the unmatched frames of replicas that no longer count.
  void set_replicas(const std::vector<CountedReplica>& replicas);

  /// Ignores a malformed frame, one from a replica that does not count for its tick, a second
  /// one from the same replica, and a frame of the next tick whose `previous_state_hash` is not the
  /// released one. `closed_at` is a lower bound on the local clock.
  void add_frame(ReplicaId replica_id, ByteView frame, std::optional<Instant> closed_at,
                 Instant now, std::optional<uint64_t> previous_state_hash = {});

  void prefetch_votes() const {
    if (const auto votes = votes_.get_votes(); !votes.empty()) {
      prefetch_elements(votes.back().value);
    }
  }

  [[nodiscard]] bool has_matched_frames() const { return !matched_frames_.empty(); }
  /// Returns the next matched frame, or null. Ticks ascend, and are contiguous unless a tick stayed
  /// unmatched for kGapTimeout after a later one matched.
  [[nodiscard]] SharedFrame take_frame(Instant now);

  /// Returns the newest released tick; 0 before the first.
  [[nodiscard]] Tick get_released_tick() const { return released_header_.tick; }
  /// Returns true if two replicas agree on another frame for the newest released tick. Their later
  /// frames do not continue the released ones.
  [[nodiscard]] bool has_conflict() const { return has_conflict_; }
  [[nodiscard]] bool is_counted(ReplicaId replica_id, Tick tick) const;

 private:
  Tick next_tick_;
  view::FrameHeader released_header_;
  bool has_conflict_ = false;
  /// The steady state fits in the inline storage, so a frame touches no other cache line.
  boost::container::small_vector<CountedReplica, 3> replicas_;
  /// The unmatched frames, each with its `closed_at`.
  ReplicaVotes<Bytes, std::optional<Instant>> votes_{kPendingFrameCountMax};
  /// In ascending order of tick.
  boost::container::small_vector<SharedFrame, 1> matched_frames_;
};

}  // namespace tickarena
