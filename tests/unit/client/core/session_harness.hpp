#pragma once

#include <gtest/gtest.h>

#include <deque>
#include <string>
#include <vector>

#include "client/core/arena_client.hpp"

namespace tickarena::client {

/// Drives a client on a virtual clock, and records what it asks of its socket.
class SessionHarness : public Socket {
 public:
  void connect(const std::string& url) override {
    connected_urls.push_back(url);
    is_connecting = true;
    sent_messages.clear();
  }
  void send(ByteView message) override { sent_messages.emplace_back(message); }
  void close() override { is_connecting = false; }

  /// Polls at every deadline, as a driver does.
  void advance_time(Duration duration) {
    const Instant end = now + duration;
    for (Instant deadline = client->poll(now); deadline <= end; deadline = client->poll(now)) {
      ASSERT_GT(deadline, now);
      now = deadline;
    }
    now = end;
  }

  /// Waits for the session's next connection attempt and lets it succeed.
  void accept_connection() {
    for (int step = 0; step < 10'000 && (advance_time({}), !is_connecting); ++step) {
      advance_time(1ms);
    }
    ASSERT_TRUE(std::exchange(is_connecting, false));
    client->get_path(0).on_socket_opened(now);
    advance_time({});
  }

  void drop_connection() {
    is_connecting = false;
    client->get_path(0).on_socket_closed(now);
    advance_time({});
  }

  template <typename Message>
  void deliver_message(const Message& message) {
    client->get_path(0).on_socket_message(now, protocol::encode(message));
    advance_time({});
  }

  /// Returns the messages of one type that the current connection has sent.
  template <typename Message, typename Decoder>
  std::vector<Message> get_sent_messages(Decoder decode) const {
    std::vector<Message> messages;
    for (const Bytes& bytes : sent_messages) {
      if (const auto request = decode(bytes);
          request && std::holds_alternative<Message>(*request)) {
        messages.push_back(std::get<Message>(*request));
      }
    }
    return messages;
  }

  ArenaClient* client = nullptr;
  Instant now = Instant(1h);
  bool is_connecting = false;
  std::vector<std::string> connected_urls;
  std::deque<Bytes> sent_messages;
};

}  // namespace tickarena::client
