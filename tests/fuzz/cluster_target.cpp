// Well-formed requests with extreme numbers, in any order, against a whole simulated cluster.
#include <array>
#include <map>
#include <nlohmann/json.hpp>

#include "client/protocol/command_messages.hpp"
#include "client/protocol/view_messages.hpp"
#include "dst/simulated_cluster.hpp"
#include "fuzz/fuzz_target.hpp"
#include "net/http_client.hpp"
#include "net/websocket_transport.hpp"

namespace tickarena::fuzz {
namespace {

/// An input is a list of operations: one byte selects the kind, and three select its numbers.
constexpr size_t kOperationBytes = 4;
constexpr size_t kOperationCountMax = 24;
using Numbers = std::array<uint64_t, kOperationBytes - 1>;

enum class MessageKind : uint8_t { kOpenEpoch, kSubmitCommand, kSubscribe, kSetSensor, kCount };

/// `{0}`, `{1}` and `{2}` stand for the numbers. The path follows that of the arena.
struct RequestTemplate {
  const char* method;
  const char* path;
  const char* body = "";
};

constexpr auto kRequests = std::to_array<RequestTemplate>({
    {"POST", "/experiments", R"({{"name": "a", "first_tick": {0}, "last_tick": {1}}})"},
    {"GET", "/history?from_tick={0}&limit={1}"},
    {"GET", "/history?from_tick={0}&from_checkpoint=true"},
    {"GET", "/experiments/{0}/history?from_tick={1}&limit={2}"},
    {"GET", "/experiments/{0}/history?from_tick={1}&from_checkpoint=true"},
    {"GET", "/experiments/{0}/file"},
    {"GET", "/file"},
    {"POST", "/experiments/{0}/fork", R"({{"tick": {1}}})"},
    {"POST", "/fork", R"({{"tick": {0}}})"},
    {"POST", "/links", R"({{"role": "student", "ttl_s": {0}, "participant_limit": {1}}})"},
    {"GET", "/roster"},
    {"DELETE", "/links/{0}"},
    {"DELETE", "/experiments/{0}"},
    {"DELETE", "/participants/{0}"},
});
constexpr auto kMessageKindCount = static_cast<size_t>(MessageKind::kCount);

/// Maps a byte to a small number, a power of two, one less than that, or one near 2^64.
uint64_t expand_number(uint8_t byte) {
  const uint64_t index = byte % 64;
  return std::array{index, uint64_t{1} << index, (uint64_t{2} << index) - 1, ~index}[byte / 64];
}

/// A student's two WebSockets. One that has closed is opened again for the next message.
class StudentClient final : private WebSocketHandler {
 public:
  explicit StudentClient(Environment& environment)
      : transport_(environment, {.message_bytes_max = 1 << 20}, *this) {}

  void send_message(Simulation& simulation, const std::string& url, ByteView message) {
    if (!streams_.contains(url)) {
      streams_[url] = transport_.connect(url).value();
      is_opening_ = true;
      TICKARENA_ASSERT(simulation.run_until([&] { return !is_opening_; }, 1s));
    }
    transport_.send(streams_.at(url), message);
  }

  void close_streams() {
    for (const auto& [url, stream_id] : std::exchange(streams_, {})) {
      transport_.close(stream_id, close_code::kNormal, {});
    }
  }

  bool has_acknowledgement = false;

 private:
  void on_websocket_opened(StreamId /*stream_id*/) override { is_opening_ = false; }
  void on_websocket_message(StreamId /*stream_id*/, ByteView message) override {
    const auto response = protocol::decode_gateway_response(message);
    TICKARENA_ASSERT(response || protocol::decode_router_response(message));
    has_acknowledgement |= response && std::holds_alternative<protocol::Acknowledgement>(*response);
  }
  void on_websocket_closed(StreamId stream_id, uint16_t /*code*/) override {
    std::erase_if(streams_, [&](const auto& entry) { return entry.second == stream_id; });
  }

  WebSocketTransport transport_;
  std::map<std::string, StreamId> streams_;
  bool is_opening_ = false;
};

/// Serves all inputs, each in an arena of its own, because starting it takes longer than an input.
class FuzzedCluster {
 public:
  FuzzedCluster() { simulation_.run_for(5s); }

  /// Returns true if a command was acknowledged.
  bool run_operations(ByteView input) {
    const HttpResponse arena = send_request("POST", "/v1/arenas", R"({"name": "a", "scene": {}})");
    const ArenaId arena_id = get_created_arena_id(arena).value();
    arena_ids_ = {arena_id};
    student_token_ = cluster_.sign_token(Role::kStudent, arena_id, "student");
    student_.has_acknowledgement = false;
    for (ByteReader reader(input.substr(0, kOperationCountMax * kOperationBytes));
         reader.get_remaining().size() >= kOperationBytes;) {
      const size_t kind = reader.read<uint8_t>() % (4 * kMessageKindCount + kRequests.size());
      Numbers numbers{};
      for (uint64_t& number : numbers) {
        number = expand_number(reader.read<uint8_t>());
      }
      if (kind < kRequests.size()) {
        send_arena_request(kRequests[kind], numbers);
      } else {
        send_message(static_cast<MessageKind>((kind - kRequests.size()) % kMessageKindCount),
                     numbers);
      }
    }
    student_.close_streams();
    for (const ArenaId id : arena_ids_) {
      const std::string target = fmt::format("/v1/arenas/{}?delete_experiments=true", id);
      TICKARENA_ASSERT_EQ(send_request("DELETE", target, "").status / 100, 2U);
    }
    return student_.has_acknowledgement;
  }

