#include "net/peer_network.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <map>
#include <set>
#include <utility>

#include "base/assert.hpp"
#include "base/clock_offset.hpp"
#include "base/coverage.hpp"
#include "base/node_identity.hpp"
#include "base/random.hpp"
#include "net/peer_relay.hpp"
#include "net/peer_send_queue.hpp"
#include "net/peer_wire.hpp"

namespace tickarena {
namespace {

using peer_wire::FrameType;

/// Silence is counted in checks, not in time. A node that was stalled runs one late check, so it
/// reads its pending input before it can conclude that a peer is silent.
constexpr Duration kLinkCheckInterval = 50ms;
constexpr int kSilentCheckCountMax = 40;
/// For a link of a sparse network that has carried no data for kQuietCheckCount checks. Closing it
/// frees no work, and on an overloaded host each reopening would add a handshake and a whole map.
constexpr int kIdleSilentCheckCountMax = 120;
constexpr int kChecksPerProbe = 10;
/// A link is quiet after this many checks without a message, and a sparse network is idle after as
/// many without data. All links of an idle network are quiet.
constexpr int kQuietCheckCount = 100;
/// For a quiet link of a sparse network.
constexpr int kChecksPerQuietProbe = 20;
/// Nothing waits for a quiet link, so only a probe that is unanswered for this long suggests a cut.
constexpr int kQuietUnansweredCheckCount = 15;
/// An idle network whose links are all open and answer runs this many checks as one.
constexpr int kIdleCheckStep = 5;
/// A link that is in use is also probed after this much silence.
constexpr int kSilentChecksBeforeProbe = 3;
constexpr int kUnresponsiveCheckCount = 10;
/// A relayed link stays at least this long, so that an unstable path does not make links flap.
constexpr Duration kRelayHoldTime = 5s;
/// A direct path whose round trip exceeds the tunnel's by more would look silent again.
constexpr Duration kDirectDelayExcessMax = 2 * kLinkCheckInterval;

constexpr Duration kRetryDelayMin = 10ms;
constexpr Duration kRetryDelayMax = 200ms;
/// Toward a peer that is known to be down.
constexpr Duration kDownRetryDelayMax = 3s;
/// A peer's dial counts as crossing this node's link if it arrives within this time of its opening.
constexpr Duration kCrossingDialDuration = 200ms;
/// A link is unused after this many checks without a dialer or a message of a data channel.
constexpr int kUnusedCheckCount = 100;
constexpr Duration kWarningInterval = 1s;
/// Nodes start in any order, so a peer is reported only after it has been unreachable for a while.
constexpr Duration kDialWarningDelay = 1s;
constexpr Duration kDialWarningInterval = 30s;

constexpr size_t kHandshakePayloadBytesMax = 1024;
constexpr size_t kMessageBytesMax = size_t{256} << 20;
/// A message for a lane that already holds more than its limit closes the link.
constexpr size_t kLiveQueueBytesMax = size_t{64} << 20;
constexpr size_t kBulkQueueBytesMax = size_t{512} << 20;

/// Keeps bulk data in the send queue, where live messages can pass it.
constexpr size_t kSendBufferBytes = 256 << 10;

struct Link {
  enum class State { kConnecting, kAwaitingHello, kAwaitingProbeReply, kOpen };

  StreamId stream_id;
  State state = State::kConnecting;
  /// Known from the start if this node dialed or the link is relayed, and otherwise from the hello.
  NodeId node_id;
  bool is_dialed = false;
  Incarnation incarnation;
  /// Negotiated by the hellos; 0 before.
  ClusterVersion version = 0;
  ClockOffset clock_offset;
  /// Of the last probe.
  Duration round_trip_time{};
  int silent_check_count = 0;
  /// A probe was sent after the last input.
  bool awaits_input = false;
  /// Counts from the first probe after the last reply; 0 without one.
  int unanswered_check_count = 0;
  /// A message was sent or received after the last probe.
  bool is_in_use = false;
  /// Since the last message, up to kQuietCheckCount.
  int quiet_check_count = 0;
  /// The same since the last data.
  int idle_check_count = kQuietCheckCount;
  int unused_check_count = 0;
  /// As of the peer's last probe.
  bool is_unused_by_peer = false;
  /// `stream_id` names a tunnel of PeerRelay.
  bool is_relayed = false;
  Instant opened_at{};
  /// The stream is closed, and a posted task removes the link.
  bool has_failed = false;
  bool is_flush_scheduled = false;
  bool is_blocked = false;
  bool is_restricted = false;
  PeerSendQueue send_queue;
  Bytes partial_frame;
  Bytes partial_bulk_message;
};

struct Dialer {
  bool is_enabled = true;
  std::string address;
  bool is_peer_down = false;
  /// Of the current attempt, or of the link that it opened.
  std::optional<StreamId> stream_id;
  Instant next_attempt_time;
  Duration retry_delay = kRetryDelayMin;
  /// kNever unless the last attempt failed.
  Instant next_warning_time = kNever;
  /// See PeerNetwork::get_refusal().
  std::string refusal;
};

/// Returns false for the channels that have periodic messages even on an unused link.
bool is_data_channel(Channel channel) {
  return channel != Channel::kCluster && channel != Channel::kController &&
         channel != Channel::kConsensus;
}

}  // namespace

class PeerNetwork::Implementation final : private StreamHandler, private Poller {
 public:
  Implementation(Environment& environment, NodeId node_id, std::string cluster_id,
                 PeerSecurity security)
      : environment_(environment),
        stream_options_{.uses_mutual_tls = security == PeerSecurity::kMutualTls,
                        .send_buffer_bytes = kSendBufferBytes},
        identity_{std::move(cluster_id), node_id, {environment.generate_random()}},
        random_(environment.generate_random()),
        relay_(node_id, random_, *this, std::bind_front(&Implementation::send_relay_packet, this)) {
    environment_.add_poller(*this);
  }

