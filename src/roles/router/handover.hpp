#pragma once

#include <deque>
#include <optional>
#include <string>
#include <vector>

#include "base/random.hpp"
#include "cluster/neighborhood.hpp"
#include "roles/router/audience.hpp"

namespace tickarena {

/// Another router that accepts viewers.
struct HandoverTarget {
  NodeId node_id;
  /// A complete WebSocket URL.
  std::string url;
  /// The viewers that it can still take.
  double room = 0;
  /// The viewers that it lacks for an even share; negative if it has more.
  double deficit = 0;
};

struct HandoverPlan {
  std::vector<HandoverTarget> targets;
  Neighborhoods neighborhoods;
  bool is_draining = false;
  /// This router is evicted, and the targets have room for its students.
  bool is_evicted = false;
  /// The fraction of this router's viewers beyond its even share; 0 if moving them would not pay.
  double surplus_fraction = 0;
  /// A drained router with room, while no router in service has any; otherwise empty.
  std::string overflow_url;
};

/// `peer_ids` are the routers that are in service and linked to this one. The map alone would list
/// a crashed router, with its viewers, for a while.
[[nodiscard]] HandoverPlan make_handover_plan(const pb::ClusterMap& map, NodeId own_id,
                                              const std::vector<NodeId>& peer_ids,
                                              bool is_draining);

/// Decides which viewers of one loop move to another router, when, and where to: all of them in a
/// drain, the students in an eviction, and otherwise the spectators of large audiences beyond the
/// router's share. A moved viewer resumes at its next tick. Performs no I/O.
class Handover {
 public:
  /// A drain moves all viewers within this time.
  static constexpr Duration kDrainDuration = 3s;
  /// A viewer is not moved for balance within this time of connecting.
  static constexpr Duration kStayMin = 3s;

  /// `loop_count` is the number of viewer loops of the router.
  Handover(uint64_t seed, uint32_t loop_count) : random_(seed), loop_count_(loop_count) {}

  void set_plan(HandoverPlan plan, Instant now);
  /// Returns false in a drain while no other router has room.
  [[nodiscard]] bool is_draining() const { return plan_.is_draining && !plan_.targets.empty(); }
  [[nodiscard]] bool is_evicted() const { return plan_.is_evicted; }

  /// Starts a period that ends at `end_time`. Call consider_viewer() for each of the loop's
  /// `viewer_count` viewers next.
  void start_period(size_t viewer_count, Instant now, Instant end_time);
  void consider_viewer(const Viewer& viewer, Instant now);

  /// Returns the next viewer to move, if it is due. Moves are spread evenly over the period.
  [[nodiscard]] std::optional<StreamId> take_due_viewer(Instant now);
  [[nodiscard]] Instant get_next_move_time() const {
    return stream_ids_.empty() ? kNever : next_move_at_;
  }
  /// Returns the URL for a viewer from take_due_viewer(), or nothing if it stays.
  [[nodiscard]] std::string_view select_move_url(const Viewer& viewer);
  /// Returns the URL for a viewer that this router refuses; empty if no other router has room.
  /// `audience_size` is the number of viewers of `arena_id` on this loop.
  [[nodiscard]] std::string_view select_refusal_url(ArenaId arena_id, uint32_t audience_size,
                                                    Priority priority) {
    if (priority == kStudentPriority && !plan_.overflow_url.empty()) {
      return plan_.overflow_url;
    }
    return select_url(arena_id, audience_size, priority, &HandoverTarget::room);
  }

 private:
  std::string_view select_url(ArenaId arena_id, uint32_t audience_size, Priority priority,
                              double HandoverTarget::* weight);

  Random random_;
  uint32_t loop_count_;
  HandoverPlan plan_;
  Instant drain_end_time_ = kNever;
  /// Only an eviction's first period moves students, so one that reaches no other router can stay.
  bool is_eviction_pending_ = false;
  bool is_moving_students_ = false;
  /// The viewers to move in the current period; at most all of the loop's.
  std::deque<StreamId> stream_ids_;
  /// The chance of each spectator to be moved for balance in the current period.
  double move_probability_ = 0;
  /// The considered spectators that connected more and less than kStayMin ago.
  uint32_t settled_count_ = 0;
  uint32_t newcomer_count_ = 0;
  Instant period_end_time_{};
  Instant next_move_at_{};
};

}  // namespace tickarena