 private:
  static std::optional<ArenaId> get_created_arena_id(const HttpResponse& response) {
    const nlohmann::json body = nlohmann::json::parse(response.body);
    return body.contains("id") ? std::optional(ArenaId{body.at("id")}) : std::nullopt;
  }

  /// A healthy cluster answers every request, and never with a server error.
  HttpResponse send_request(const std::string& method, const std::string& target, Bytes body) {
    std::optional<Result<HttpResponse>> response;
    http_client_.send_request(
        gateway_url_,
        {method, target, {{"Authorization", "Bearer " + admin_token_}}, std::move(body)}, 10s,
        [&](Result<HttpResponse> result) { response = std::move(result); });
    TICKARENA_ASSERT(simulation_.run_until([&] { return response.has_value(); }, 11s));
    FUZZ_ASSERT_SUCCESS(*response);
    if ((*response)->status >= 500) {
      fail_assertion(__FILE__, __LINE__,
                     fmt::format("{} {}: {}", method, target, (*response)->body));
    }
    return **response;
  }

  void send_arena_request(const RequestTemplate& request, const Numbers& numbers) {
    const auto fill_template = [&](const char* text) {
      return fmt::format(fmt::runtime(text), numbers[0], numbers[1], numbers[2]);
    };
    const std::string target =
        fmt::format("/v1/arenas/{}{}", arena_ids_.front(), fill_template(request.path));
    const HttpResponse response = send_request(request.method, target, fill_template(request.body));
    if (const auto fork_id =
            target.ends_with("/fork") ? get_created_arena_id(response) : std::nullopt) {
      arena_ids_.push_back(*fork_id);
    }
  }

  void send_message(MessageKind kind, const Numbers& numbers) {
    using namespace protocol;
    const auto [first, second, third] = numbers;
    const std::array<Bytes, kMessageKindCount> messages = {
        encode(OpenEpoch{{first}, static_cast<uint32_t>(second), third, {}, student_token_}),
        encode(SubmitCommand{first, {second}, "\x01"}),
        encode(Subscribe{Tick{first}, second, student_token_}),
        encode(SetSensor{static_cast<uint32_t>(first),
                         {static_cast<int32_t>(second), {static_cast<uint32_t>(third)}}})};
    const std::string url =
        kind < MessageKind::kSubscribe ? gateway_url_ + "/v1/commands" : router_url_ + "/v1/view";
    student_.send_message(simulation_, "ws" + url.substr(url.find(':')),
                          messages.at(static_cast<size_t>(kind)));
    simulation_.run_for(40ms);
  }

  static dst::ClusterShape make_shape() {
    dst::ClusterShape shape{.router_count = 1, .gateway_count = 1};
    shape.resources.controller_options.partitions_per_sequencer = 1;
    shape.resources.log_options.segment_bytes = 64 << 10;
    shape.resources.log_options.wal_bytes_target = 1 << 20;
    shape.resources.log_options.snapshot_interval_bytes = 256 << 10;
    shape.resources.sequencer_options.segment_tick_count = 8;
    shape.resources.sequencer_options.checkpoint_interval_ticks = 16;
    return shape;
  }

  Simulation simulation_;
  dst::SimulatedCluster cluster_{simulation_, make_shape()};
  std::string gateway_url_ = cluster_.get_client_urls(NodeRole::kGateway).front();
  std::string router_url_ = cluster_.get_client_urls(NodeRole::kRouter).front();
  std::string admin_token_ = cluster_.sign_token(Role::kAdmin, std::nullopt, "admin");
  SimulatedMachine& machine_ = simulation_.add_machine("client");
  Environment& environment_ = machine_.start_process();
  HttpClient& http_client_ = machine_.emplace<HttpClient>(environment_);
  StudentClient& student_ = machine_.emplace<StudentClient>(environment_);
  /// The input's arena, then its forks.
  std::vector<ArenaId> arena_ids_;
  std::string student_token_;
};

std::vector<Bytes> make_cluster_seeds() {
  const auto make_message = [](MessageKind kind, char first, char second, char third) {
    return Bytes{static_cast<char>(kRequests.size() + static_cast<size_t>(kind)), first, second,
                 third};
  };
  using enum MessageKind;
  const Bytes session = make_message(kOpenEpoch, 1, 1, 0) + make_message(kSubscribe, 1, 0, 0) +
                        make_message(kSetSensor, 1, 50, 0) + make_message(kSubmitCommand, 1, 0, 0) +
                        make_message(kSubmitCommand, 2, 30, 0) + make_message(kOpenEpoch, 1, 2, 1) +
                        make_message(kSubmitCommand, 3, 0, 0);
  Bytes requests;
  for (size_t index = 0; index < kRequests.size(); ++index) {
    requests += {static_cast<char>(index), 1, 3, 0};
  }
  return {session, session + requests};
}

bool run_cluster_requests(ByteView input) {
  static FuzzedCluster cluster;
  return cluster.run_operations(input);
}

}  // namespace

FuzzTarget get_cluster_target() {
  return {"cluster_requests", make_cluster_seeds, run_cluster_requests};
}

}  // namespace tickarena::fuzz