  Result<void> listen(const std::string& address) {
    return environment_.listen(address, stream_options_, *this);
  }

  void connect(NodeId node_id, const std::string& address, bool is_peer_down) {
    if (node_id == identity_.node_id) {
      return;
    }
    Dialer& dialer = dialers_[node_id];
    if (std::exchange(dialer.is_peer_down, is_peer_down) && !is_peer_down) {
      dialer.next_attempt_time = {};
      dialer.retry_delay = kRetryDelayMin;
    }
    dialer.address = address;
    dialer.is_enabled = true;
    next_dial_time_ = {};
  }

  void set_versions(VersionRange versions) {
    identity_.versions = versions;
    for (auto& [stream_id, link] : links_) {
      if (link.version != 0 && link.version < versions.min) {
        fail_link(link, fmt::format("its version={} is below the cluster's {}", link.version,
                                    versions.min));
      }
    }
  }

  void set_sparse(bool is_sparse) { is_sparse_ = is_sparse; }
  [[nodiscard]] bool is_idle() const { return is_sparse_ && idle_check_count_ >= kQuietCheckCount; }

  void stop_connecting(NodeId node_id) {
    if (const auto dialer = dialers_.find(node_id); dialer != dialers_.end()) {
      dialer->second.is_enabled = false;
    }
  }

  void add_handler(Channel channel, PeerHandler& handler) {
    PeerHandler*& channel_handler = channel_handlers_[static_cast<uint8_t>(channel)];
    TICKARENA_ASSERT(channel_handler == nullptr);
    channel_handler = &handler;
    if (std::ranges::find(handlers_, &handler) == handlers_.end()) {
      handlers_.push_back(&handler);
    }
  }

  /// `append_message(output)` appends the `size` bytes of the message.
  template <typename AppendMessage>
  void send(NodeId node_id, Channel channel, Lane lane, size_t size, AppendMessage append_message) {
    const auto append_frame = [&](Bytes& output) {
      peer_wire::append_header(output, FrameType::kMessage, static_cast<uint8_t>(channel), size);
      append_message(output);
    };
    if (node_id == identity_.node_id) {
      if (local_frames_.empty()) {
        environment_.post([this] { deliver_local_messages(); });
      }
      append_frame(local_frames_);
      return;
    }
    Link* link = find_open_link(node_id);
    if (link == nullptr || !check_send_queue(*link, lane)) {
      return;
    }
    record_use(*link, channel);
    if (lane == Lane::kLive) {
      append_frame(link->send_queue.get_live_tail());
    } else {
      Bytes message;
      append_message(message);
      link->send_queue.add_bulk_message(channel, std::move(message));
    }
    schedule_flush(*link);
  }

  void flush() {
    // Relayed links go first, because writing one appends its relay's link to `links_to_flush_`.
    // NOLINTNEXTLINE(modernize-loop-convert): appending invalidates iterators.
    for (size_t index = 0, count = links_to_flush_.size(); index < count; ++index) {
      if (Link& link = *links_to_flush_[index]; link.is_relayed && !link.has_failed) {
        write_link(link);
      }
    }
    std::erase_if(links_to_flush_, [this](Link* link) {
      if (!link->is_relayed && !link->has_failed) {
        write_link(*link);
      }
      link->is_flush_scheduled =
          !link->has_failed && !link->is_blocked && link->send_queue.has_bulk_messages();
      return !link->is_flush_scheduled;
    });
  }

