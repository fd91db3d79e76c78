#include "client/native/client_host.hpp"

#include <algorithm>

namespace tickarena {
namespace {

/// Holds the snapshot of the largest arena.
constexpr size_t kServerMessageBytesMax = size_t{8} << 20;
/// The wall clock has a resolution of one second.
constexpr Duration kSuspensionMin = 1100ms;

Duration get_wall_clock_lead(const Environment& environment, Instant now) {
  return environment.get_wall_time().time_since_epoch() - now.time_since_epoch();
}

}  // namespace

ClientHost::ClientHost(Environment& environment)
    : environment_(environment),
      transport_(environment, {.message_bytes_max = kServerMessageBytesMax}, *this),
      wall_clock_lead_(get_wall_clock_lead(environment, environment.get_time())) {
  environment.add_poller(*this);
}

void ClientHost::on_websocket_opened(StreamId stream_id) {
  SessionDriver& driver = *drivers_.at(stream_id);
  driver.session_->on_socket_opened(environment_.get_time());
  driver.request_poll();
}

void ClientHost::on_websocket_message(StreamId stream_id, ByteView message) {
  SessionDriver& driver = *drivers_.at(stream_id);
  const Instant now = environment_.get_time();
  detect_clock_suspension(now);
  driver.report_clock_suspension(now);
  driver.session_->on_socket_message(now, message);
  driver.poll_session(now);
}

void ClientHost::on_websocket_closed(StreamId stream_id, uint16_t /*code*/) {
  SessionDriver& driver = *drivers_.at(stream_id);
  drivers_.erase(stream_id);
  driver.stream_id_.reset();
  driver.session_->on_socket_closed(environment_.get_time());
  driver.request_poll();
}

Instant ClientHost::poll() {
  const Instant now = environment_.get_time();
  if (!timers_.empty() && timers_.begin()->first <= now) {
    detect_clock_suspension(now);
  }
  while (!timers_.empty() && timers_.begin()->first <= now) {
    timers_.begin()->second->handle_timer(now);
  }
  return timers_.empty() ? kNever : timers_.begin()->first;
}

void ClientHost::detect_clock_suspension(Instant now) {
  const Duration lead = get_wall_clock_lead(environment_, now);
  if (lead > wall_clock_lead_ + kSuspensionMin) {
    ++suspension_count_;
    wall_clock_lead_ = lead;
  }
  wall_clock_lead_ = std::min(wall_clock_lead_, lead);
}

SessionDriver::SessionDriver(ClientHost& host, StreamOptions stream_options)
    : host_(host), stream_options_(stream_options), suspension_count_(host.suspension_count_) {}

SessionDriver::~SessionDriver() {
  close();
  cancel_timer();
}

void SessionDriver::start(client::Session& session, client::ViewSession* view_session) {
  session_ = &session;
  view_session_ = view_session;
  request_poll();
}

void SessionDriver::set_reading(bool is_reading) {
  if (stream_id_) {
    host_.transport_.set_reading(*stream_id_, is_reading);
  }
}

void SessionDriver::connect(const std::string& url) {
  if (const Result<StreamId> stream_id = host_.transport_.connect(url, stream_options_)) {
    stream_id_ = *stream_id;
    host_.drivers_[*stream_id] = this;
  } else {
    has_connect_failed_ = true;
    request_poll();
  }
}

void SessionDriver::send(ByteView message) {
  if (stream_id_) {
    host_.transport_.send(*stream_id_, message);
  }
}

void SessionDriver::close() {
  has_connect_failed_ = false;
  if (const std::optional<StreamId> stream_id = std::exchange(stream_id_, std::nullopt)) {
    host_.drivers_.erase(*stream_id);
    host_.transport_.close(*stream_id);
  }
}

void SessionDriver::handle_timer(Instant now) {
  cancel_timer();
  report_clock_suspension(now);
  if (std::exchange(has_connect_failed_, false)) {
    session_->on_socket_closed(now);
  }
  poll_session(now);
}

void SessionDriver::poll_session(Instant now) {
  schedule_poll(session_->poll(now));
  if (session_->take_rejoin_request() && rejoin_task_) {
    rejoin_task_();
  }
}

void SessionDriver::report_clock_suspension(Instant now) {
  if (std::exchange(suspension_count_, host_.suspension_count_) != host_.suspension_count_ &&
      view_session_ != nullptr) {
    view_session_->on_clock_suspended(now);
  }
}

void SessionDriver::schedule_poll(Instant deadline) {
  if (session_ != nullptr && deadline < (timer_ ? (*timer_)->first : kNever)) {
    cancel_timer();
    timer_ = host_.timers_.emplace(deadline, this);
  }
}

void SessionDriver::cancel_timer() {
  if (timer_) {
    host_.timers_.erase(*std::exchange(timer_, std::nullopt));
  }
}

}  // namespace tickarena
