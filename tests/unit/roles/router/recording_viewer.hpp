#pragma once

#include <gtest/gtest.h>

#include <optional>
#include <string>
#include <vector>

#include "client/protocol/view_messages.hpp"
#include "mock_upstream.hpp"
#include "net/websocket_transport.hpp"

namespace tickarena {

/// One view connection without a client's recovery logic, so that tests see what the router sent.
/// Fails the test on a tick out of order or on bytes that differ from the reference stream.
class RecordingViewer final : private WebSocketHandler {
 public:
  /// Sends `first_message`, unless it is empty, once connected.
  RecordingViewer(Environment& environment, const ReferenceStream& stream, const std::string& url,
                  Bytes first_message, std::optional<view::FrameHeader> resumed_header)
      : header(resumed_header),
        stream_(stream),
        first_message_(std::move(first_message)),
        transport_(environment, {.message_bytes_max = 1 << 20}, *this),
        stream_id_(transport_.connect(url).value()) {}

  void send(ByteView message) { transport_.send(stream_id_, message); }
  void set_reading(bool is_reading) { transport_.set_reading(stream_id_, is_reading); }
  void close() { transport_.close(stream_id_); }

  /// Returns true if the viewer is told that it is live and holds one of the two newest ticks.
  [[nodiscard]] bool is_live() const { return is_live_among(1); }
  /// As is_live(), but an audience of 128 or more is written only every five ticks.
  [[nodiscard]] bool is_live_among(size_t audience_size) const {
    const uint64_t lag_tick_count = audience_size >= 128 ? 5 : 1;
    return header && header->tick.value + lag_tick_count >= stream_.get_newest_tick().value &&
           !is_closed && (states.empty() || states.back() == protocol::StreamState::kLive);
  }

  std::optional<view::FrameHeader> header;
  uint64_t frame_count = 0;
  /// The most ticks that had closed after a frame's own when it arrived.
  uint64_t lag_ticks_max = 0;
  std::vector<protocol::SnapshotReason> snapshot_reasons;
  std::vector<protocol::StreamState> states;
  std::vector<protocol::RoverState> readings;
  std::optional<protocol::ProbeAnswer> probe_answer;
  std::optional<ErrorCode> error_code;
  std::optional<std::string> redirect_url;
  uint32_t retry_after_ms = 0;
  bool is_closed = false;

 private:
  void on_websocket_opened(StreamId /*stream_id*/) override {
    if (!first_message_.empty()) {
      send(first_message_);
    }
  }

  void on_websocket_message(StreamId /*stream_id*/, ByteView message) override {
    std::visit([this](const auto& response) { record(response); },
               protocol::decode_router_response(message).value());
  }

  void on_websocket_closed(StreamId /*stream_id*/, uint16_t /*code*/) override { is_closed = true; }

  void record(const protocol::Frame& frame) {
    ASSERT_TRUE(header) << "a frame precedes the snapshot";
    ASSERT_TRUE(frame.payload == stream_.frames.at(header->tick.value + 1))
        << "the frame after tick=" << header->tick.value << " differs from the reference";
    header = view::parse_frame_header(frame.payload).value();
    ++frame_count;
    lag_ticks_max = std::max(lag_ticks_max, stream_.get_newest_tick().value - header->tick.value);
  }

  void record(const protocol::Snapshot& snapshot) {
    const Result<view::View> view = view::View::load_snapshot(snapshot.payload);
    ASSERT_TRUE(view) << view.error().message;
    const Tick tick = view->get_header().tick;
    ASSERT_EQ(view->get_header(), view::parse_frame_header(stream_.frames.at(tick.value)).value());
    ASSERT_TRUE(!header || tick >= header->tick);
    header = view->get_header();
    snapshot_reasons.push_back(snapshot.reason);
  }

  void record(const protocol::SensorReading& reading) {
    readings.push_back(protocol::decode_rover_state(reading.payload).value());
  }

  void record(const protocol::GenerationNotice& /*notice*/) { header.reset(); }
  void record(const protocol::StreamStatus& status) { states.push_back(status.state); }
  void record(const protocol::ProbeAnswer& answer) { probe_answer = answer; }
  void record(const protocol::ConnectionError& error) { error_code = error.code; }

  void record(const protocol::Redirect& redirect) {
    redirect_url = redirect.url;
    retry_after_ms = redirect.retry_after_ms;
  }

  const ReferenceStream& stream_;
  Bytes first_message_;
  WebSocketTransport transport_;
  StreamId stream_id_;
};

}  // namespace tickarena