  void fail_link(Link& link, std::string_view cause) {
    if (link.has_failed) {
      return;
    }
    const Instant now = environment_.get_time();
    if (link.state == Link::State::kConnecting) {
      report_dial_problem(link);
    } else if (link.state == Link::State::kOpen || now >= next_warning_time_) {
      next_warning_time_ = now + kWarningInterval;
      spdlog::warn("closing the link to node_id={}: {}", link.node_id, cause);
    }
    close_link(link);
  }

  void close_link(Link& link) {
    link.has_failed = true;
    link.is_relayed ? relay_.close(link.stream_id) : environment_.close(link.stream_id);
    environment_.post(
        [this, stream_id = link.stream_id] { remove_link(stream_id, CloseReason::kFailed); });
  }

  [[nodiscard]] Link* find_open_link(NodeId node_id) const {
    const auto entry = open_links_.find(node_id);
    return entry == open_links_.end() ? nullptr : entry->second;
  }

  [[nodiscard]] const std::map<NodeId, Link*>& get_open_links() const { return open_links_; }
  [[nodiscard]] SegmentCounts get_segment_counts(const Link& link) const {
    return environment_.get_segment_counts(link.stream_id);
  }
  [[nodiscard]] std::string get_refusal(NodeId node_id) const {
    const auto dialer = dialers_.find(node_id);
    return dialer == dialers_.end() ? "" : dialer->second.refusal;
  }
  PeerRelay& get_relay() { return relay_; }
  [[nodiscard]] const peer_wire::Hello& get_identity() const { return identity_; }

 private:
  void on_stream_opened(StreamId stream_id) override {
    Link& link = links_[stream_id];
    link.stream_id = stream_id;
    link.state = Link::State::kAwaitingHello;
    if (const std::optional<NodeId> peer_id = relay_.find_peer(stream_id)) {
      link.is_relayed = true;
      link.node_id = *peer_id;
    }
    send_control_frame(link, FrameType::kHello, peer_wire::encode_hello(identity_));
  }

  void on_stream_data(StreamId stream_id, ByteView data) override {
    Link& link = links_.at(stream_id);
    link.silent_check_count = 0;
    link.awaits_input = false;
    const bool is_buffered = !link.partial_frame.empty();
    ByteView input = is_buffered ? ByteView(link.partial_frame.append(data)) : data;
    if (const Result<void> result = receive_frames(link, input); !result) {
      fail_link(link, result.error().message);
    } else if (!is_buffered || input.size() < link.partial_frame.size()) {
      link.partial_frame = Bytes(input);
    }
  }

  void on_stream_writable(StreamId stream_id) override {
    Link& link = links_.at(stream_id);
    link.is_blocked = false;
    schedule_flush(link);
  }

  void on_stream_closed(StreamId stream_id, CloseReason reason) override {
    if (const auto entry = links_.find(stream_id); entry != links_.end()) {
      report_dial_problem(entry->second);
    }
    remove_link(stream_id, reason);
  }

  Instant poll() override {
    const Instant now = environment_.get_time();
    if (now >= next_check_time_) {
      check_links();
      next_check_time_ = now + check_step_ * kLinkCheckInterval;
    }
    if (now >= next_dial_time_) {
      dial_peers(now);
    }
    flush();
    return links_to_flush_.empty() ? std::min(next_check_time_, next_dial_time_) : now;
  }

  void check_links() {
    check_count_ += check_step_;
    idle_check_count_ = std::min(idle_check_count_ + check_step_, kQuietCheckCount);
    std::map<NodeId, PeerRelay::Symptom> symptoms;
    // Their hello has arrived on a direct stream.
    std::set<NodeId> answering_ids;
    for (auto& [stream_id, link] : links_) {
      link.silent_check_count += check_step_;
      link.quiet_check_count = std::min(link.quiet_check_count + check_step_, kQuietCheckCount);
      link.idle_check_count = std::min(link.idle_check_count + check_step_, kQuietCheckCount);
      const bool is_idle_link = is_sparse_ && link.state == Link::State::kOpen &&
                                link.idle_check_count >= kQuietCheckCount;
      if (link.silent_check_count >
          (is_idle_link ? kIdleSilentCheckCountMax : kSilentCheckCountMax)) {
        record_coverage("peer.silence_timeout");
        fail_link(link, "the peer is silent");
      } else if (link.state == Link::State::kOpen) {
        if (link.awaits_input && link.silent_check_count > kSilentChecksBeforeProbe &&
            (!is_quiet(link) || link.unanswered_check_count >= kQuietUnansweredCheckCount)) {
          symptoms[link.node_id] = PeerRelay::Symptom::kSilentLink;
        }
        probe_link_if_due(link);
        close_link_if_unused(link);
      } else if (!link.is_relayed &&
                 (link.state == Link::State::kAwaitingProbeReply || is_slow_first_dial(link))) {
        answering_ids.insert(link.node_id);
      }
    }
    std::erase_if(dialers_, [](const auto& entry) {
      return !entry.second.is_enabled && !entry.second.stream_id;
    });
    for (const auto& [node_id, dialer] : dialers_) {
      if (!dialer.is_enabled) {
        continue;
      }
      if (Link* link = find_open_link(node_id)) {
        link->unused_check_count = 0;
      } else if (!dialer.is_peer_down && !answering_ids.contains(node_id)) {
        symptoms[node_id] = PeerRelay::Symptom::kNoLink;
      }
    }
    relay_.check_peers(symptoms, environment_.get_time());
    check_step_ = is_idle() && symptoms.empty() && answering_ids.empty() ? kIdleCheckStep : 1;
  }

