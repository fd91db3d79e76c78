#include <gmock/gmock.h>

#include "base/metrics.hpp"
#include "client/protocol/wire_format.hpp"
#include "cluster/relay/command_relay.hpp"
#include "router_fixture.hpp"

namespace tickarena {
namespace {

using protocol::MessageType;

/// One student whose view connection also carries a command session, and that session's leader.
class SharedConnection : public RouterFixture, private WebSocketHandler, private PeerHandler {
 protected:
  SharedConnection() {
    sequencers_[kLeaderId]->links.network.add_handler(Channel::kSession, *this);
    start_router(kRouterA);
    SimulatedMachine& machine = simulation_.add_machine("student");
    transport_ = &machine.emplace<WebSocketTransport>(
        machine.start_process(), WebSocketOptions{.message_bytes_max = 1 << 20},
        static_cast<WebSocketHandler&>(*this));
    token_ = sign_token({.role = Role::kStudent,
                         .arena_id = kArenaId,
                         .subject = "ada",
                         .expires_at = viewer_environment_->get_wall_time() + 1h});
    open_connection();
  }

  /// Leaves any earlier connection open.
  void open_connection() {
    stream_id_ = transport_->connect("ws://" + get_host(kRouterA) + ":80/v1/view").value();
    simulation_.run_for(100ms);
    transport_->send(stream_id_, protocol::encode(protocol::Subscribe{.token = token_}));
    open_epoch(1);
  }

  void open_epoch(uint32_t epoch) {
    transport_->send(stream_id_,
                     protocol::encode(protocol::OpenEpoch{.epoch = epoch, .token = token_}));
    wait_for_message(MessageType::kEpochOpened);
    simulation_.run_for(500ms);
    wait_for_message(MessageType::kFrame);
  }

  Instant wait_for_message(MessageType type) {
    arrival_times_.erase(type);
    EXPECT_TRUE(simulation_.run_until([&] { return arrival_times_.contains(type); }, 1s));
    return arrival_times_[type];
  }

  /// Returns the time until the acknowledgement arrives.
  Duration acknowledge_command(uint64_t tick) {
    pb::SessionResponseBatch batch;
    batch.add_outcomes()->set_handle(handle_);
    batch.mutable_outcomes(0)->set_tick(tick);
    const Instant start = viewer_environment_->get_time();
    send_responses(batch);
    return wait_for_message(MessageType::kAcknowledgement) - start;
  }

  void send_responses(const pb::SessionResponseBatch& batch) {
    sequencers_[kLeaderId]->links.network.send(kRouterA, Channel::kSession, batch);
    sequencers_[kLeaderId]->links.network.flush();
  }

  void send_message(const Bytes& message) { transport_->send(stream_id_, message); }

  std::map<MessageType, Instant> arrival_times_;
  std::map<MessageType, int> message_counts_;
  int forwarded_command_count_ = 0;
  std::string token_;
  uint64_t handle_ = 0;

 private:
  void on_websocket_opened(StreamId /*stream_id*/) override {}
  void on_websocket_message(StreamId /*stream_id*/, ByteView message) override {
    arrival_times_[static_cast<MessageType>(message.front())] = viewer_environment_->get_time();
    ++message_counts_[static_cast<MessageType>(message.front())];
  }
  void on_websocket_closed(StreamId /*stream_id*/, uint16_t code) override {
    ADD_FAILURE() << "closed with code=" << code;
  }

  void on_peer_message(NodeId /*node_id*/, Channel /*channel*/, ByteView message) override {
    pb::SessionRequestBatch requests;
    ASSERT_TRUE(requests.ParseFromString(Bytes(message)));
    forwarded_command_count_ += requests.commands_size();
    for (const pb::OpenSession& open : requests.opens()) {
      pb::SessionResponseBatch batch;
      handle_ = open.handle();
      batch.add_opened()->set_handle(handle_);
      send_responses(batch);
    }
  }

