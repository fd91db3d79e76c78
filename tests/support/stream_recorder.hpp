#pragma once

#include <map>
#include <optional>

#include "base/environment.hpp"

namespace tickarena {

/// Records the events of raw streams, and sends scripted bytes on them.
class StreamRecorder final : public StreamHandler {
 public:
  struct Stream {
    bool is_open = false;
    Bytes received;
    Bytes unsent;
    int writable_count = 0;
    std::optional<CloseReason> close_reason;
  };

  explicit StreamRecorder(Environment& environment) : environment_(environment) {}

  StreamId connect(const std::string& address, const StreamOptions& options = {}) {
    return environment_.connect(address, options, *this);
  }

  /// Writes `data` as the stream opens and has room.
  void send(StreamId stream_id, ByteView data) {
    streams_[stream_id].unsent += data;
    flush(stream_id);
  }

  Stream& get_stream(StreamId stream_id) { return streams_[stream_id]; }
  [[nodiscard]] size_t get_opened_count() const { return opened_count_; }
  [[nodiscard]] StreamId get_last_opened_id() const { return last_opened_id_; }

 private:
  void on_stream_opened(StreamId stream_id) override {
    ++opened_count_;
    last_opened_id_ = stream_id;
    streams_[stream_id].is_open = true;
    flush(stream_id);
  }

  void on_stream_data(StreamId stream_id, ByteView data) override {
    streams_[stream_id].received += data;
  }

  void on_stream_writable(StreamId stream_id) override {
    ++streams_[stream_id].writable_count;
    flush(stream_id);
  }

  void on_stream_closed(StreamId stream_id, CloseReason reason) override {
    streams_[stream_id].is_open = false;
    streams_[stream_id].close_reason = reason;
  }

  void flush(StreamId stream_id) {
    Stream& stream = streams_[stream_id];
    if (const ByteView unsent = stream.unsent; stream.is_open && !unsent.empty()) {
      stream.unsent.erase(0, environment_.write(stream_id, {&unsent, 1}));
    }
  }

  Environment& environment_;
  std::map<StreamId, Stream> streams_;
  size_t opened_count_ = 0;
  StreamId last_opened_id_;
};

}  // namespace tickarena