  /// The peer's kernel has accepted the stream, so an idle node expects a slow peer, not a cut.
  [[nodiscard]] bool is_slow_first_dial(const Link& link) const {
    return is_idle() && link.is_dialed && link.state == Link::State::kAwaitingHello &&
           dialers_.at(link.node_id).retry_delay == kRetryDelayMin;
  }

  [[nodiscard]] bool is_quiet(const Link& link) const {
    return is_idle() || link.quiet_check_count >= kQuietCheckCount;
  }

  [[nodiscard]] int get_checks_per_probe(const Link& link) const {
    return is_sparse_ && is_quiet(link) ? kChecksPerQuietProbe : kChecksPerProbe;
  }

  void record_use(Link& link, Channel channel) {
    // The log has a failure detector of its own, and its idle heartbeats would each cause a probe.
    if (!is_sparse_ || channel != Channel::kConsensus) {
      link.is_in_use = true;
      link.quiet_check_count = 0;
    }
    if (!is_data_channel(channel)) {
      return;
    }
    link.unused_check_count = link.idle_check_count = idle_check_count_ = 0;
    if (std::exchange(check_step_, 1) != 1) {
      next_check_time_ = std::min(next_check_time_, environment_.get_time() + kLinkCheckInterval);
    }
  }

  void close_link_if_unused(Link& link) {
    if (!is_sparse_) {
      link.unused_check_count = 0;
    } else if (link.unused_check_count < kUnusedCheckCount) {
      link.unused_check_count += check_step_;
    } else if (link.is_unused_by_peer && !link.has_failed) {
      record_coverage("peer.unused_link_closed");
      close_link(link);
    }
  }

  void probe_link_if_due(Link& link) {
    if (link.unanswered_check_count > 0) {
      link.unanswered_check_count += check_step_;
    }
    if (std::cmp_less((check_count_ + link.node_id.value) % get_checks_per_probe(link),
                      check_step_) ||
        (link.is_in_use && !is_quiet(link) &&
         link.silent_check_count >= kSilentChecksBeforeProbe)) {
      link.is_in_use = false;
      link.awaits_input = true;
      link.unanswered_check_count = std::max(link.unanswered_check_count, 1);
      send_clock_reading(link, FrameType::kProbe, {});
    }
  }

  bool send_relay_packet(NodeId node_id, ByteView header, ByteView data) {
    Link* link = find_open_link(node_id);
    if (link == nullptr || link->is_relayed || !check_send_queue(*link, Lane::kLive)) {
      return false;
    }
    Bytes& output = link->send_queue.get_live_tail();
    peer_wire::append_header(output, FrameType::kRelay, 0, header.size() + data.size());
    output.append(header).append(data);
    schedule_flush(*link);
    return true;
  }

  /// Returns false if the link has failed, or fails because `lane` is full.
  bool check_send_queue(Link& link, Lane lane) {
    const size_t queued_size = link.send_queue.get_size(lane);
    if (!link.has_failed &&
        queued_size > (lane == Lane::kLive ? kLiveQueueBytesMax : kBulkQueueBytesMax)) {
      record_coverage("peer.queue_overflow");
      fail_link(link, fmt::format("the send queue overflowed at queued_bytes={}", queued_size));
    }
    return !link.has_failed;
  }

  void write_link(Link& link) {
    link.is_blocked = !link.send_queue.flush([this, &link](ByteView data) {
      return link.is_relayed ? relay_.write(link.stream_id, data)
                             : environment_.write(link.stream_id, {&data, 1});
    });
  }

  void dial_peers(Instant now) {
    next_dial_time_ = kNever;
    for (auto& [node_id, dialer] : dialers_) {
      const Link* link = find_open_link(node_id);
      if (!dialer.is_enabled || dialer.stream_id || (link != nullptr && !link->is_relayed)) {
        continue;
      }
      if (link != nullptr) {
        dialer.next_attempt_time =
            std::max(dialer.next_attempt_time, link->opened_at + kRelayHoldTime);
      }
      if (dialer.next_attempt_time <= now && is_accepting(node_id)) {
        dialer.next_attempt_time = now + kRetryDelayMax;
      }
      if (dialer.next_attempt_time <= now) {
        const StreamId stream_id = environment_.connect(dialer.address, stream_options_, *this);
        dialer.stream_id = stream_id;
        links_[stream_id] = {.stream_id = stream_id, .node_id = node_id, .is_dialed = true};
      } else {
        next_dial_time_ = std::min(next_dial_time_, dialer.next_attempt_time);
      }
    }
  }

