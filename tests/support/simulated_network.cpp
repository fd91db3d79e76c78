#include "support/simulated_network.hpp"

#include <utility>

#include "support/simulated_environment.hpp"

namespace tickarena {
namespace {

constexpr Duration kConnectTimeout = 5s;
constexpr DurationRange kRetransmissionInterval{10ms, 200ms};

std::string get_address_host(const std::string& address) {
  return address.substr(0, address.rfind(':'));
}

}  // namespace

void SimulatedNetwork::set_blocked(const std::string& source_host, const std::string& target_host,
                                   bool is_blocked) {
  if (is_blocked) {
    blocked_directions_.emplace(source_host, target_host);
  } else {
    blocked_directions_.erase({source_host, target_host});
  }
}

void SimulatedNetwork::set_isolated(const std::string& host, bool is_isolated) {
  if (is_isolated) {
    isolated_hosts_.insert(host);
  } else {
    isolated_hosts_.erase(host);
  }
}

void SimulatedNetwork::set_delay(const std::string& source_host, const std::string& target_host,
                                 Duration delay) {
  delays_[{source_host, target_host}] = delay;
}

void SimulatedNetwork::heal() {
  blocked_directions_.clear();
  isolated_hosts_.clear();
  delays_.clear();
  loss_shares_.clear();
}

void SimulatedNetwork::reset_random_stream(const std::string& host) {
  std::vector<Endpoint*> candidates;
  for (auto& [stream_id, endpoint] : endpoints_) {
    if (endpoint.host == host && endpoint.is_open) {
      candidates.push_back(&endpoint);
    }
  }
  if (candidates.empty()) {
    return;
  }
  Endpoint& endpoint = *candidates[random_.draw_below(candidates.size())];
  for (Endpoint* end : {&endpoint, find_endpoint(endpoint.peer_id)}) {
    if (end != nullptr) {
      end->inbound_segments.clear();
      end->peer_id = {};
      send_segment(*end, {});
    }
  }
}

Result<void> SimulatedNetwork::listen(SimulatedEnvironment& loop, const std::string& address,
                                      const StreamOptions& options, StreamHandler& handler) {
  auto& listeners = listeners_[loop.get_host() + address.substr(address.rfind(':'))];
  if (!listeners.empty() && !options.joins_listener) {
    return make_error(ErrorCode::kIoError, "cannot listen on {}: address in use", address);
  }
  listeners.push_back({&loop, options, &handler});
  return {};
}

StreamId SimulatedNetwork::connect(SimulatedEnvironment& loop, const std::string& address,
                                   const StreamOptions& options, StreamHandler& handler) {
  const Endpoint& endpoint = add_endpoint(loop, options, handler, get_address_host(address));
  const Instant now = events_.get_time();
  events_.schedule(now + draw_latency(endpoint.host, endpoint.peer_host) +
                       draw_latency(endpoint.peer_host, endpoint.host),
                   [this, stream_id = endpoint.id, address, now] {
                     attempt_connection(stream_id, address, now + kConnectTimeout);
                   });
  return endpoint.id;
}

size_t SimulatedNetwork::write(StreamId stream_id, std::span<const ByteView> buffers) {
  Endpoint* sender = find_endpoint(stream_id);
  if (sender == nullptr || !sender->is_open) {
    return 0;
  }
  Bytes data;
  for (const ByteView buffer : buffers) {
    const size_t free_bytes = sender->capacity_bytes - sender->unread_bytes - data.size();
    sender->awaits_writable |= buffer.size() > free_bytes;
    data.append(buffer.substr(0, free_bytes));
  }
  const size_t size = data.size();
  if (size == 0) {
    return 0;
  }
  sender->unread_bytes += size;
  ++write_count_;
  trace_hash_ = mix_bits(trace_hash_ + size) ^ to_nanoseconds(events_.get_time());

  Endpoint* receiver = find_endpoint(sender->peer_id);
  if (receiver == nullptr) {
    send_segment(*sender, {});  // The peer's host answers with a reset.
    return size;
  }
  if (size > 1 && random_.draw_below(16) == 0) {
    const size_t first_size = 1 + random_.draw_below(size - 1);
    send_segment(*receiver, data.substr(0, first_size));
    data.erase(0, first_size);
  }
  send_segment(*receiver, std::move(data));
  return size;
}

void SimulatedNetwork::set_reading(StreamId stream_id, bool is_reading) {
  if (Endpoint* endpoint = find_endpoint(stream_id)) {
    endpoint->is_reading = is_reading;
    schedule_delivery(*endpoint);
  }
}

void SimulatedNetwork::close(StreamId stream_id) {
  if (const Endpoint* endpoint = find_endpoint(stream_id)) {
    if (Endpoint* peer = find_endpoint(endpoint->peer_id)) {
      send_segment(*peer, {});
    }
    endpoints_.erase(stream_id);
  }
}

void SimulatedNetwork::remove_loop(const SimulatedEnvironment& loop, bool notifies_peers) {
  for (auto& [address, listeners] : listeners_) {
    std::erase_if(listeners, [&](const Listener& listener) { return listener.loop == &loop; });
  }
  std::vector<StreamId> stream_ids;
  for (const auto& [stream_id, endpoint] : endpoints_) {
    if (endpoint.loop == &loop) {
      stream_ids.push_back(stream_id);
    }
  }
  for (const StreamId stream_id : stream_ids) {
    // Bytes that the dead process wrote may never leave its host.
    if (Endpoint* peer = find_endpoint(endpoints_.at(stream_id).peer_id)) {
      auto& segments = peer->inbound_segments;
      segments.resize(random_.draw_below(segments.size() + 1));
    }
    if (notifies_peers) {
      close(stream_id);
    } else {
      endpoints_.erase(stream_id);
    }
  }
}

SimulatedNetwork::Endpoint& SimulatedNetwork::add_endpoint(SimulatedEnvironment& loop,
                                                           const StreamOptions& options,
                                                           StreamHandler& handler,
                                                           const std::string& peer_host) {
  last_stream_id_ = last_stream_id_.next();
  return endpoints_[last_stream_id_] = Endpoint{
             .id = last_stream_id_,
             .loop = &loop,
             .handler = &handler,
             .host = loop.get_host(),
             .peer_host = peer_host,
             .capacity_bytes =
                 options.send_buffer_bytes != 0
                     ? std::min(options.send_buffer_bytes, options_.send_buffer_bytes_max)
                     : options_.stream_capacity_bytes,
         };
}

SimulatedNetwork::Endpoint* SimulatedNetwork::find_endpoint(StreamId stream_id) {
  const auto endpoint = endpoints_.find(stream_id);
  return endpoint == endpoints_.end() ? nullptr : &endpoint->second;
}

void SimulatedNetwork::attempt_connection(StreamId stream_id, const std::string& address,
                                          Instant deadline) {
  Endpoint* client = find_endpoint(stream_id);
  if (client == nullptr) {
    return;
  }
  if (is_blocked(client->host, client->peer_host) || is_blocked(client->peer_host, client->host)) {
    if (events_.get_time() >= deadline) {
      fail_endpoint(*client, CloseReason::kFailed);
      return;
    }
    events_.schedule(events_.get_time() + 1s, [this, stream_id, address, deadline] {
      attempt_connection(stream_id, address, deadline);
    });
    return;
  }
  const std::vector<Listener>& listeners = listeners_[address];
  if (listeners.empty()) {
    fail_endpoint(*client, CloseReason::kClosedByPeer);
    return;
  }
  const Listener& listener = listeners[random_.draw_below(listeners.size())];
  Endpoint& server =
      add_endpoint(*listener.loop, listener.options, *listener.handler, client->host);
  server.peer_id = client->id;
  client->peer_id = server.id;
  open_endpoint(server);
  open_endpoint(*client);
}

void SimulatedNetwork::open_endpoint(Endpoint& endpoint) {
  endpoint.loop->post([this, stream_id = endpoint.id] {
    if (Endpoint* opened = find_endpoint(stream_id)) {
      opened->is_open = true;
      schedule_delivery(*opened);
      opened->handler->on_stream_opened(stream_id);
    }
  });
}

void SimulatedNetwork::fail_endpoint(Endpoint& endpoint, CloseReason reason) {
  endpoint.is_open = false;
  endpoint.loop->post([this, stream_id = endpoint.id, reason] {
    if (const Endpoint* failed = find_endpoint(stream_id)) {
      StreamHandler& handler = *failed->handler;
      endpoints_.erase(stream_id);
      handler.on_stream_closed(stream_id, reason);
    }
  });
}

SegmentCounts SimulatedNetwork::get_segment_counts(StreamId stream_id) {
  const Endpoint* endpoint = find_endpoint(stream_id);
  const Endpoint* peer = endpoint == nullptr ? nullptr : find_endpoint(endpoint->peer_id);
  if (peer == nullptr) {
    return {};
  }
  return {endpoint->inbound_counts.total_count + peer->inbound_counts.total_count,
          endpoint->inbound_counts.lost_count + peer->inbound_counts.lost_count};
}

void SimulatedNetwork::send_segment(Endpoint& receiver, Bytes data) {
  Instant arrival_time = events_.get_time() + draw_latency(receiver.peer_host, receiver.host);
  if (const auto entry = stall_end_times_.find(receiver.peer_host);
      entry != stall_end_times_.end()) {
    arrival_time += std::max(Duration{}, entry->second - events_.get_time());
  }
  if (const auto entry = stall_end_times_.find(receiver.host); entry != stall_end_times_.end()) {
    arrival_time = std::max(arrival_time, entry->second);
  }
  ++receiver.inbound_counts.total_count;
  for (const auto& [host, share] : loss_shares_) {
    if ((host == receiver.host || host == receiver.peer_host) && random_.draw_fraction() < share) {
      ++receiver.inbound_counts.lost_count;
      arrival_time += random_.draw_duration(10ms, 40ms);
    }
  }
  receiver.inbound_segments.push_back({arrival_time, std::move(data)});
  schedule_delivery(receiver);
}

void SimulatedNetwork::schedule_delivery(Endpoint& receiver) {
  if (receiver.is_delivery_scheduled || receiver.inbound_segments.empty() || !receiver.is_open ||
      !receiver.is_reading) {
    return;
  }
  receiver.is_delivery_scheduled = true;
  receiver.loop->post_after(receiver.inbound_segments.front().arrival_time - events_.get_time(),
                            [this, stream_id = receiver.id] { deliver_segment(stream_id); });
}

void SimulatedNetwork::deliver_segment(StreamId stream_id) {
  Endpoint* receiver = find_endpoint(stream_id);
  if (receiver == nullptr) {
    return;
  }
  receiver->is_delivery_scheduled = false;
  if (receiver->inbound_segments.empty() || !receiver->is_open || !receiver->is_reading) {
    return;
  }
  if (is_blocked(receiver->peer_host, receiver->host)) {
    receiver->inbound_segments.front().arrival_time =
        events_.get_time() + kRetransmissionInterval.draw(random_);
    schedule_delivery(*receiver);
    return;
  }
  const Bytes data = std::move(receiver->inbound_segments.front().data);
  receiver->inbound_segments.pop_front();
  if (data.empty()) {
    fail_endpoint(*receiver, CloseReason::kClosedByPeer);
    return;
  }
  release_capacity(receiver->peer_id, data.size());
  schedule_delivery(*receiver);
  receiver->handler->on_stream_data(stream_id, data);
}

void SimulatedNetwork::release_capacity(StreamId sender_id, size_t size) {
  Endpoint* sender = find_endpoint(sender_id);
  if (sender == nullptr) {
    return;
  }
  sender->unread_bytes -= size;
  if (std::exchange(sender->awaits_writable, false)) {
    sender->loop->post([this, sender_id] {
      if (const Endpoint* writable = find_endpoint(sender_id);
          writable != nullptr && writable->is_open) {
        writable->handler->on_stream_writable(sender_id);
      }
    });
  }
}

bool SimulatedNetwork::is_blocked(const std::string& source_host,
                                  const std::string& target_host) const {
  return source_host != target_host &&
         (isolated_hosts_.contains(source_host) || isolated_hosts_.contains(target_host) ||
          (!blocked_directions_.empty() &&
           blocked_directions_.contains({source_host, target_host})));
}

Duration SimulatedNetwork::draw_latency(const std::string& source_host,
                                        const std::string& target_host) {
  const Duration latency = options_.network_latency.draw(random_);
  const auto delay = delays_.empty() ? delays_.end() : delays_.find({source_host, target_host});
  return delay == delays_.end() ? latency : latency + delay->second;
}

}  // namespace tickarena
