#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <memory>

#include "base/token_bucket.hpp"
#include "client/protocol/command_messages.hpp"
#include "cluster/auth/token.hpp"
#include "cluster/auth/usage_limiter.hpp"
#include "cluster/relay/session_links.hpp"
#include "net/websocket_transport.hpp"

namespace tickarena {

/// Sends ConnectionError and closes the connection.
void close_with_error(WebSocketTransport& transport, StreamId stream_id, const Error& error);

/// The owner of a CommandRelay's connections.
class RelayHost {
 public:
  virtual ~RelayHost() = default;

  /// Tells the client that its session has ended. May call CommandRelay::remove_client().
  virtual void fail_session(StreamId stream_id, const Error& error) = 0;
  virtual void send_generation(StreamId stream_id, LogGeneration generation) = 0;
  /// Returns true if the frame of `tick` is still to be written to the connection.
  [[nodiscard]] virtual bool awaits_tick(StreamId stream_id, Tick tick) const = 0;
  /// Returns true if the frame of `tick` is written with the next one, because the client's other
  /// connection delivers it.
  [[nodiscard]] virtual bool skips_tick(StreamId /*stream_id*/, Tick /*tick*/) const {
    return false;
  }
  /// Returns true if an epoch may span two connections.
  [[nodiscard]] virtual bool supports_joins() const { return false; }
};

/// Relays sessions between the WebSockets of one event loop and partition leaders.
///
/// A command is forwarded at most once, under the handle of its epoch, or refused without being
/// forwarded; if a copy could take another path, the leader decides on that refusal, and a flood
/// ends the epoch instead. Whenever an
/// outcome can no longer arrive, the client is told that its epoch ended.
class CommandRelay final : private Poller {
 public:
  /// The messages of one connection, of any type. This protects the node and its links; the
  /// stricter limit per identity is the sequencer's.
  static constexpr double kMessagesPerSecondMax = 200;
  static constexpr double kMessageBurstMax = 1024;
  /// The signature checks of one connection. A client needs one for each token that it uses.
  static constexpr double kVerificationsPerSecondMax = 0.2;
  static constexpr double kVerificationBurstMax = 8;

  /// An acknowledgement waits this long for its tick's frame, to share that write.
  static constexpr Duration kAcknowledgementDelayMax = 12ms;

  CommandRelay(Environment& environment, SessionLinks& links, const TokenAuthority& authority,
               WebSocketTransport& transport, RelayHost& host);

  /// An error ends the session, and the caller reports it.
  Result<void> handle_request(StreamId stream_id, const protocol::GatewayRequest& request);
  /// Ends the part of the connection in its epoch, without telling the client.
  void leave_epoch(StreamId stream_id);
  /// Follows the end of any connection.
  void remove_client(StreamId stream_id);
  /// Precedes handle_request(); see StreamHandler::prefetch_input().
  void prefetch_clients(std::span<const StreamId> stream_ids) const;

  // For SessionLinks.
  void handle_responses(const pb::SessionResponseBatch& batch);
  void handle_acknowledgements(std::span<const RelayedAcknowledgement> acknowledgements);
  void set_leader(PartitionId partition_id, std::optional<NodeId> leader_id);

 private:
  enum class Phase { kIdle, kAwaitingLeader, kOpening, kOpen };

  struct Client {
    StreamId stream_id;
    Phase phase = Phase::kIdle;
    /// When the phase times out.
    Instant deadline = kNever;
    std::chrono::sys_seconds expires_at = std::chrono::sys_seconds::max();
    /// The verified token, or empty.
    std::string token;
    Credential credential;
    UsageLease lease;
    /// Describes the current or last epoch.
    pb::OpenSession open_request;
    /// The node that knows the handle of `open_request`, in kOpening and kOpen.
    NodeId leader_id;
    /// In kOpen, a tick deadline on the leader's clock.
    Instant tick_deadline;
    uint64_t last_sequence = 0;
    TokenBucket message_bucket{kMessagesPerSecondMax, kMessageBurstMax};
    TokenBucket verification_bucket{kVerificationsPerSecondMax, kVerificationBurstMax};
    bool is_throttled = false;
    /// In kOpen, see SessionOpened.
    bool needs_silence_changes = false;
    /// In kOpen, the consecutive checks that have found a ping unanswered.
    uint32_t silent_check_count = 0;

    [[nodiscard]] ArenaId get_arena_id() const { return {open_request.arena_id()}; }
  };

  Instant poll() override;

  [[nodiscard]] bool is_verified_token(const Client& client, std::string_view token) const;
  Result<void> authenticate_client(Client& client, std::string_view token);
  Result<void> handle_request(Client& client, const protocol::OpenEpoch& request);
  Result<void> handle_request(Client& client, const protocol::SubmitCommand& command);
  Result<void> handle_request(Client& client, const protocol::Probe& probe);
  void handle_response(Client& client, const pb::SessionOpened& opened);
  void handle_response(Client& client, const pb::CommandOutcome& refusal);
  void handle_response(Client& client, const RelayedAcknowledgement& acknowledgement);
  void handle_response(Client& client, const pb::SessionClosed& closed);

  /// Returns false, and stops reading from the client for a while, if it exceeds its message rate.
  bool charge_messages(Client& client, double message_count);
  /// As charge_messages(), for one command, which also counts toward the rate of its identity.
  bool charge_command(Client& client);
  void throttle_client(Client& client);
  void check_silence(Client& client);
  void send_open_request(Client& client);
  void release_handle(Client& client);
  void end_epoch(Client& client, ErrorCode code, uint32_t retry_after_ms = 0);
  void reset_session(Client& client);
  /// May destroy `client`.
  void fail_session(Client& client, const Error& error);
  void check_clients(Instant now);

  template <typename Message>
  void send_message(const Client& client, const Message& message);

  Environment& environment_;
  SessionLinks& links_;
  const TokenAuthority& authority_;
  WebSocketTransport& transport_;
  RelayHost& host_;
  std::map<PartitionId, std::optional<NodeId>> leader_ids_;
  boost::unordered_flat_map<StreamId, std::unique_ptr<Client>, std::hash<StreamId>> clients_;
  boost::unordered_flat_map<uint64_t, Client*> clients_by_handle_;
  /// By arena id and subject hash, so that a new connection gains no new burst. A full bucket is
  /// removed.
  boost::unordered_flat_map<std::pair<uint64_t, uint64_t>, TokenBucket> command_buckets_;
  uint64_t last_handle_;
  /// Reused, so that a command needs no allocation.
  pb::SubmitCommand forwarded_command_;
  Bytes encoded_message_;
  Instant next_check_time_{};
};

}  // namespace tickarena
