#include "client/native/client_host.hpp"

#include <algorithm>

#include "base/prefetch.hpp"

namespace tickarena {
namespace {

/// Holds the snapshot of the largest arena.
constexpr size_t kServerMessageBytesMax = size_t{8} << 20;
/// An estimate of the part of an observer that a frame touches.
constexpr size_t kObserverBytes = 512;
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
  DriverSocket& socket = *recipients_.at(stream_id).socket;
  socket.get_session().on_socket_opened(environment_.get_time());
  socket.driver_.request_poll();
}

void ClientHost::Recipient::prefetch_state(PrefetchStage stage) const {
  if (stage == PrefetchStage::kObject) {
    prefetch_object(driver);
    if (sends_commands) {
      prefetch_object(client);
    } else {
      prefetch_object(&client->get_view_session());
    }
    prefetch_bytes(observer, kObserverBytes);
    return;
  }
  if (stage == PrefetchStage::kHeaders && sends_commands) {
    client->get_command_session()->prefetch_oldest_command();
  }
  // A decoder does not read the elements that an encoder does.
  if (const view::View* view = client->get_view_session().get_view();
      view != nullptr && stage != PrefetchStage::kElements) {
    view->prefetch(stage);
  }
  observer->prefetch_state(stage);
}

void ClientHost::prefetch_messages(std::span<const StreamId> stream_ids) {
  ready_stream_ids_.assign(stream_ids.begin(), stream_ids.end());
  read_index_ = prefetch_index_ = 0;
  advance_prefetching(kPrefetchStageCount);
}

void ClientHost::prefetch_next_streams(StreamId stream_id) {
  while (read_index_ < ready_stream_ids_.size() && ready_stream_ids_[read_index_] != stream_id) {
    ++read_index_;
  }
  // The last stage of the next stream overlaps the system call that reads it.
  advance_prefetching(read_index_ + 1 + kPrefetchStageCount);
}

void ClientHost::advance_prefetching(size_t end_index) {
  for (; prefetch_index_ < end_index; ++prefetch_index_) {
    for (size_t stage = 0; stage < kPrefetchStageCount; ++stage) {
      if (const size_t index = prefetch_index_ - stage; index < ready_stream_ids_.size()) {
        if (const auto entry = recipients_.find(ready_stream_ids_[index]);
            entry != recipients_.end()) {
          entry->second.prefetch_state(static_cast<PrefetchStage>(stage));
        }
      }
    }
  }
}

void ClientHost::on_websocket_message(StreamId stream_id, ByteView message) {
  const Instant now = environment_.get_time();
  const bool is_first_message = receiving_driver_ == nullptr || receiving_stream_id_ != stream_id;
  if (is_first_message) {
    finish_messages();
  }
  // That poll may have closed this socket.
  const auto entry = recipients_.find(stream_id);
  if (entry == recipients_.end()) {
    return;
  }
  DriverSocket& socket = *entry->second.socket;
  if (is_first_message) {
    prefetch_next_streams(stream_id);
    receiving_driver_ = &socket.driver_;
    receiving_stream_id_ = stream_id;
    detect_clock_suspension(now);
    socket.driver_.report_clock_suspension(now);
  }
  received_at_ = now;
  socket.get_session().on_socket_message(now, message);
}

void ClientHost::finish_messages() {
  if (ClientDriver* driver = std::exchange(receiving_driver_, nullptr)) {
    driver->poll_client(received_at_);
  }
}

void ClientHost::on_websocket_closed(StreamId stream_id, uint16_t /*code*/) {
  DriverSocket& socket = *recipients_.at(stream_id).socket;
  recipients_.erase(stream_id);
  socket.stream_id_.reset();
  socket.get_session().on_socket_closed(environment_.get_time());
  socket.driver_.request_poll();
}

Instant ClientHost::poll() {
  finish_messages();
  const Instant now = environment_.get_time();
  if (timers_.find_next_deadline() <= now) {
    detect_clock_suspension(now);
  }
  while (const auto timer_index = timers_.take_expired_timer(now)) {
    drivers_[*timer_index]->handle_timer(now);
  }
  return timers_.find_next_deadline();
}

void ClientHost::detect_clock_suspension(Instant now) {
  const Duration lead = get_wall_clock_lead(environment_, now);
  if (lead > wall_clock_lead_ + kSuspensionMin) {
    suspended_duration_ += lead - wall_clock_lead_;
    wall_clock_lead_ = lead;
  }
  wall_clock_lead_ = std::min(wall_clock_lead_, lead);
}

void DriverSocket::connect(const std::string& url) {
  ClientHost& host = driver_.host_;
  if (const Result<StreamId> stream_id = host.transport_.connect(url, driver_.stream_options_)) {
    stream_id_ = *stream_id;
    host.recipients_[*stream_id] = {this, &driver_, driver_.client_, driver_.observer_,
                                    driver_.client_->get_command_session() != nullptr};
  } else {
    has_connect_failed_ = true;
    driver_.request_poll();
  }
}

void DriverSocket::send(ByteView message) {
  if (stream_id_) {
    driver_.host_.transport_.send(*stream_id_, message);
  }
}

void DriverSocket::close() {
  has_connect_failed_ = false;
  if (const std::optional<StreamId> stream_id = std::exchange(stream_id_, std::nullopt)) {
    driver_.host_.recipients_.erase(*stream_id);
    driver_.host_.transport_.close(*stream_id);
  }
}

client::Session& DriverSocket::get_session() {
  return driver_.client_->get_path(path_);
}

ClientDriver::ClientDriver(ClientHost& host, StreamOptions stream_options)
    : host_(host),
      stream_options_(std::move(stream_options)),
      timer_index_(host.timers_.add_timer()),
      suspended_duration_(host.suspended_duration_) {
  host.drivers_.resize(std::max<size_t>(host.drivers_.size(), timer_index_ + 1));
  host.drivers_[timer_index_] = this;
}

ClientDriver::~ClientDriver() {
  for (DriverSocket& socket : sockets_) {
    socket.close();
  }
  host_.timers_.remove_timer(timer_index_);
  if (host_.receiving_driver_ == this) {
    host_.receiving_driver_ = nullptr;
  }
}

void ClientDriver::start(client::ArenaClient& client, const client::ArenaObserver& observer) {
  client_ = &client;
  observer_ = &observer;
  request_poll();
}

void ClientDriver::set_reading(bool is_reading) {
  for (const DriverSocket& socket : sockets_) {
    if (socket.stream_id_) {
      host_.transport_.set_reading(*socket.stream_id_, is_reading);
    }
  }
}

void ClientDriver::handle_timer(Instant now) {
  report_clock_suspension(now);
  for (DriverSocket& socket : sockets_) {
    if (std::exchange(socket.has_connect_failed_, false)) {
      socket.get_session().on_socket_closed(now);
    }
  }
  poll_client(now);
}

void ClientDriver::poll_client(Instant now) {
  const Instant deadline = client_->poll(now);
  // A requested poll stays, because only handle_timer() reports a failed connect().
  if (host_.timers_.get_deadline(timer_index_) != Instant::min()) {
    host_.timers_.set_deadline(timer_index_, deadline);
  }
  if (client_->take_rejoin_request() && rejoin_task_) {
    rejoin_task_();
  }
}

void ClientDriver::report_clock_suspension(Instant now) {
  if (const Duration duration = host_.suspended_duration_ - suspended_duration_;
      duration > Duration{}) {
    suspended_duration_ = host_.suspended_duration_;
    client_->get_view_session().on_clock_suspended(now, duration);
  }
}

}  // namespace tickarena
