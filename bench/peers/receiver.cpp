// Measures one server's fan-out of a live arena, and prints a JSON line. Started by compare.py.
//
// A tick is available when it arrives from the source router, which has no other spectator. This
// program then publishes it to a peer server; a measured router gets it from the cluster instead.

#include <sys/epoll.h>

#include <algorithm>
#include <chrono>
#include <csignal>
#include <deque>
#include <iostream>
#include <latch>
#include <map>
#include <optional>
#include <thread>
#include <vector>

#include "websocket_client.hpp"

namespace tickarena::bench {
namespace {

using namespace std::chrono_literals;

constexpr size_t kThreadCount = 3;
/// Viewers subscribe in the first half of the warm-up.
constexpr double kWarmupS = 2;
/// A frame that has not arrived this long after the window counts as missing.
constexpr double kDrainS = 0.5;
/// Blocking in epoll_wait would charge the server for a wake-up per write, which remote viewers
/// do not cost it.
constexpr auto kPollInterval = 200us;
constexpr char kFrameMessageType = 0x22;
/// The peer servers accept any path.
constexpr const char* kViewPath = "/v1/view?pinned=true";
constexpr const char* kNatsConnect = "CONNECT {\"verbose\":false}\r\n";

struct Options {
  /// "tickarena", "nats", or "relay" for the protocol of ws_server.js.
  std::string protocol;
  uint16_t port;
  bool uses_tls;
  pid_t server_process_id;
  size_t viewer_count;
  /// The viewers form this many groups, and each tick is the turn of one group.
  size_t ticks_per_write;
  double window_s;
  uint16_t source_port;
  std::string spectator_token;
};

struct Viewer {
  WebSocketClient client;
  std::string nats_input;
  uint64_t last_tick = 0;
};

struct Delivery {
  uint64_t tick;
  double read_at_s;
};

struct ViewerThread {
  std::deque<Viewer> viewers;
  std::deque<Delivery> deliveries;
  size_t gap_count = 0;
};

struct FrameHeader {
  uint64_t tick;
  double closed_at_s;
};

struct AvailableFrame {
  double closed_at_s;
  double available_at_s;
  size_t size;
};

double read_clock_s(clockid_t clock = CLOCK_MONOTONIC) {
  timespec time{};
  check_condition(clock_gettime(clock, &time) == 0, "read a clock");
  return time.tv_sec + time.tv_nsec / 1e9;
}

uint64_t read_varint(std::string_view message, size_t& offset) {
  uint64_t value = 0;
  for (int shift = 0;; shift += 7) {
    const char byte = message.at(offset++);
    value |= static_cast<uint64_t>(byte & 0x7f) << shift;
    if ((byte & 0x80) == 0) {
      return value;
    }
  }
}

FrameHeader parse_frame_header(std::string_view message) {
  size_t offset = 1;
  const double closed_at_s = (read_varint(message, offset) >> 1) * 1e-4;
  ++offset;  // The codec version.
  return {read_varint(message, offset), closed_at_s};
}

/// Passes on the body of each complete MSG in `input`, and removes what it has parsed.
void parse_nats_messages(std::string& input, const auto& handle_message) {
  size_t offset = 0;
  for (size_t line_end = 0; (line_end = input.find("\r\n", offset)) != std::string::npos;) {
    size_t end = line_end + 2;
    if (input.compare(offset, 4, "MSG ") == 0) {
      const size_t size = std::strtoul(&input[input.rfind(' ', line_end)], nullptr, 10);
      end += size + 2;
      if (end > input.size()) {
        break;
      }
      handle_message(std::string_view(input).substr(line_end + 2, size));
    }
    offset = end;
  }
  input.erase(0, offset);
}

class Measurement {
 public:
  explicit Measurement(Options options) : options_(std::move(options)) {
    if (options_.uses_tls) {
      tls_context_.reset(SSL_CTX_new(TLS_client_method()));
      SSL_CTX_set_ciphersuites(tls_context_.get(), "TLS_AES_128_GCM_SHA256");
      SSL_CTX_set1_groups_list(tls_context_.get(), "X25519");
    }
    check_condition(clock_getcpuclockid(options_.server_process_id, &server_clock_) == 0,
                    "get the CPU clock of server_process_id");
  }