  /// Returns true if a dial of `node_id` is about to open a link.
  [[nodiscard]] bool is_accepting(NodeId node_id) const {
    return std::ranges::any_of(links_, [&](const auto& entry) {
      const Link& link = entry.second;
      return link.node_id == node_id && link.state == Link::State::kAwaitingProbeReply &&
             !link.is_relayed && !link.has_failed;
    });
  }

  void report_dial_problem(const Link& link) {
    if (link.state != Link::State::kConnecting) {
      return;
    }
    Dialer& dialer = dialers_.at(link.node_id);
    dialer.refusal.clear();
    const Instant now = environment_.get_time();
    const Instant dial_time = now - link.silent_check_count * kLinkCheckInterval;
    if (dialer.next_warning_time == kNever) {
      dialer.next_warning_time = dial_time + kDialWarningDelay;
    }
    if (now >= dialer.next_warning_time) {
      dialer.next_warning_time = now + kDialWarningInterval;
      const std::string problem = environment_.get_connect_problem(link.stream_id);
      spdlog::warn("cannot connect to node_id={} at address={}: {}", link.node_id, dialer.address,
                   problem.empty() ? "the connection ended during its handshake" : problem);
    }
  }

  void remove_link(StreamId stream_id, CloseReason reason) {
    auto entry = links_.extract(stream_id);
    if (entry.empty()) {
      return;
    }
    Link& link = entry.mapped();
    std::erase(links_to_flush_, &link);
    if (const auto found = dialers_.find(link.node_id);
        found != dialers_.end() && (link.is_dialed || link.state == Link::State::kOpen)) {
      Dialer& dialer = found->second;
      if (link.is_dialed) {
        dialer.stream_id.reset();
      }
      dialer.next_attempt_time = environment_.get_time();
      if (!link.is_relayed) {
        dialer.next_attempt_time +=
            random_.draw_duration(dialer.retry_delay / 2, dialer.retry_delay);
        dialer.retry_delay = std::min(2 * dialer.retry_delay,
                                      dialer.is_peer_down ? kDownRetryDelayMax : kRetryDelayMax);
      }
      next_dial_time_ = std::min(next_dial_time_, dialer.next_attempt_time);
    }
    if (link.state == Link::State::kOpen) {
      // A large cluster closes unused links all the time.
      spdlog::log(
          link.unused_check_count >= kUnusedCheckCount ? spdlog::level::debug : spdlog::level::info,
          "the link to node_id={} closed", link.node_id);
      open_links_.erase(link.node_id);
      relay_.handle_disconnection(link.node_id);
      for (PeerHandler* handler : handlers_) {
        handler->on_peer_disconnected(link.node_id, reason);
      }
    }
  }

  void open_link(Link& link) {
    if (Link* old_link = find_open_link(link.node_id)) {
      record_coverage("peer.link_replaced");
      const bool has_restarted = old_link->incarnation != link.incarnation;
      fail_link(*old_link, "the peer opened a new link");
      remove_link(old_link->stream_id,
                  has_restarted ? CloseReason::kClosedByPeer : CloseReason::kFailed);
    }
    if (const auto dialer = dialers_.find(link.node_id);
        dialer != dialers_.end() && !link.is_relayed) {
      dialer->second.retry_delay = kRetryDelayMin;
      dialer->second.next_warning_time = kNever;
    }
    if (link.is_relayed) {
      record_coverage("peer.link_relayed");
      spdlog::warn("the network path to node_id={} is cut; its link passes through a relay",
                   link.node_id);
    }
    for (auto& [stream_id, tunnel] : links_) {
      if (!link.is_relayed && tunnel.is_relayed && !tunnel.has_failed &&
          tunnel.node_id == link.node_id) {
        close_link(tunnel);
      }
    }
    link.opened_at = environment_.get_time();
    spdlog::debug("the link to node_id={} opened", link.node_id);
    link.state = Link::State::kOpen;
    open_links_[link.node_id] = &link;
    for (PeerHandler* handler : handlers_) {
      handler->on_peer_connected(link.node_id);
    }
  }

