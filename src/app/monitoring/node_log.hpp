#pragma once

#include <spdlog/async_logger.h>

#include <memory>

#include "base/node_config.hpp"

namespace tickarena {

/// While it lives, spdlog's default logger writes one JSON object per line to a file descriptor,
/// from a background thread. A caller never waits for the output: when kQueuedLineCountMax lines
/// are waiting, a new one replaces the oldest.
class NodeLog {
 public:
  static constexpr size_t kQueuedLineCountMax = 8'192;
  /// A longer message is truncated.
  static constexpr size_t kMessageBytesMax = 2'048;

  NodeLog(const NodeConfig& config, int file_descriptor);
  /// Writes the waiting lines, but gives up on a blocked output after one second.
  ~NodeLog();

  /// Returns the number of lines that overflowed the queue or could not be written.
  [[nodiscard]] uint64_t get_dropped_line_count() const;

 private:
  class JsonSink;

  std::shared_ptr<spdlog::logger> previous_logger_;
  std::shared_ptr<JsonSink> sink_;
  std::shared_ptr<spdlog::details::thread_pool> writer_thread_;
};

}  // namespace tickarena
