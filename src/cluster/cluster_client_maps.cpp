// The part of ClusterClient that orders and installs the maps that arrive.

#include <spdlog/spdlog.h>

#include "cluster/cluster_client.hpp"
#include "cluster/map_delta.hpp"

namespace tickarena {
namespace {

/// Twice the interval between sparse maps.
constexpr Duration kCurrentMapAgeMax = 2s;

}  // namespace

bool ClusterClient::is_map_current() const {
  return find_leader(kControllerPartitionId) &&
         environment_.get_time() < map_time_ + kCurrentMapAgeMax;
}

Result<void> ClusterClient::decode_map(NodeId sender_id, pb::ClusterMessage& message) {
  if (!message.has_map()) {
    return {};
  }
  const bool is_source = map_source_id_ == sender_id;
  if (message.base_sequence() == 0) {
    if (is_source) {
      map_source_id_.reset();
    }
    if (message.map().is_sparse() &&
        std::ranges::count(message.map().controller_node_ids(), sender_id.value) > 0) {
      delta_bases_[sender_id] = message.map();
    }
    return {};
  }
  pb::ClusterMap& base = is_source ? map_ : delta_bases_[sender_id];
  if (base.term() != message.map().term() || base.sequence() != message.base_sequence()) {
    return make_error(ErrorCode::kProtocolViolation, "base_sequence={} is not the link's last map",
                      message.base_sequence());
  }
  if (!is_source) {
    apply_map_delta(base, std::move(*message.mutable_map()));
    *message.mutable_map() = base;
    message.clear_base_sequence();
  }
  return {};
}

void ClusterClient::receive_map(NodeId sender_id, pb::ClusterMap&& map) {
  const std::pair position(map.term(), map.sequence());
  const std::pair current_position(map_.term(), map_.sequence());
  if (position > current_position) {
    install_map(sender_id, std::move(map));
    return;
  }
  const auto controller = leaders_.find(kControllerPartitionId);
  if (controller == leaders_.end() || controller->second != Leader{Term{map.term()}, sender_id}) {
    return;
  }
  if (position == current_position && map.is_sparse()) {
    // It may have newer loads.
    install_map(sender_id, std::move(map));
    return;
  }
  if (position == current_position) {
    unconfirmed_map_.reset();
    return;
  }
  // The sender is deposed, or all disks were rolled back. Only a majority can tell which.
  if (!std::exchange(unconfirmed_map_, std::move(map))) {
    confirm_controller([this, sender_id,
                        count = ++map_confirmation_count_](const Result<void>& confirmed) {
      if (count != map_confirmation_count_) {
        return;
      }
      if (auto older_map = std::exchange(unconfirmed_map_, std::nullopt); older_map && confirmed) {
        install_map(sender_id, std::move(*older_map));
      }
    });
  }
}

void ClusterClient::receive_offer(NodeId sender_id, pb::ClusterMessage&& message) {
  map_offers_.add_offer(sender_id, message.map_offer(), environment_.get_time());
  unmerged_offers_[sender_id] = std::move(message);
  merge_offers();
}

void ClusterClient::merge_offers() {
  const ClusterHistoryId history_id = get_history_id();
  for (auto& [sender_id, message] : std::exchange(unmerged_offers_, {})) {
    if (message.cluster_history_id() != history_id.value) {
      unmerged_offers_[sender_id] = std::move(message);
      continue;
    }
    if (description_.role() == pb::NODE_ROLE_SEQUENCER) {
      map_sender_.forward_offer(message.map_offer(), history_id);
    }
    for (ClusterObserver* observer : observers_) {
      observer->on_map_offered(message.map_offer());
    }
  }
}

void ClusterClient::retain_map_state(Term controller_term) {
  if (get_generation(controller_term) > get_generation({map_.term()})) {
    retained_state_.add_map(map_);
  }
}

void ClusterClient::install_map(NodeId sender_id, pb::ClusterMap&& map) {
  unconfirmed_map_.reset();
  retain_map_state({map.term()});
  retained_state_.drop_saved_state(map);
  pb::ClusterMap previous_map = std::exchange(map_, std::move(map));
  if (const std::optional<NodeId> source_id = std::exchange(map_source_id_, std::nullopt)) {
    delta_bases_[*source_id] = std::move(previous_map);
  }
  if (const auto base = delta_bases_.find(sender_id); base != delta_bases_.end() &&
                                                      base->second.term() == map_.term() &&
                                                      base->second.sequence() == map_.sequence()) {
    delta_bases_.erase(base);
    map_source_id_ = sender_id;
  }
  handle_map_change();
}

void ClusterClient::install_delta(pb::ClusterMap&& delta) {
  unconfirmed_map_.reset();
  apply_map_delta(map_, std::move(delta));
  retained_state_.drop_saved_state(map_);
  handle_map_change();
}

void ClusterClient::handle_map_change() {
  // The first map may have given this node its history.
  merge_offers();
  map_time_ = environment_.get_time();
  can_omit_report_ &= !map_.requests_reports();
  raise_version(map_.cluster_version());
  adopt_controller_hosts(map_.controller_hosts());
  hosts_.apply_map(map_);
  if (auto addresses = hosts_.list_addresses(); addresses != links_.get_controllers()) {
    links_.set_controllers(std::move(addresses));
  }
  if (const auto controller = leaders_.find(kControllerPartitionId); controller != leaders_.end()) {
    retain_map_state(controller->second.term);
  }
  links_.apply_map();
  if (description_.role() == pb::NODE_ROLE_SEQUENCER) {
    map_sender_.forward_map();
  }
  for (ClusterObserver* observer : observers_) {
    observer->on_map_changed();
  }
  if (holds_ticks() && !retained_state_.has_plans() && rollback_detector_.add_map(map_)) {
    spdlog::warn(
        "the sequencers' disks were rolled back to before a forced recovery; discarding all "
        "replicas and views");
    discard_derived_state();
  }
}

}  // namespace tickarena