  /// Leaves an incomplete frame in `input`.
  Result<void> receive_frames(Link& link, ByteView& input) {
    while (!link.has_failed) {
      const bool is_open = link.state == Link::State::kOpen;
      const auto frame =
          peer_wire::take_frame(input, is_open ? kMessageBytesMax : kHandshakePayloadBytesMax);
      TICKARENA_RETURN_IF_ERROR(frame);
      if (!*frame) {
        break;
      }
      TICKARENA_RETURN_IF_ERROR(receive_frame(link, **frame));
    }
    return {};
  }

  Result<void> receive_frame(Link& link, const peer_wire::Frame& frame) {
    const bool is_open = link.state == Link::State::kOpen;
    if (link.state == Link::State::kAwaitingHello) {
      Result<void> accepted = receive_hello(link, frame.payload);
      if (link.is_dialed) {
        dialers_.at(link.node_id).refusal = accepted ? "" : accepted.error().message;
      }
      return accepted;
    }
    if (frame.type == FrameType::kProbe) {
      link.is_unused_by_peer = (frame.channel & peer_wire::kUnusedLinkFlag) != 0;
      send_clock_reading(link, FrameType::kProbeReply, frame.payload);
    } else if (frame.type == FrameType::kProbeReply) {
      return receive_probe_reply(link, frame.payload);
    } else if (is_open && frame.type == FrameType::kRelay && !link.is_relayed) {
      return relay_.receive_packet(link.node_id, frame.payload);
    } else if (is_open && frame.type == FrameType::kMessage) {
      record_use(link, Channel{frame.channel});
      deliver_link_message(link, frame.channel, frame.payload);
    } else if (is_open && frame.type == FrameType::kBulkPart &&
               link.partial_bulk_message.size() < kMessageBytesMax) {
      record_use(link, Channel{frame.channel});
      link.partial_bulk_message.append(frame.payload);
    } else if (is_open && frame.type == FrameType::kBulkEnd) {
      record_use(link, Channel{frame.channel});
      const Bytes message = std::exchange(link.partial_bulk_message, {}).append(frame.payload);
      deliver_link_message(link, frame.channel, message);
    } else {
      return make_error(ErrorCode::kProtocolViolation, "frame type={} is not allowed here",
                        static_cast<int>(frame.type));
    }
    return {};
  }

  Result<void> receive_hello(Link& link, ByteView payload) {
    const Result<peer_wire::Hello> hello = peer_wire::decode_hello(payload, identity_.versions);
    TICKARENA_RETURN_IF_ERROR(hello);
    const peer_wire::Hello& dialer = link.is_dialed ? identity_ : *hello;
    const bool accepts_any_cluster = stream_options_.uses_mutual_tls && !link.is_relayed &&
                                     is_operator_id(dialer.node_id) && dialer.cluster_id.empty();
    if (hello->cluster_id != identity_.cluster_id && !accepts_any_cluster) {
      return make_error(ErrorCode::kPermissionDenied,
                        "the peer's cluster_id differs from cluster_id={}", identity_.cluster_id);
    }
    if (hello->node_id == identity_.node_id ||
        ((link.is_dialed || link.is_relayed) && hello->node_id != link.node_id)) {
      return make_error(ErrorCode::kInvalidArgument, "the peer has the unexpected node_id={}",
                        hello->node_id);
    }
    TICKARENA_RETURN_IF_ERROR(authenticate_peer(link, hello->node_id));
    link.node_id = hello->node_id;
    link.incarnation = hello->incarnation;
    link.version = std::min(hello->versions.max, identity_.versions.max);
    link.state = Link::State::kAwaitingProbeReply;
    if (!link.is_dialed && !link.is_relayed) {
      resolve_crossing_dials(link);
    }
    if (!link.has_failed) {
      send_clock_reading(link, FrameType::kProbe, {});
    }
    return {};
  }

  /// If both nodes dial at once, the stream of the higher id stays. The other one never opens,
  /// because the node with the higher id answers no probe on it.
  void resolve_crossing_dials(Link& accepted) {
    const auto found = dialers_.find(accepted.node_id);
    if (found == dialers_.end() || !found->second.stream_id) {
      return;
    }
    Dialer& dialer = found->second;
    const Instant now = environment_.get_time();
    Link& dialed = links_.at(*dialer.stream_id);
    const bool is_open = dialed.state == Link::State::kOpen;
    if (dialed.has_failed || (is_open && (dialed.incarnation != accepted.incarnation ||
                                          now > dialed.opened_at + kCrossingDialDuration))) {
      return;
    }
    record_coverage("peer.dials_crossed");
    if (identity_.node_id > accepted.node_id && dialed.state != Link::State::kConnecting) {
      close_link(accepted);
    } else if (!is_open) {
      dialer.retry_delay = kRetryDelayMax;
      close_link(dialed);
    }
  }

