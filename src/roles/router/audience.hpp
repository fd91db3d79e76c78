#pragma once

#include <array>
#include <boost/intrusive/list.hpp>
#include <boost/unordered/unordered_map.hpp>
#include <chrono>
#include <optional>
#include <set>
#include <string>

#include "base/environment.hpp"
#include "cluster/auth/usage_limiter.hpp"
#include "roles/router/feed_messages.hpp"
#include "roles/router/frame_ring.hpp"
#include "roles/router/presence.hpp"

namespace tickarena {

struct Audience;

/// Teachers and admins count as students.
enum Priority : uint8_t { kStudentPriority, kSpectatorPriority, kPriorityCount };

/// One connection: a cursor into its audience's ring, with no queue of its own. It is in at most
/// one ViewerList, which says what it waits for; a blocked viewer is in none.
struct Viewer
    : boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
  /// A write uses the members up to `next_snapshot_at`.
  static constexpr size_t kWrittenBytes = 128;

  StreamId stream_id;
  /// Null until the viewer has subscribed.
  Audience* audience = nullptr;
  /// The viewer holds the tick before this one; no snapshot may be older.
  Tick next_tick;
  /// Of the tick that the viewer holds.
  LogGeneration generation;
  /// Set once a new generation has cleared a `next_tick` that the viewer had.
  bool has_left_generation = false;
  /// Set from FanOut's prefetch until its write.
  bool is_prefetched = false;
  /// Set while the viewer needs a snapshot.
  std::optional<protocol::SnapshotReason> snapshot_reason;
  /// Set until the ring has confirmed the view that a resuming viewer holds.
  std::optional<uint64_t> resume_view_hash;
  protocol::StreamState sent_state = protocol::StreamState::kLive;
  protocol::Delivery delivery = protocol::Delivery::kEveryTick;
  Priority priority = kSpectatorPriority;
  /// The viewer can reach no other router, so it is not moved for balance.
  bool is_pinned = false;
  /// Probes and sensor changes since the last sweep.
  uint16_t probe_count = 0;
  Instant connected_at{};
  Instant blocked_since = kNever;
  /// When the viewer's next frame last left the ring.
  Instant fell_behind_at = kNever;
  /// Before this time the viewer gets periodic snapshots and no frames.
  Instant snapshots_only_until = Instant::min();
  /// Set between two periodic snapshots.
  Instant next_snapshot_at = kNever;
  std::chrono::sys_seconds token_expires_at{};
  Credential credential;
  Instant subscribed_at{};
  /// What the viewer held at `subscribed_at`.
  std::pair<LogGeneration, Tick> resume_position;
  /// Set while the viewer gets nothing, because the leader has yet to say whether its link is
  /// valid.
  bool awaits_link_check = false;
  UsageLease lease;
  /// When the last message arrived.
  Instant heard_at{};
  /// The token's subject; empty for a spectator.
  std::string subject;
  /// 0 without a sensor.
  uint64_t sensor_serial_number = 0;
  /// Follows the last reading that was sent, of this sensor or an earlier one.
  std::pair<LogGeneration, Tick> next_reading_position;

  [[nodiscard]] bool is_standby() const { return delivery == protocol::Delivery::kStandby; }
  /// Returns true if the student's other connection is written at `tick`, and this one a tick
  /// later.
  [[nodiscard]] bool skips_tick(Tick tick) const {
    return delivery ==
           (tick.value % 2 == 0 ? protocol::Delivery::kOddTicks : protocol::Delivery::kEvenTicks);
  }
  /// True for exactly one of the two connections of a student.
  [[nodiscard]] bool is_second_path() const {
    return is_standby() || delivery == protocol::Delivery::kOddTicks;
  }
};

using ViewerList = boost::intrusive::list<Viewer, boost::intrusive::constant_time_size<false>>;
using ViewerLists = std::array<ViewerList, kPriorityCount>;

/// The viewers of one arena on one viewer loop, and that loop's references to the arena's stream.
struct Audience {
  /// A frame uses the members up to `viewers_awaiting_ring`.
  static constexpr size_t kFrameBytes = 160;

  ArenaId arena_id;
  /// False until the first StreamStart. Earlier updates are of an unknown generation.
  bool has_stream_started = false;
  /// Of `ring` and `snapshot`.
  LogGeneration generation;
  FrameRing ring;
  protocol::StreamState state = protocol::StreamState::kLive;
  /// See WriteScheduler::kLargeAudienceSizeMin.
  bool is_large = false;
  /// Without the standby connections.
  uint32_t viewer_count = 0;
  /// The spectators that were not blocked at the last sweep, and those who have joined since.
  uint32_t reading_spectator_count = 0;
  /// Each frame adds `reading_spectator_count`, and a write takes its SpectatorQueue's ticks.
  uint32_t write_credit = 0;
  /// Viewers that hold the newest tick.
  ViewerLists current_viewers;
  /// Viewers that wait for the ring to reach their resume tick.
  ViewerLists viewers_awaiting_ring;
  /// Its GenerationNotice, as a WebSocket frame.
  Bytes generation_message;
  /// Null until the leader has answered, which precedes every frame.
  SharedRevocations revocations;
  /// The viewers that no `revocations` have admitted yet.
  std::set<StreamId> unchecked_stream_ids;
  bool are_revocations_requested = false;
  /// Of `generation`.
  std::optional<GenerationConfirmation> generation_confirmation;
  /// The viewers whose `resume_position` was ahead of the stream.
  std::set<StreamId> tick_check_stream_ids;
  ViewerPresence presence;
  bool has_had_student = false;
  /// See FeedRequest::Kind::kDeferFrames.
  bool defers_frames = false;

  SharedSnapshot snapshot;
  /// The end of the ring when `snapshot` arrived.
  Tick snapshot_received_at;
  /// `snapshot` as a WebSocket frame, by SnapshotReason; built on first use.
  std::array<Bytes, 4> snapshot_messages;
  bool is_snapshot_requested = false;

  ViewerLists viewers_awaiting_snapshot;
  uint32_t standby_count = 0;
  /// When the last viewer left.
  Instant emptied_at{};
};

/// Returns true if the stream has yet to reach the tick from which the viewer can continue.
[[nodiscard]] inline bool is_ahead_of_stream(const Viewer& viewer) {
  return viewer.generation > viewer.audience->generation ||
         viewer.next_tick > viewer.audience->ring.get_end_tick();
}

/// A lookup in std::unordered_map also reads the preceding node, which is one more cache miss.
using ViewerMap = boost::unordered_map<StreamId, Viewer, std::hash<StreamId>>;
using AudienceMap = boost::unordered_map<ArenaId, Audience, std::hash<ArenaId>>;

}  // namespace tickarena