  void measure_server() {
    Usage first{};
    Usage last{};
    {
      std::vector<std::jthread> threads;
      threads.reserve(kThreadCount + 1);
      for (size_t index = 0; index < kThreadCount; ++index) {
        threads.emplace_back([=, this](const std::stop_token& stop) { run_viewers(index, stop); });
      }
      connected_latch_.wait();
      threads.emplace_back([this](const std::stop_token& stop) { relay_frames(stop); });
      std::this_thread::sleep_for(kWarmupS * 1s);
      first = read_usage();
      std::this_thread::sleep_for(options_.window_s * 1s);
      last = read_usage();
      std::this_thread::sleep_for(kDrainS * 1s);
    }
    print_result(first, last);
  }

 private:
  struct Usage {
    double time_s;
    double server_cpu_s;
    uint64_t segment_count;
  };

  [[nodiscard]] Usage read_usage() const {
    Usage usage{read_clock_s(), read_clock_s(server_clock_), 0};
    for (const ViewerThread& thread : viewer_threads_) {
      for (const Viewer& viewer : thread.viewers) {
        usage.segment_count += viewer.client.get_received_segment_count();
      }
    }
    return usage;
  }

  [[nodiscard]] std::string make_subscription(const std::string& protocol, size_t group) const {
    return protocol == "tickarena" ? std::string{0x20, 2, 0} + options_.spectator_token
           : protocol == "nats"    ? kNatsConnect + ("SUB " + std::to_string(group) + " 1\r\n")
                                   : std::string{static_cast<char>(group)};
  }

  [[nodiscard]] std::string make_publication(size_t group,
                                             const std::deque<std::string>& frames) const {
    const bool is_nats = options_.protocol == "nats";
    std::string message = is_nats ? "" : std::string{static_cast<char>(group)};
    for (const std::string& frame : frames) {
      const size_t size = frame.size();
      message += is_nats ? "PUB " + std::to_string(group) + " " + std::to_string(size) + "\r\n"
                         : std::string{static_cast<char>(size), static_cast<char>(size >> 8)};
      message += frame;
      message += is_nats ? "\r\n" : "";
    }
    return message;
  }

  void relay_frames(const std::stop_token& stop) {
    std::optional<WebSocketClient> publisher;
    if (options_.protocol != "tickarena") {
      publisher.emplace(options_.port, kViewPath, tls_context_.get());
    }
    if (options_.protocol == "nats") {
      publisher->send_message(kNatsConnect);
    }
    WebSocketClient source(options_.source_port, kViewPath, nullptr);
    source.send_message(make_subscription("tickarena", 0));
    std::deque<std::string> newest_frames;
    const auto relay_frame = [&](std::string_view message) {
      if (!message.starts_with(kFrameMessageType)) {
        return;
      }
      const FrameHeader header = parse_frame_header(message);
      frames_[header.tick] = {header.closed_at_s, read_clock_s(), message.size()};
      newest_frames.emplace_back(message);
      if (newest_frames.size() > options_.ticks_per_write) {
        newest_frames.pop_front();
      }
      if (publisher) {
        publisher->send_message(
            make_publication(header.tick % options_.ticks_per_write, newest_frames));
      }
    };
    while (!stop.stop_requested()) {
      check_condition(source.read_payloads(relay_frame), "read from the source router");
    }
  }

  /// Returns false once the connection is closed.
  bool read_frames(ViewerThread& thread, Viewer& viewer) const {
    const auto record_frame = [&](std::string_view message) {
      if (message.starts_with(kFrameMessageType)) {
        const uint64_t tick = parse_frame_header(message).tick;
        thread.gap_count += viewer.last_tick != 0 && tick != viewer.last_tick + 1;
        viewer.last_tick = tick;
        thread.deliveries.push_back({tick, read_clock_s()});
      }
    };
    if (options_.protocol != "nats") {
      return viewer.client.read_payloads(record_frame);
    }
    return viewer.client.read_payloads([&](std::string_view payload) {
      parse_nats_messages(viewer.nats_input += payload, record_frame);
    });
  }

