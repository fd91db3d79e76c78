#include "net/peer_send_queue.hpp"

#include "net/peer_wire.hpp"

namespace tickarena {
namespace {

constexpr size_t kRetainedCapacityMax = size_t{1} << 20;

}  // namespace

void PeerSendQueue::add_bulk_message(Channel channel, Bytes message) {
  bulk_size_ += message.size();
  bulk_messages_.push_back({.channel = channel, .bytes = std::move(message)});
}

bool PeerSendQueue::flush(const std::function<size_t(ByteView)>& write) {
  if (is_drained_) {
    append_bulk_chunk();
  }
  if (!output_.is_empty()) {
    output_.consume(write(output_.get_unsent()));
  }
  is_drained_ = output_.is_empty();
  output_.trim(kRetainedCapacityMax);
  return is_drained_;
}

void PeerSendQueue::append_bulk_chunk() {
  for (size_t chunk_size = 0; chunk_size < kBulkChunkSize && has_bulk_messages();) {
    BulkMessage& message = bulk_messages_.front();
    const ByteView part =
        ByteView(message.bytes).substr(message.sent_size, kBulkChunkSize - chunk_size);
    message.sent_size += part.size();
    const bool is_last = message.sent_size == message.bytes.size();
    peer_wire::append_frame(output_.get_tail(), {.type = is_last ? peer_wire::FrameType::kBulkEnd
                                                                 : peer_wire::FrameType::kBulkPart,
                                                 .channel = static_cast<uint8_t>(message.channel),
                                                 .payload = part});
    chunk_size += peer_wire::kHeaderSize + part.size();
    bulk_size_ -= part.size();
    if (is_last) {
      bulk_messages_.pop_front();
    }
  }
}

}  // namespace tickarena
