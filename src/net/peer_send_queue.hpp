#pragma once

#include <deque>

#include "net/output_buffer.hpp"
#include "net/peer_network.hpp"

namespace tickarena {

/// The outbound frames of one peer link. Bulk messages enter the stream one chunk at a time, so a
/// live message waits behind at most one chunk in this process.
class PeerSendQueue {
 public:
  static constexpr size_t kBulkChunkSize = 64 << 10;

  /// Returns the string to which live frames are appended.
  [[nodiscard]] Bytes& get_live_tail() { return output_.get_tail(); }
  void add_bulk_message(Channel channel, Bytes message);

  /// Passes the live frames and one bulk chunk to `write`, which returns the size that it accepted.
  /// Returns false if the stream filled.
  bool flush(const std::function<size_t(ByteView)>& write);

  [[nodiscard]] size_t get_size(Lane lane) const {
    return lane == Lane::kLive ? output_.get_size() : bulk_size_;
  }
  [[nodiscard]] bool has_bulk_messages() const { return !bulk_messages_.empty(); }

 private:
  struct BulkMessage {
    Channel channel;
    Bytes bytes;
    size_t sent_size = 0;
  };

  void append_bulk_chunk();

  OutputBuffer output_;
  std::deque<BulkMessage> bulk_messages_;
  size_t bulk_size_ = 0;
  bool is_drained_ = true;
};

}  // namespace tickarena
