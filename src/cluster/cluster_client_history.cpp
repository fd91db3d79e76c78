// The part of ClusterClient that follows one cluster history and refuses the messages of others.

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "cluster/cluster_client.hpp"

namespace tickarena {

ClusterHistoryId ClusterClient::get_history_id() const {
  return history_store_ != nullptr ? history_store_->get_history_id() : history_id_;
}

bool ClusterClient::admit_message(NodeId node_id, const pb::ClusterMessage& message) {
  const ClusterHistoryId history_id{message.has_map() ? message.map().cluster_history_id()
                                                      : message.cluster_history_id()};
  if (history_id == kNoHistory) {
    return true;
  }
  peer_history_ids_[node_id] = history_id;
  const bool is_current = message.announcement().is_leader() &&
                          message.announcement().partition_id() == kControllerPartitionId.value;
  if (history_store_ != nullptr && (is_current || message.has_map())) {
    history_store_->observe_history(history_id, is_current);
  } else if (history_store_ == nullptr && history_id != history_id_ &&
             (is_current || (message.has_map() && history_id_ == kNoHistory))) {
    const bool had_history = std::exchange(history_id_, history_id) != kNoHistory;
    if (hosts_.is_committed() && hosts_.get_list().cluster_history_id() != history_id.value) {
      hosts_.expire_list();
    }
    if (had_history || std::ranges::any_of(peer_history_ids_, [&](const auto& entry) {
          return !are_histories_compatible(entry.second, history_id);
        })) {
      leave_history();
      return false;
    }
  }
  const bool is_compatible = are_histories_compatible(history_id, get_history_id());
  if (is_current) {
    foreign_controller_id_ = is_compatible ? std::nullopt : std::optional(node_id);
  }
  if (!is_compatible) {
    network_.restrict_link(node_id);
    // The other members of this node's partitions may need its answers to recover.
    if (foreign_controller_id_ == node_id && message.has_map()) {
      links_.connect_foreign_mesh(message.map());
    }
  }
  return is_compatible;
}

void ClusterClient::leave_history() {
  spdlog::warn(
      "the sequencers have cluster_history_id={:x}; discarding all state of other histories",
      history_id_.value);
  map_.Clear();
  map_source_id_.reset();
  links_.apply_map();
  term_ends_ = {};
  retained_state_ = {};
  rollback_detector_ = {};
  discard_derived_state();
}

void ClusterClient::discard_derived_state() {
  leaders_.clear();
  // That ends all subscriptions and sessions, and makes the sequencers repeat their announcements.
  for (const NodeId node_id : network_.get_connected_nodes()) {
    network_.reset_link(node_id);
  }
  for (ClusterObserver* observer : observers_) {
    observer->on_history_changed();
  }
}

}  // namespace tickarena
