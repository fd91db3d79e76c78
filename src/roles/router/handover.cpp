#include "roles/router/handover.hpp"

#include <algorithm>

#include "cluster/cluster_health.hpp"
#include "cluster/eviction.hpp"
#include "cluster/router_affinity.hpp"
#include "proto/cluster.pb.h"

namespace tickarena {
namespace {

/// The spectators that one loop serves at four ticks per write.
constexpr double kViewersPerLoopMax = 6'000;
/// Leaves a margin for the viewers that a load report does not show yet.
constexpr double kCapacityShare = 0.95;
/// Below this utilization every spectator gets a write per tick, so moving some would gain nothing.
constexpr double kBalancedUtilizationMin = 0.25;
/// A router keeps up to this multiple of its even share.
constexpr double kImbalanceMax = 1.15;
/// The fraction of the surplus that moves in one period. It is small because load reports lag.
constexpr double kBalanceGain = 0.25;
/// Bounds the moves of a loop for balance, and with them the handshakes on other routers.
constexpr Duration kBalanceIntervalMin = 2ms;
/// A few viewers are drained faster than Handover::kDrainDuration demands.
constexpr Duration kDrainIntervalMax = 5ms;
/// Most students only promote their standby, so an eviction can be much faster than a drain.
constexpr Duration kEvictionInterval = 200us;
/// No student leaves an evicted router unless another one uses less of its cores and main loop.
constexpr double kEvictionUtilizationMax = 0.6;

double get_viewer_limit(const pb::NodeLoad& load) {
  return std::min(kCapacityShare * load.viewer_capacity(),
                  kViewersPerLoopMax * std::max(load.viewer_loop_count(), 1U));
}

bool has_room(const pb::NodeEntry* node) {
  return node->load().viewer_count() < get_viewer_limit(node->load()) &&
         !node->load().is_overloaded();
}

std::string get_view_url(const pb::NodeEntry& node) {
  return node.description().client_url() + "/v1/view";
}

std::string find_drained_router_url(const pb::ClusterMap& map, NodeId own_id) {
  const auto found = std::ranges::find_if(map.nodes(), [&](const pb::NodeEntry& node) {
    return node.description().role() == pb::NODE_ROLE_ROUTER &&
           node.description().node_id() != own_id.value && node.is_alive() &&
           node.is_drain_requested() && !node.load().is_stopping() && has_room(&node) &&
           is_ready_for_handover(map, node, own_id);
  });
  return found == map.nodes().end() ? "" : get_view_url(*found);
}

}  // namespace

HandoverPlan make_handover_plan(const pb::ClusterMap& map, NodeId own_id,
                                const std::vector<NodeId>& peer_ids, bool is_draining) {
  std::vector<NodeId> sorted_ids = peer_ids;
  std::ranges::sort(sorted_ids);
  std::vector<const pb::NodeEntry*> routers;
  double total_viewer_count = 0;
  double total_limit = 0;
  for (const pb::NodeEntry& node : map.nodes()) {
    if (const NodeId node_id{node.description().node_id()};
        node_id == own_id || (std::ranges::binary_search(sorted_ids, node_id) &&
                              is_ready_for_handover(map, node, own_id))) {
      routers.push_back(&node);
      total_viewer_count += node.load().viewer_count();
      total_limit += get_viewer_limit(node.load());
    }
  }
  HandoverPlan plan{.neighborhoods = {map, pb::NODE_ROLE_ROUTER}, .is_draining = is_draining};
  bool has_spare_cpu = false;
  for (const pb::NodeEntry* node : routers) {
    const NodeId node_id{node->description().node_id()};
    const double viewer_count = node->load().viewer_count();
    const double limit = get_viewer_limit(node->load());
    const double even_share = total_viewer_count * limit / std::max(total_limit, 1.0);
    if (node_id == own_id) {
      plan.is_evicted = is_evicted(node) && !is_draining;
      if (viewer_count > std::max(kBalancedUtilizationMin * limit, kImbalanceMax * even_share)) {
        plan.surplus_fraction = 1 - even_share / viewer_count;
      }
    } else if (has_room(node) && (is_draining || !is_evicted(node))) {
      const pb::NodeLoad& load = node->load();
      has_spare_cpu |=
          load.main_loop_utilization() < kEvictionUtilizationMax &&
          load.busy_core_count() <
              kEvictionUtilizationMax * std::min(load.core_count(), load.viewer_loop_count() + 1);
      plan.targets.push_back({.node_id = node_id,
                              .url = get_view_url(*node),
                              .room = limit - viewer_count,
                              .deficit = even_share - viewer_count});
    }
  }
  plan.is_evicted &= has_spare_cpu;
  // A drained router admits viewers under the same condition, so it does not redirect them back.
  if (std::ranges::none_of(routers, has_room)) {
    plan.overflow_url = find_drained_router_url(map, own_id);
  }
  return plan;
}

void Handover::set_plan(HandoverPlan plan, Instant now) {
  const bool was_draining = is_draining();
  is_eviction_pending_ = plan.is_evicted && (is_eviction_pending_ || !plan_.is_evicted);
  plan_ = std::move(plan);
  if (is_draining() != was_draining) {
    stream_ids_.clear();
    drain_end_time_ = now + kDrainDuration;
  }
}

void Handover::start_period(size_t viewer_count, Instant now, Instant end_time) {
  is_moving_students_ = std::exchange(is_eviction_pending_, false) ||
                        (is_moving_students_ && is_evicted() && !stream_ids_.empty());
  stream_ids_.clear();
  next_move_at_ = now;
  settled_count_ = 0;
  newcomer_count_ = 0;
  period_end_time_ = is_draining() ? std::max(end_time, drain_end_time_) : end_time;
  const auto move_count_max = static_cast<double>((end_time - now) / kBalanceIntervalMin);
  move_probability_ = std::min(kBalanceGain * plan_.surplus_fraction,
                               move_count_max / static_cast<double>(viewer_count + 1));
}

void Handover::consider_viewer(const Viewer& viewer, Instant now) {
  if (is_moving_students_) {
    if (viewer.audience != nullptr && viewer.priority == kStudentPriority && !viewer.is_standby() &&
        !viewer.is_pinned) {
      stream_ids_.push_back(viewer.stream_id);
    }
    return;
  }
  if (viewer.audience == nullptr || (!is_draining() && move_probability_ == 0)) {
    return;
  }
  if (viewer.priority == kStudentPriority) {
    if (is_draining()) {
      stream_ids_.push_front(viewer.stream_id);
    }
    return;
  }
  const bool is_settled = now >= viewer.connected_at + kStayMin;
  ++(is_settled ? settled_count_ : newcomer_count_);
  const bool is_movable = !viewer.is_pinned && viewer.blocked_since == kNever &&
                          !viewer.snapshot_reason && is_settled &&
                          get_spread_router_count(viewer.audience->viewer_count * loop_count_) > 1;
  if (is_draining() || (is_movable && random_.draw_fraction() < move_probability_)) {
    stream_ids_.push_back(viewer.stream_id);
  }
}

std::optional<StreamId> Handover::take_due_viewer(Instant now) {
  // In a surge the load reports are outdated, and the target might refuse a viewer who was live.
  if (!is_draining() && newcomer_count_ > settled_count_ / 3) {
    stream_ids_.clear();
  }
  if (now < get_next_move_time()) {
    return std::nullopt;
  }
  const Duration interval = is_moving_students_
                                ? kEvictionInterval
                                : (period_end_time_ - next_move_at_) / std::ssize(stream_ids_);
  next_move_at_ += is_draining() ? std::min(interval, kDrainIntervalMax) : interval;
  const StreamId stream_id = stream_ids_.front();
  stream_ids_.pop_front();
  return stream_id;
}

std::string_view Handover::select_move_url(const Viewer& viewer) {
  return select_url(
      viewer.audience->arena_id, viewer.audience->viewer_count, viewer.priority,
      is_draining() || is_moving_students_ ? &HandoverTarget::room : &HandoverTarget::deficit);
}

/// Chooses as gateways do: among the first routers of the arena's order, so that a class stays
/// together and a large audience spreads.
std::string_view Handover::select_url(ArenaId arena_id, uint32_t audience_size, Priority priority,
                                      double HandoverTarget::* weight) {
  std::vector<const HandoverTarget*> targets;
  for (const HandoverTarget& target : plan_.targets) {
    if (target.*weight > 0) {
      targets.push_back(&target);
    }
  }
  std::ranges::sort(targets, {}, [&](const HandoverTarget* target) {
    return get_affinity_key(plan_.neighborhoods, arena_id, target->node_id);
  });
  size_t spread_count = get_spread_router_count(uint64_t{audience_size} * loop_count_);
  if (priority == kStudentPriority) {
    spread_count = std::min(spread_count, kFirstTierRouterCount);
  }
  targets.resize(std::min(targets.size(), spread_count));

  std::string_view url;
  double total_weight = 0;
  for (const HandoverTarget* target : targets) {
    total_weight += target->*weight;
    if (random_.draw_fraction() * total_weight < target->*weight) {
      url = target->url;
    }
  }
  return url;
}

}  // namespace tickarena