  WebSocketTransport* transport_ = nullptr;
  StreamId stream_id_;
};

TEST_F(SharedConnection, AcknowledgementSharesTheWriteOfItsFrame) {
  simulation_.run_for(8ms);
  EXPECT_GT(acknowledge_command(stream_.get_newest_tick().value + 1), 4ms);
  simulation_.run_for(1ms);
  EXPECT_LT(
      abs(arrival_times_[MessageType::kFrame] - arrival_times_[MessageType::kAcknowledgement]),
      500us);
}

TEST_F(SharedConnection, AcknowledgementWaitsOnlyForAFutureFrameAndOnlyForALimitedTime) {
  EXPECT_LT(acknowledge_command(stream_.get_newest_tick().value), 3ms);
  is_ticking_ = false;
  EXPECT_LT(acknowledge_command(stream_.get_newest_tick().value + 1),
            CommandRelay::kAcknowledgementDelayMax + 3ms);
}

TEST_F(SharedConnection, AcknowledgementOfASkippedTickSharesTheWriteOfTheNextFrame) {
  send_message(protocol::encode(protocol::SetDelivery{protocol::Delivery::kOddTicks}));
  simulation_.run_for(100ms);
  wait_for_message(MessageType::kFrame);
  ASSERT_EQ(stream_.get_newest_tick().value % 2, 1);
  simulation_.run_for(8ms);
  EXPECT_GT(acknowledge_command(stream_.get_newest_tick().value + 1), kTickPeriod);
  simulation_.run_for(1ms);
  EXPECT_LT(
      abs(arrival_times_[MessageType::kFrame] - arrival_times_[MessageType::kAcknowledgement]),
      500us);

  is_ticking_ = false;
  EXPECT_LT(acknowledge_command(stream_.get_newest_tick().value + 1),
            CommandRelay::kAcknowledgementDelayMax + kTickPeriod + 3ms);
}

TEST_F(SharedConnection, AgeOfASkippedTickIsNotRecordedAsWritten) {
  const auto sum_ages = [&] {
    Duration sum{};
    for (Environment* loop : viewer_loops_) {
      sum += loop->get_metrics().tick_written_to_student.get_sum();
    }
    return sum;
  };
  send_message(protocol::encode(protocol::SetDelivery{protocol::Delivery::kOddTicks}));
  simulation_.run_for(100ms);
  const Duration old_sum = sum_ages();
  simulation_.run_for(60 * kTickPeriod);
  EXPECT_GT(sum_ages(), old_sum);
  EXPECT_LT(sum_ages() - old_sum, 30 * kTickPeriod / 2);
}

TEST_F(SharedConnection, SessionErrorLeavesTheViewAndAllowsANewEpoch) {
  pb::SessionResponseBatch batch;
  batch.add_closed()->set_handle(handle_);
  batch.mutable_closed(0)->set_error_code(static_cast<uint32_t>(ErrorCode::kLimitExceeded));
  send_responses(batch);
  wait_for_message(MessageType::kSessionError);
  wait_for_message(MessageType::kFrame);
  open_epoch(2);
}

TEST_F(SharedConnection, CommandFloodOfOneIdentityDoesNotReachTheLeader) {
  constexpr int kConnectionCount = 8;
  const Instant start = viewer_environment_->get_time();
  for (int index = 0; index < kConnectionCount; ++index) {
    open_connection();
    for (uint64_t sequence = 1; sequence <= 3'000; ++sequence) {
      send_message(protocol::encode(protocol::SubmitCommand{.sequence = sequence}));
    }
    simulation_.run_for(100ms);
  }
  const std::chrono::duration<double> elapsed = viewer_environment_->get_time() - start;
  constexpr int kLoopCount = 2;
  EXPECT_LE(forwarded_command_count_,
            kLoopCount * (2 * CommandRelay::kMessageBurstMax +
                          CommandRelay::kMessagesPerSecondMax * elapsed.count()));
  EXPECT_EQ(message_counts_[MessageType::kEpochEnded], kConnectionCount);
}

TEST_F(SharedConnection, RepeatedInvalidTokensAreNotVerified) {
  for (uint32_t epoch = 2; epoch < 102; ++epoch) {
    send_message(protocol::encode(protocol::OpenEpoch{.epoch = epoch, .token = token_ + "A"}));
  }
  simulation_.run_for(500ms);
  EXPECT_THAT(message_counts_[MessageType::kSessionError],
              testing::AllOf(testing::Ge(1), testing::Le(10)));
  EXPECT_EQ(message_counts_[MessageType::kSessionError] + message_counts_[MessageType::kEpochEnded],
            100);
  simulation_.run_for(5s);
  open_epoch(102);
}

}  // namespace
}  // namespace tickarena