  void run_viewers(size_t thread_index, const std::stop_token& stop) {
    ViewerThread& thread = viewer_threads_[thread_index];
    const int epoll = epoll_create1(0);
    for (size_t index = thread_index; index < options_.viewer_count; index += kThreadCount) {
      thread.viewers.push_back({{options_.port, kViewPath, tls_context_.get()}});
      const int socket = thread.viewers.back().client.get_socket();
      epoll_event event{EPOLLIN, {&thread.viewers.back()}};
      check_condition(BIO_socket_nbio(socket, 1) == 1, "make a socket non-blocking");
      check_condition(epoll_ctl(epoll, EPOLL_CTL_ADD, socket, &event) == 0, "add to epoll");
    }
    connected_latch_.arrive_and_wait();
    const double start_s = read_clock_s();
    std::array<epoll_event, 512> events{};
    for (size_t subscribed_count = 0; !stop.stop_requested();) {
      const double progress = std::min(1.0, (read_clock_s() - start_s) / (kWarmupS / 2));
      for (; subscribed_count < progress * thread.viewers.size(); ++subscribed_count) {
        thread.viewers[subscribed_count].client.send_message(
            make_subscription(options_.protocol, subscribed_count % options_.ticks_per_write));
      }
      const int event_count = epoll_wait(epoll, events.data(), events.size(), 0);
      for (int index = 0; index < event_count; ++index) {
        Viewer& viewer = *static_cast<Viewer*>(events[index].data.ptr);
        if (!read_frames(thread, viewer)) {
          epoll_ctl(epoll, EPOLL_CTL_DEL, viewer.client.get_socket(), nullptr);
        }
      }
      if (event_count < std::ssize(events)) {
        std::this_thread::sleep_for(kPollInterval);
      }
    }
  }

  void print_result(const Usage& first, const Usage& last) {
    std::erase_if(frames_, [&](const auto& entry) {
      const double available_at_s = entry.second.available_at_s;
      return available_at_s < first.time_s || available_at_s >= last.time_s;
    });
    check_condition(!frames_.empty(), "measure a window without ticks");
    std::vector<double> latencies_s;
    std::vector<double> ages_s;
    size_t gap_count = 0;
    double byte_count = 0;
    for (const ViewerThread& thread : viewer_threads_) {
      gap_count += thread.gap_count;
      for (const Delivery& delivery : thread.deliveries) {
        if (const auto frame = frames_.find(delivery.tick); frame != frames_.end()) {
          latencies_s.push_back(delivery.read_at_s - frame->second.available_at_s);
          ages_s.push_back(delivery.read_at_s - frame->second.closed_at_s);
          byte_count += frame->second.size;
        }
      }
    }
    const size_t expected_count = frames_.size() * options_.viewer_count;
    // A missing frame ranks above every delivered one.
    const auto format_p99_ms = [&](std::vector<double>& samples_s) {
      const size_t rank = expected_count * 99 / 100;
      std::ranges::sort(samples_s);
      return rank < samples_s.size() ? std::to_string(samples_s[rank] * 1e3) : "null";
    };
    const double duration_s = last.time_s - first.time_s;
    const auto get_ratio = [](double count, double total) { return count / std::max(total, 1.0); };
    std::cout << R"({"cores": )" << (last.server_cpu_s - first.server_cpu_s) / duration_s
              << R"(, "p99_ms": )" << format_p99_ms(latencies_s)      //
              << R"(, "tick_age_p99_ms": )" << format_p99_ms(ages_s)  //
              << R"(, "delivery_ratio": )" << get_ratio(latencies_s.size(), expected_count)
              << R"(, "gap_count": )" << gap_count  //
              << R"(, "frames_per_write": )"
              << get_ratio(expected_count, last.segment_count - first.segment_count)
              << R"(, "frame_bytes": )" << get_ratio(byte_count, latencies_s.size())
              << R"(, "ticks_per_s": )" << frames_.size() / duration_s << "}\n";
  }

  Options options_;
  std::unique_ptr<SSL_CTX, void (*)(SSL_CTX*)> tls_context_{nullptr, SSL_CTX_free};
  clockid_t server_clock_{};
  std::latch connected_latch_{kThreadCount};
  std::array<ViewerThread, kThreadCount> viewer_threads_;
  std::map<uint64_t, AvailableFrame> frames_;
};

}  // namespace
}  // namespace tickarena::bench

int main(int argument_count, char** arguments) {
  if (argument_count != 10) {
    std::cerr << "usage: peer-receiver PROTOCOL PORT USES_TLS SERVER_PROCESS_ID VIEWER_COUNT "
                 "TICKS_PER_WRITE WINDOW_S SOURCE_PORT SPECTATOR_TOKEN\n";
    return 2;
  }
  std::signal(SIGPIPE, SIG_IGN);
  tickarena::bench::Measurement({.protocol = arguments[1],
                                 .port = static_cast<uint16_t>(std::stoi(arguments[2])),
                                 .uses_tls = std::stoi(arguments[3]) != 0,
                                 .server_process_id = std::stoi(arguments[4]),
                                 .viewer_count = std::stoul(arguments[5]),
                                 .ticks_per_write = std::stoul(arguments[6]),
                                 .window_s = std::stod(arguments[7]),
                                 .source_port = static_cast<uint16_t>(std::stoi(arguments[8])),
                                 .spectator_token = arguments[9]})
      .measure_server();
}
