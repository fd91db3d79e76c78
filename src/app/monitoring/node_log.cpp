#include "app/monitoring/node_log.hpp"

#include <fmt/chrono.h>
#include <google/protobuf/stubs/logging.h>
#include <poll.h>
#include <spdlog/async.h>
#include <spdlog/details/null_mutex.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <climits>
#include <csignal>
#include <nlohmann/json.hpp>

#include "base/instruments.hpp"

namespace tickarena {
namespace {

constexpr Duration kShutdownTimeout = 1s;
constexpr int kPollTimeoutMs = 100;

/// Protobuf's own handler blocks on standard error, for example on invalid UTF-8 in an upload.
void log_protobuf_message(google::protobuf::LogLevel /*level*/, const char* /*file_name*/,
                          int /*line_number*/, const std::string& message) {
  spdlog::warn("Protobuf: {}", message);
}

}  // namespace

class NodeLog::JsonSink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 public:
  JsonSink(const NodeConfig& config, int file_descriptor)
      : role_(config.role), node_id_(config.node_id), file_descriptor_(file_descriptor) {}

  void set_write_deadline(Instant deadline) { write_deadline_ = deadline; }
  [[nodiscard]] uint64_t get_failed_line_count() const { return failed_lines_.get_value(); }

 private:
  void sink_it_(const spdlog::details::log_msg& record) override {
    const auto level = spdlog::level::to_string_view(record.level);
    const nlohmann::ordered_json line = {
        {"time", fmt::format("{:%FT%T}.{:03}Z",
                             fmt::gmtime(std::chrono::system_clock::to_time_t(record.time)),
                             record.time.time_since_epoch() % 1s / 1ms)},
        {"level", std::string(level.data(), level.size())},
        {"role", get_role_name(role_)},
        {"node_id", node_id_.value},
        {"message",
         std::string(record.payload.data(), std::min(record.payload.size(), kMessageBytesMax))}};
    // With only ASCII, no text of a user can end the line or control a terminal.
    if (!write_text(line.dump(-1, ' ', /*ensure_ascii=*/true,
                              nlohmann::ordered_json::error_handler_t::replace) +
                    '\n')) {
      failed_lines_.add();
    }
  }

  void flush_() override {}

  /// Waits in poll() instead of write(), so that the write deadline can end the wait.
  [[nodiscard]] bool write_text(std::string_view text) const {
    while (!text.empty() && std::chrono::steady_clock::now() < write_deadline_.load()) {
      if (pollfd output{file_descriptor_, POLLOUT}; poll(&output, 1, kPollTimeoutMs) <= 0) {
        continue;
      }
      const ssize_t size =
          write(file_descriptor_, text.data(), std::min<size_t>(text.size(), PIPE_BUF));
      if (size < 0 && errno != EINTR && errno != EAGAIN) {
        break;
      }
      text.remove_prefix(std::max<ssize_t>(size, 0));
    }
    return text.empty();
  }

  NodeRole role_;
  NodeId node_id_;
  int file_descriptor_;
  std::atomic<Instant> write_deadline_ = kNever;
  Counter failed_lines_;
};

NodeLog::NodeLog(const NodeConfig& config, int file_descriptor)
    : previous_logger_(spdlog::default_logger()),
      sink_(std::make_shared<JsonSink>(config, file_descriptor)),
      writer_thread_(std::make_shared<spdlog::details::thread_pool>(kQueuedLineCountMax, 1)) {
  // The exit of the log's reader must not end the node.
  std::signal(SIGPIPE, SIG_IGN);
  const auto logger = std::make_shared<spdlog::async_logger>(
      "node", sink_, writer_thread_, spdlog::async_overflow_policy::overrun_oldest);
  logger->set_level(spdlog::level::from_str(config.log_level));
  spdlog::set_default_logger(logger);
  google::protobuf::SetLogHandler(log_protobuf_message);
}

NodeLog::~NodeLog() {
  sink_->set_write_deadline(std::chrono::steady_clock::now() + kShutdownTimeout);
  spdlog::set_default_logger(previous_logger_);
}

uint64_t NodeLog::get_dropped_line_count() const {
  return writer_thread_->overrun_counter() + sink_->get_failed_line_count();
}

}  // namespace tickarena