  Result<void> authenticate_peer(const Link& link, NodeId claimed_id) {
    // The relay has authenticated the other end of a tunnel.
    if (!stream_options_.uses_mutual_tls || link.is_relayed) {
      return {};
    }
    const std::string name = environment_.get_peer_name(link.stream_id);
    if (name != get_certificate_name(is_operator_id(claimed_id) ? identity_.node_id : claimed_id)) {
      return make_error(ErrorCode::kPermissionDenied,
                        "the peer claims node_id={}, but its certificate names {:?}", claimed_id,
                        name);
    }
    return {};
  }

  Result<void> receive_probe_reply(Link& link, ByteView payload) {
    ByteReader reader(payload);
    const Instant sent_at = make_instant(reader.read<int64_t>());
    const Instant peer_time = make_instant(reader.read<int64_t>());
    if (!reader.is_complete()) {
      return make_error(ErrorCode::kMalformed, "probe reply has size={}", payload.size());
    }
    // The bound keeps the clock arithmetic from overflowing.
    constexpr Instant kTimeMax{Duration::max() / 4};
    constexpr Instant kTimeMin{Duration::min() / 4};
    if (std::min(sent_at, peer_time) < kTimeMin || std::max(sent_at, peer_time) > kTimeMax) {
      return make_error(ErrorCode::kMalformed, "probe reply has a clock reading beyond 73 years");
    }
    link.unanswered_check_count = 0;
    link.clock_offset.add_probe(sent_at, peer_time, environment_.get_time());
    link.round_trip_time = environment_.get_time() - sent_at;
    if (link.state == Link::State::kOpen) {
      return {};
    }
    if (Link* tunnel = find_open_link(link.node_id);
        tunnel != nullptr && tunnel->is_relayed && !link.is_relayed &&
        tunnel->incarnation == link.incarnation &&
        link.round_trip_time > tunnel->round_trip_time + kDirectDelayExcessMax) {
      // Delays the next dial by kRelayHoldTime.
      tunnel->opened_at = environment_.get_time();
      return make_error(ErrorCode::kUnavailable,
                        "the direct path has round_trip_ms={}, so the relayed link stays",
                        to_milliseconds(link.round_trip_time));
    }
    open_link(link);
    return {};
  }

  void deliver_link_message(const Link& link, uint8_t channel, ByteView message) {
    if (!link.is_restricted || !is_data_channel(Channel{channel})) {
      deliver_message(link.node_id, channel, message);
    }
  }

  void deliver_message(NodeId node_id, uint8_t channel, ByteView message) {
    if (PeerHandler* handler = channel_handlers_[channel]) {
      handler->on_peer_message(node_id, Channel{channel}, message);
    }
  }

  void deliver_local_messages() {
    const Bytes frames = std::exchange(local_frames_, {});
    ByteView input = frames;
    while (const auto frame = peer_wire::take_frame(input, frames.size()).value()) {
      deliver_message(identity_.node_id, frame->channel, frame->payload);
    }
  }

  void send_clock_reading(Link& link, FrameType type, ByteView prefix) {
    Bytes payload(prefix);
    ByteWriter(payload).write(to_nanoseconds(environment_.get_time()));
    send_control_frame(link, type, payload);
  }

  void send_control_frame(Link& link, FrameType type, ByteView payload) {
    const uint8_t flags =
        link.unused_check_count >= kUnusedCheckCount ? peer_wire::kUnusedLinkFlag : 0;
    peer_wire::append_frame(link.send_queue.get_live_tail(), {type, flags, payload});
    schedule_flush(link);
  }

  void schedule_flush(Link& link) {
    if (!link.is_blocked && !std::exchange(link.is_flush_scheduled, true)) {
      links_to_flush_.push_back(&link);
    }
  }

