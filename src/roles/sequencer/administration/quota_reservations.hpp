#pragma once

#include <deque>
#include <string>

#include "base/time.hpp"
#include "roles/sequencer/administration/arena_responder.hpp"

namespace tickarena {

/// The requests in progress on all gateways that count toward a quota.
class QuotaReservations {
 public:
  void handle_request(const pb::QuotaReservationRequest& request, const ArenaResponder& responder,
                      Instant now) {
    std::erase_if(reservations_, [&](const Reservation& reservation) {
      return now >= reservation.expiry_time ||
             (request.is_release() && reservation.id == request.reservation_id());
    });
    size_t earlier_count = 0;
    auto position = reservations_.begin();
    for (; position != reservations_.end() && position->id != request.reservation_id();
         ++position) {
      earlier_count += position->key == request.key() && position->responder.is_connected() ? 1 : 0;
    }
    if (position == reservations_.end() && !request.is_release()) {
      reservations_.push_back(
          {request.reservation_id(), request.key(), responder, now + kLifetime});
      if (reservations_.size() > kCountMax) {
        reservations_.pop_front();
      }
    }
    pb::ArenaResponse response;
    response.set_earlier_reservation_count(earlier_count);
    responder.send(std::move(response));
  }

 private:
  /// Ends a reservation whose release was lost.
  static constexpr Duration kLifetime = 30s;
  /// A further reservation replaces the oldest.
  static constexpr size_t kCountMax = 4096;

  struct Reservation {
    uint64_t id = 0;
    std::string key;
    ArenaResponder responder;
    Instant expiry_time;
  };

  /// Oldest first.
  std::deque<Reservation> reservations_;
};

}  // namespace tickarena
