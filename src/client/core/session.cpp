#include "client/core/session.hpp"

#include <algorithm>
#include <utility>

#include "base/coverage.hpp"
#include "client/core/path_interfaces.hpp"

namespace tickarena::client {
namespace {

constexpr Duration kBackoffMin = 50ms;
constexpr Duration kBackoffMax = 2s;
constexpr uint32_t kBackoffDoublingsMax = 6;
/// A server that refuses repeatedly is retried after up to 1 + 4 times its retry time.
constexpr uint32_t kRetryDoublingsMax = 2;
/// Before the next URL, while some have not been tried.
constexpr Duration kFailoverSpread = 5ms;
constexpr Duration kRejoinIntervalMin = 2s;
constexpr Duration kRejoinIntervalMax = 6s;
constexpr uint32_t kTimeoutDoublingsMax = 3;
/// A connection that served this long resets the backoff, and the doubling of timeouts.
constexpr Duration kBackoffResetAge = 1s;
constexpr Duration kTimeoutResetAge = 20s;
/// Between probes of a server that answers them but sends nothing else.
constexpr Duration kIdleProbeInterval = 750ms;
/// A deadline that is noticed this late means that the client itself did not run, so the server's
/// answer may be waiting unread.
constexpr Duration kLocalStall = 100ms;
constexpr Duration kRoundTripTimeMax = 1s;

}  // namespace

Session::Session(Socket& socket, SessionOptions options)
    : socket_(socket), options_(std::move(options)), random_(options_.seed) {}

void Session::on_socket_opened(Instant now) {
  state_ = State::kOpen;
  last_input_at_ = now;
  is_idle_ = false;
  handle_connected(now);
}

void Session::on_socket_message(Instant now, ByteView message) {
  last_input_at_ = now;
  is_idle_ = false;
  has_received_message_ = true;
  liveness_deadline_ = kNever;
  handle_message(now, message);
}

void Session::on_socket_closed(Instant now) {
  record_coverage("client.connection_lost");
  schedule_attempt(now, {});
}

Instant Session::poll(Instant now) {
  // The second step can end the connection, whose deadline is therefore read again after it.
  poll_connection(now);
  const Instant deadline = handle_timers(now);
  return std::min(deadline, poll_connection(now));
}

void Session::set_credentials(std::string token, std::vector<std::string> urls) {
  options_.token = std::move(token);
  const bool was_unreachable = std::exchange(unreachable_count_, 0) >= options_.urls.size();
  // A round of the servers continues, or repeated joins would keep it from the last ones.
  const auto next_url =
      was_unreachable || state_ == State::kFailed
          ? urls.end()
          : std::ranges::find(urls, options_.urls[next_url_index_ % options_.urls.size()]);
  next_url_index_ = next_url == urls.end() ? 0 : static_cast<size_t>(next_url - urls.begin());
  options_.urls = std::move(urls);
  if (state_ == State::kFailed || (state_ == State::kWaiting && was_unreachable)) {
    failure_.reset();
    state_ = State::kWaiting;
    attempt_deadline_ = Instant::min();
  }
}

void Session::send_probe(Instant now) {
  probe_sent_at_ = now;
  send_message(protocol::Probe{++probe_id_});
}

std::optional<Instant> Session::accept_probe_answer(Instant now,
                                                    const protocol::ProbeAnswer& answer) {
  is_idle_ = true;
  if (answer.probe_id != probe_id_ || !probe_sent_at_) {
    return std::nullopt;
  }
  round_trip_time_ = std::min(now - *probe_sent_at_, kRoundTripTimeMax);
  return std::exchange(probe_sent_at_, std::nullopt);
}

void Session::mark_established(Instant now) {
  if (!established_at_) {
    established_at_ = now;
    rejecting_url_.clear();
  }
}

void Session::reconnect(Instant now, Duration delay, std::string_view url) {
  redirect_url_ = url;
  socket_.close();
  schedule_attempt(now, delay);
}

void Session::handle_error(Instant now, const protocol::ConnectionError& error) {
  const bool is_unconfirmed = options_.confirms_token_errors && options_.urls.size() > 1 &&
                              depends_on_key_or_clock(error.code) &&
                              (rejecting_url_.empty() || rejecting_url_ == url_);
  if (is_unconfirmed) {
    rejecting_url_ = url_;
  }
  if (protocol::is_retryable(error.code) || is_unconfirmed) {
    reconnect(now);
    return;
  }
  failure_ = Error{error.code, std::string(error.message)};
  socket_.close();
  schedule_attempt(now, {});
}

void Session::open_socket(Instant now) {
  if (redirect_url_ == get_excluded_url()) {
    redirect_url_.clear();
  }
  if (!redirect_url_.empty()) {
    url_ = std::exchange(redirect_url_, {});
  } else if (!options_.urls.empty()) {
    // After a redirect the next URL may be the one that just failed, at the cost of a timeout.
    for (const std::string_view skipped_url : {std::string_view(url_), get_excluded_url()}) {
      if (options_.urls[next_url_index_ % options_.urls.size()] == skipped_url) {
        ++next_url_index_;
      }
    }
    url_ = options_.urls[next_url_index_++ % options_.urls.size()];
  } else {
    failure_ = Error{ErrorCode::kUnavailable, "urls is empty: no server is available"};
    schedule_attempt(now, {});
    return;
  }
  state_ = State::kConnecting;
  attempt_deadline_ = now + scale_timeout(options_.connect_timeout);
  socket_.connect(url_);
}

void Session::schedule_attempt(Instant now, Duration delay) {
  const Duration age = established_at_ ? now - *established_at_ : Duration{};
  record_reachability(now);
  Duration spread = delay;
  if (age >= kBackoffResetAge) {
    failure_count_ = 0;
    // A server that moves its clients to another one paces them itself.
    if (redirect_url_.empty()) {
      spread = std::max(spread, options_.reconnect_spread);
      delay += options_.reconnect_delay;
    }
  } else if (unreachable_count_ > 0 && unreachable_count_ < options_.urls.size()) {
    spread = kFailoverSpread;
  } else {
    spread = std::max(std::min(kBackoffMin * (1 << failure_count_), kBackoffMax),
                      delay * (1 << std::min(failure_count_, kRetryDoublingsMax)));
    failure_count_ = std::min(failure_count_ + 1, kBackoffDoublingsMax);
  }
  state_ = failure_ ? State::kFailed : State::kWaiting;
  attempt_deadline_ = now + delay + random_.draw_duration({}, spread);
  established_at_.reset();
  probe_sent_at_.reset();
  liveness_deadline_ = kNever;
  handle_disconnected(now);
}

void Session::record_reachability(Instant now) {
  unreachable_count_ = std::exchange(has_received_message_, false) ? 0 : unreachable_count_ + 1;
  if (unreachable_count_ >= options_.urls.size() && now >= next_rejoin_at_ && !failure_) {
    needs_rejoin_ = true;
    next_rejoin_at_ = now + random_.draw_duration(kRejoinIntervalMin, kRejoinIntervalMax);
  }
}

void Session::handle_timeout(Instant now) {
  record_coverage("client.server_timeout");
  reconnect(now);
  timeout_count_ = std::min(timeout_count_ + 1, kTimeoutDoublingsMax);
}

Instant Session::poll_connection(Instant now) {
  if (state_ == State::kOpen) {
    const Instant deadline = poll_liveness(now);
    if (state_ == State::kOpen) {
      return deadline;
    }
  }
  if (state_ == State::kConnecting && now >= attempt_deadline_) {
    handle_timeout(now);
  }
  if (state_ == State::kWaiting && now < deferred_until_) {
    return deferred_until_;
  }
  if (state_ == State::kWaiting && now >= attempt_deadline_) {
    open_socket(now);
  }
  return state_ == State::kFailed ? kNever : attempt_deadline_;
}

Instant Session::poll_liveness(Instant now) {
  if (established_at_ && now - *established_at_ >= kTimeoutResetAge) {
    timeout_count_ = 0;
  }
  if (liveness_deadline_ == kNever) {
    const Instant expected_since = get_input_expected_since();
    if (expected_since == kNever) {
      return kNever;
    }
    const Duration silence = is_idle_ && last_input_at_ >= expected_since
                                 ? std::max(kIdleProbeInterval, options_.silence_timeout)
                                 : options_.silence_timeout;
    const Instant probe_at = std::max(expected_since, last_input_at_) + silence;
    if (now < probe_at) {
      return probe_at;
    }
    if (!has_unanswered_probe()) {
      send_probe(now);
    }
    const Duration timeout = established_at_ ? options_.probe_timeout : options_.connect_timeout;
    liveness_deadline_ = now + scale_timeout(timeout) + 2 * round_trip_time_;
    was_stalled_ = false;
  } else if (now >= liveness_deadline_ + kLocalStall && !std::exchange(was_stalled_, true)) {
    liveness_deadline_ = now + kLocalStall;
  } else if (now >= liveness_deadline_) {
    handle_timeout(now);
  }
  return liveness_deadline_;
}

Duration Session::scale_timeout(Duration timeout) const {
  return timeout * (1 << timeout_count_);
}

}  // namespace tickarena::client
