#pragma once

#include "base/environment.hpp"

namespace tickarena {

/// The bytes that a stream has not accepted yet. Its owner bounds get_size().
class OutputBuffer {
 public:
  /// Returns the string to which output is appended. Its existing content must not be changed.
  [[nodiscard]] Bytes& get_tail() { return bytes_; }
  [[nodiscard]] ByteView get_unsent() const { return ByteView(bytes_).substr(sent_size_); }
  [[nodiscard]] size_t get_size() const { return bytes_.size() - sent_size_; }
  [[nodiscard]] bool is_empty() const { return get_size() == 0; }

  /// Writes with at most one system call. Returns true if nothing remains.
  bool flush(Environment& environment, StreamId stream_id);
  /// Removes the first `size` unsent bytes.
  void consume(size_t size);
  /// Frees the memory of an empty buffer if its capacity exceeds `capacity_max`.
  void trim(size_t capacity_max);

 private:
  Bytes bytes_;
  size_t sent_size_ = 0;
};

}  // namespace tickarena