  Environment& environment_;
  const StreamOptions stream_options_;
  peer_wire::Hello identity_;
  Random random_;
  PeerRelay relay_;
  std::array<PeerHandler*, 256> channel_handlers_{};
  std::vector<PeerHandler*> handlers_;
  std::map<StreamId, Link> links_;
  std::map<NodeId, Link*> open_links_;
  std::vector<Link*> links_to_flush_;
  std::map<NodeId, Dialer> dialers_;
  /// Messages from this node to itself.
  Bytes local_frames_;
  bool is_sparse_ = false;
  uint64_t check_count_ = 0;
  /// The number of checks that the next one counts as.
  int check_step_ = 1;
  /// Since the last data on any link, up to kQuietCheckCount.
  int idle_check_count_ = kQuietCheckCount;
  Instant next_check_time_{};
  Instant next_dial_time_ = kNever;
  Instant next_warning_time_{};
};

PeerNetwork::PeerNetwork(Environment& environment, NodeId node_id, std::string cluster_id,
                         PeerSecurity security)
    : implementation_(std::make_unique<Implementation>(environment, node_id, std::move(cluster_id),
                                                       security)) {}

PeerNetwork::~PeerNetwork() = default;

Result<void> PeerNetwork::listen(const std::string& address) {
  return implementation_->listen(address);
}

void PeerNetwork::connect(NodeId node_id, const std::string& address, bool is_peer_down) {
  implementation_->connect(node_id, address, is_peer_down);
}

void PeerNetwork::set_versions(VersionRange versions) {
  implementation_->set_versions(versions);
}

ClusterVersion PeerNetwork::get_version(NodeId node_id) const {
  const Link* link = implementation_->find_open_link(node_id);
  return link == nullptr ? 0 : link->version;
}

void PeerNetwork::mark_link_active(NodeId node_id) {
  if (Link* link = implementation_->find_open_link(node_id)) {
    link->idle_check_count = link->quiet_check_count = 0;
  }
}

std::string PeerNetwork::get_refusal(NodeId node_id) const {
  return implementation_->get_refusal(node_id);
}

void PeerNetwork::set_sparse(bool is_sparse) {
  implementation_->set_sparse(is_sparse);
}

bool PeerNetwork::is_idle() const {
  return implementation_->is_idle();
}

void PeerNetwork::stop_connecting(NodeId node_id) {
  implementation_->stop_connecting(node_id);
}

void PeerNetwork::set_relays(std::vector<NodeId> relay_ids, std::vector<NodeId> probed_ids) {
  implementation_->get_relay().set_relays(std::move(relay_ids), std::move(probed_ids));
}

void PeerNetwork::add_handler(Channel channel, PeerHandler& handler) {
  implementation_->add_handler(channel, handler);
}

void PeerNetwork::send(NodeId node_id, Channel channel,
                       const google::protobuf::MessageLite& message, Lane lane) {
  const size_t size = message.ByteSizeLong();
  implementation_->send(node_id, channel, lane, size, [&](Bytes& output) {
    const size_t offset = output.size();
    output.resize(offset + size);
    message.SerializeWithCachedSizesToArray(reinterpret_cast<uint8_t*>(output.data() + offset));
  });
}

void PeerNetwork::send_bytes(NodeId node_id, Channel channel, ByteView message, Lane lane) {
  implementation_->send(node_id, channel, lane, message.size(),
                        [&](Bytes& output) { output.append(message); });
}

void PeerNetwork::flush() {
  implementation_->flush();
}

void PeerNetwork::reset_link(NodeId node_id) {
  if (Link* link = implementation_->find_open_link(node_id)) {
    implementation_->fail_link(*link, "a protocol requested a reset");
  }
}

void PeerNetwork::restrict_link(NodeId node_id) {
  if (Link* link = implementation_->find_open_link(node_id)) {
    link->is_restricted = true;
  }
}

NodeId PeerNetwork::get_node_id() const {
  return implementation_->get_identity().node_id;
}

bool PeerNetwork::is_connected(NodeId node_id) const {
  return get_incarnation(node_id).has_value();
}

bool PeerNetwork::is_relayed(NodeId node_id) const {
  const Link* link = implementation_->find_open_link(node_id);
  return link != nullptr && link->is_relayed;
}

bool PeerNetwork::is_responsive(NodeId node_id) const {
  const Link* link = implementation_->find_open_link(node_id);
  return link != nullptr && link->unanswered_check_count < kUnresponsiveCheckCount;
}

std::vector<NodeId> PeerNetwork::get_connected_nodes() const {
  std::vector<NodeId> node_ids;
  for (const auto& [node_id, link] : implementation_->get_open_links()) {
    node_ids.push_back(node_id);
  }
  return node_ids;
}

std::optional<Incarnation> PeerNetwork::get_incarnation(NodeId node_id) const {
  if (node_id == get_node_id()) {
    return implementation_->get_identity().incarnation;
  }
  const Link* link = implementation_->find_open_link(node_id);
  return link == nullptr ? std::nullopt : std::optional(link->incarnation);
}

SegmentCounts PeerNetwork::get_segment_counts(NodeId node_id) const {
  const Link* link = implementation_->find_open_link(node_id);
  return link == nullptr || link->is_relayed ? SegmentCounts{}
                                             : implementation_->get_segment_counts(*link);
}

size_t PeerNetwork::get_queued_bytes(NodeId node_id, Lane lane) const {
  const Link* link = implementation_->find_open_link(node_id);
  return link == nullptr ? 0 : link->send_queue.get_size(lane);
}

std::optional<Instant> PeerNetwork::convert_peer_time(NodeId node_id, Instant peer_time) const {
  if (node_id == get_node_id()) {
    return peer_time;
  }
  const Link* link = implementation_->find_open_link(node_id);
  return link == nullptr ? std::nullopt : link->clock_offset.convert_to_local(peer_time);
}

}  // namespace tickarena
