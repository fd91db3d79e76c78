#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <utility>

#include "base/ids.hpp"
#include "base/time.hpp"
#include "proto/cluster.pb.h"

namespace tickarena {

/// Selects the sequencer from which to request a map that the controller's leader has not
/// delivered. Performs no I/O.
class MapOffers {
 public:
  /// The time that the controller's leader has to deliver an offered map.
  static constexpr Duration kOfferDelay = 250ms;
  static constexpr Duration kRequestInterval = 500ms;

  /// `map` is the node's own.
  explicit MapOffers(const pb::ClusterMap& map) : map_(map) {}

  void add_offer(NodeId node_id, const pb::MapOffer& offer, Instant now) {
    Offer& recorded = offers_[node_id];
    if (!is_newer(recorded)) {
      recorded.due_time = now + kOfferDelay;
    }
    recorded.position = {offer.term(), offer.sequence()};
    recorded.lacks_access_state = !offer.has_keys();
  }

  /// Returns true, once per offer, if `node_id` has offered a newer map without its revocations
  /// and key states, as release 0.4.0 does.
  [[nodiscard]] bool take_offer_without_access_state(NodeId node_id) {
    const auto offer = offers_.find(node_id);
    return offer != offers_.end() && is_newer(offer->second) &&
           std::exchange(offer->second.lacks_access_state, false);
  }

  void remove_offer(NodeId node_id) { offers_.erase(node_id); }

  /// Returns the sequencer to ask now. If it does not answer, the next request goes to another one.
  [[nodiscard]] std::optional<NodeId> take_due_offer(Instant now) {
    std::erase_if(offers_, [this](const auto& entry) { return !is_newer(entry.second); });
    const auto offer = std::ranges::min_element(
        offers_, {}, [](const auto& entry) { return entry.second.due_time; });
    if (offer == offers_.end() || now < std::max(offer->second.due_time, next_request_time_)) {
      return std::nullopt;
    }
    next_request_time_ = offer->second.due_time = now + kRequestInterval;
    return offer->first;
  }

 private:
  struct Offer {
    /// The term and sequence.
    std::pair<uint64_t, uint64_t> position;
    Instant due_time{};
    bool lacks_access_state = false;
  };

  [[nodiscard]] bool is_newer(const Offer& offer) const {
    return offer.position > std::pair(map_.term(), map_.sequence());
  }

  const pb::ClusterMap& map_;
  std::map<NodeId, Offer> offers_;
  Instant next_request_time_{};
};

}  // namespace tickarena
