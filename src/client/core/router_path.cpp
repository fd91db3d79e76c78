#include "client/core/router_path.hpp"

#include <utility>

#include "base/coverage.hpp"

namespace tickarena::client {
namespace {

/// ClockOffset's bound loosens by 1 ms per second between probes.
constexpr Duration kLiveProbeInterval = 5s;
constexpr Duration kStaleProbeInterval = 500ms;

SessionOptions offset_seed(SessionOptions options, PathIndex index) {
  options.seed += index;
  return options;
}

}  // namespace

RouterPath::RouterPath(PathIndex index, Socket& socket, SessionOptions options, PathOwner& owner)
    : Session(socket, offset_seed(std::move(options), index)), index_(index), owner_(owner) {}

void RouterPath::subscribe(Instant now, const ViewCursor& cursor, bool is_standby) {
  stream_.delivery = is_standby ? protocol::Delivery::kStandby : protocol::Delivery::kEveryTick;
  stream_.activated_at = now;
  protocol::Subscribe message{.token = get_options().token,
                              .resume_generation = cursor.get_generation(),
                              .is_standby = is_standby};
  if (const auto& header = cursor.get_header()) {
    if (!is_standby) {
      record_coverage("client.view_resume");
    }
    message.resume_tick = stream_.tick = header->tick;
    // A hash that cannot match asks for a snapshot that is not older than the tick.
    message.resume_view_hash = cursor.can_resume() ? header->view_hash : ~header->view_hash;
  }
  send_message(message);
  send_clock_probe(now);
}

void RouterPath::set_delivery(Instant now, protocol::Delivery delivery, const ViewCursor& cursor) {
  if (delivery == stream_.delivery) {
    return;
  }
  if (!is_active()) {
    stream_.activated_at = now;
    if (stream_.state == protocol::StreamState::kLive) {
      stream_.state.reset();
    }
  }
  stream_.delivery = delivery;
  send_message(protocol::SetDelivery{delivery, cursor.get_header()->tick,
                                     cursor.get_header()->view_hash, cursor.get_generation()});
}

void RouterPath::record_update(Instant now, Tick tick, std::optional<Instant> router_closed_at) {
  mark_established(now);
  stream_.state = stream_.state.value_or(protocol::StreamState::kLive);
  stream_.tick = tick;
  stream_.router_closed_at = router_closed_at;
  convert_closed_at(now);
}

void RouterPath::handle_probe_answer(Instant now, const protocol::ProbeAnswer& answer) {
  if (!is_active()) {
    mark_established(now);
  }
  if (const std::optional<Instant> sent_at = accept_probe_answer(now, answer)) {
    stream_.clock_probe_sent_at = *sent_at;
    stream_.clock_offset.add_probe(*sent_at, answer.server_time, now);
    convert_closed_at(now);
  }
}

void RouterPath::on_clock_suspended(Instant now) {
  record_coverage("client.clock_suspended");
  stream_.clock_offset = {};
  stream_.closed_at.reset();
  if (is_connected()) {
    send_clock_probe(now);
  }
}

void RouterPath::handle_disconnected(Instant now) {
  stream_ = {};
  owner_.on_path_disconnected(now, *this);
}

Instant RouterPath::handle_timers(Instant now) {
  if (!is_connected() || has_unanswered_probe()) {
    return kNever;
  }
  const Instant probe_at = stream_.clock_probe_sent_at +
                           (is_stale_ && is_active() ? kStaleProbeInterval : kLiveProbeInterval);
  if (now < probe_at) {
    return probe_at;
  }
  send_clock_probe(now);
  return kNever;
}

Instant RouterPath::get_input_expected_since() const {
  const bool awaits_admission =
      stream_.state == protocol::StreamState::kOverloaded && stream_.tick == Tick{};
  if (is_active() && !awaits_admission) {
    return stream_.activated_at;
  }
  // A lone probe is retransmitted only after a timeout, and nothing waits for a standby.
  return has_unanswered_probe() ? stream_.clock_probe_sent_at + get_options().connect_timeout
                                : kNever;
}

void RouterPath::send_clock_probe(Instant now) {
  stream_.clock_probe_sent_at = now;
  send_probe(now);
}

void RouterPath::convert_closed_at(Instant now) {
  stream_.closed_at = stream_.router_closed_at
                          ? stream_.clock_offset.convert_to_local(*stream_.router_closed_at)
                          : std::nullopt;
  // The conversion is a lower bound of a past time, unless the local clock has stopped.
  if (stream_.closed_at && *stream_.closed_at > now + kTickPeriod) {
    owner_.on_clock_suspended(now, *stream_.closed_at - now);
  }
}

}  // namespace tickarena::client
