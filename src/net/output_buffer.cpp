#include "net/output_buffer.hpp"

namespace tickarena {

bool OutputBuffer::flush(Environment& environment, StreamId stream_id) {
  if (!is_empty()) {
    const ByteView unsent = get_unsent();
    consume(environment.write(stream_id, {&unsent, 1}));
  }
  return is_empty();
}

void OutputBuffer::consume(size_t size) {
  sent_size_ += size;
  // Compacting at the midpoint keeps the cost of draining a large buffer linear.
  if (sent_size_ >= get_size()) {
    bytes_.erase(0, sent_size_);
    sent_size_ = 0;
  }
}

void OutputBuffer::trim(size_t capacity_max) {
  if (bytes_.empty() && bytes_.capacity() > capacity_max) {
    Bytes().swap(bytes_);
  }
}

}  // namespace tickarena
