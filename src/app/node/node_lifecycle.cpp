#include "app/node/node_lifecycle.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/coverage.hpp"
#include "base/limits.hpp"
#include "cluster/cluster_health.hpp"
#include "roles/router/router.hpp"

namespace tickarena {
namespace {

constexpr Duration kCheckInterval = 20ms;
/// Covers a fresh load report, the successors' elections, and the last messages to clients.
constexpr Duration kExitDelay = 300ms;

}  // namespace

NodeLifecycle::NodeLifecycle(Environment& environment, ClusterClient& cluster, LogHost* log_host,
                             Router* router)
    : environment_(environment), cluster_(cluster), log_host_(log_host), router_(router) {
  cluster.add_observer(*this);
  environment.add_poller(*this);
}

void NodeLifecycle::begin_stop(Task on_stopped) {
  spdlog::info("stopping: handing over this node's work");
  on_stopped_ = std::move(on_stopped);
  next_check_time_ = environment_.get_time();
  stop_deadline_ = next_check_time_ + kStopTimeout;
  exit_time_ = next_check_time_ + kExitDelay;
  cluster_.announce_stop();
  on_map_changed();
}

void NodeLifecycle::on_map_changed() {
  if (is_draining_ != cluster_.is_draining()) {
    is_draining_ = !is_draining_;
    spdlog::info(is_draining_ ? "the node is draining" : "the drain is cancelled");
    if (router_ != nullptr) {
      router_->set_draining(is_draining_);
    }
  }
}

Instant NodeLifecycle::poll() {
  const Instant now = environment_.get_time();
  if (now < next_check_time_) {
    return next_check_time_;
  }
  next_check_time_ = now + kCheckInterval;
  if (has_work_to_hand_over()) {
    exit_time_ = now + kExitDelay;
  }
  if (now >= std::min(exit_time_, stop_deadline_)) {
    if (now < exit_time_) {
      spdlog::warn("stopping with work left after {} ms", to_milliseconds(kStopTimeout));
    }
    record_coverage("node.stopped");
    next_check_time_ = kNever;
    on_stopped_();
  }
  return next_check_time_;
}

bool NodeLifecycle::has_work_to_hand_over() const {
  if (log_host_ != nullptr) {
    return log_host_->has_pending_handover();
  }
  const pb::ClusterMap& map = cluster_.get_map();
  const pb::NodeDescription& own = cluster_.get_description();
  const pb::NodeLoad& load = cluster_.get_load();
  const size_t required_count = own.role() == pb::NODE_ROLE_SIMULATOR ? limits::kReplicaCount : 1;
  // While the whole cluster stops, the map is out of date and no partition has a leader.
  const bool has_leader = std::ranges::any_of(map.partitions(), [&](const auto& partition) {
    return cluster_.find_known_leader({partition.partition_id()}).has_value();
  });
  return load.replica_count() + load.viewer_count() + load.session_count() > 0 && has_leader &&
         count_nodes_in_service(map, own.role(), {own.node_id()}) >= required_count;
}

}  // namespace tickarena
