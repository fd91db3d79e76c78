#include <gtest/gtest.h>

#include <algorithm>

#include "classroom_cluster.hpp"

namespace tickarena {
namespace {

/// A view connection of protocol version 1, which fails the test if a tick number decreases.
class Version1Viewer final : private WebSocketHandler {
 public:
  Version1Viewer(ClassroomCluster& test, std::optional<view::FrameHeader> resumed_header)
      : header(resumed_header),
        token_(test.cluster.sign_token(Role::kSpectator, test.arena_ids[0], "")),
        transport_(test.client_environment, {.message_bytes_max = 1 << 20}, *this) {
    EXPECT_TRUE(
        transport_.connect(test.cluster.get_client_urls(NodeRole::kRouter)[0] + "/v1/view"));
  }

  std::optional<view::FrameHeader> header;
  /// From the newest snapshot on.
  std::vector<view::FrameHeader> headers;
  int snapshot_count = 0;

 private:
  void on_websocket_opened(StreamId stream_id) override {
    protocol::Subscribe subscribe{.token = token_, .version = 1};
    if (header) {
      subscribe.resume_tick = header->tick;
      subscribe.resume_view_hash = header->view_hash;
    }
    transport_.send(stream_id, protocol::encode(subscribe));
  }

  void on_websocket_message(StreamId /*stream_id*/, ByteView message) override {
    const protocol::RouterResponse response = protocol::decode_router_response(message).value();
    EXPECT_FALSE(std::holds_alternative<protocol::GenerationNotice>(response));
    const Tick previous_tick = header ? header->tick : Tick{};
    if (const auto* snapshot = std::get_if<protocol::Snapshot>(&response)) {
      header = view::parse_frame_header(snapshot->payload).value();
      EXPECT_GE(header->tick, previous_tick);
      headers = {*header};
      ++snapshot_count;
    } else if (const auto* frame = std::get_if<protocol::Frame>(&response)) {
      header = headers.emplace_back(view::parse_frame_header(frame->payload).value());
      EXPECT_EQ(header->tick, previous_tick.next());
    }
  }

  void on_websocket_closed(StreamId /*stream_id*/, uint16_t code) override {
    ADD_FAILURE() << "the router closed the connection with code=" << code;
  }

  std::string token_;
  WebSocketTransport transport_;
};

/// The parameter is the time by which the survivor's log is behind.
class AbandonedTicks : public testing::TestWithParam<int> {
 protected:
  /// Leaves the first sequencer behind, then destroys the other two with their disks.
  void lose_majority() {
    test_.set_blocked(lost_nodes_, {&survivor_});
    test_.simulation.run_for(GetParam() * 1ms);
    for (dst::SimulatedNode* node : lost_nodes_) {
      node->machine->cut_power();
      node->machine->get_disk().restore_image({});
    }
    test_.simulation.run_for(8s);
    test_.simulation.get_network().heal();
  }

  void force_recovery() {
    LogHost& log_host = *survivor_.node->find_log_host();
    for (const PartitionStatus& status : log_host.get_statuses()) {
      ASSERT_TRUE(log_host.force_recovery(status.partition_id, /*is_dry_run=*/false));
    }
    for (dst::SimulatedNode* node : lost_nodes_) {
      test_.cluster.start_node(*node);
    }
    test_.simulation.run_for(8s);
  }

  /// Expects one rewind, by a snapshot, and from then on only ticks that the log has.
  void expect_recovered_history(const RecordingStudent& student) {
    SCOPED_TRACE(fmt::format("arena_id={}", student.arena_id));
    EXPECT_EQ(student.client.get_view_status(), client::ViewStatus::kLive);
    const std::vector<client::ViewUpdate> updates = student.updates;
    test_.simulation.run_for(100ms);
    const std::map<Tick, uint64_t> hashes = test_.read_logged_hashes(student.arena_id);
    const auto first =
        std::ranges::upper_bound(updates, LogGeneration{}, {}, &client::ViewUpdate::generation);
    ASSERT_GT(updates.end() - first, kTicksPerSecond);
    EXPECT_TRUE(first->snapshot_reason);
    for (const client::ViewUpdate& update : std::span(first, updates.end())) {
      ASSERT_EQ(update.header.state_hash, hashes.at(update.header.tick));
    }
    const view::FrameHeader& last_old_header = std::prev(first)->header;
    abandoned_view_count_ += last_old_header.state_hash != hashes.at(last_old_header.tick) ? 1 : 0;
  }

  ClassroomCluster test_{1, {}, 4};
  dst::SimulatedNode& survivor_ = test_.cluster.get_nodes()[0];
  ClassroomCluster::Nodes lost_nodes_{&test_.cluster.get_nodes()[1], &test_.cluster.get_nodes()[2]};
  int abandoned_view_count_ = 0;
};

TEST_P(AbandonedTicks, StudentsContinueFromASnapshotOfTheRecoveredLog) {
  lose_majority();
  force_recovery();
  for (const RecordingStudent* student : test_.students) {
    expect_recovered_history(*student);
    EXPECT_GT(student->acknowledgement_times.back(), test_.simulation.get_time() - 100ms);
    EXPECT_EQ(student->client.get_command_session()->get_generation(),
              student->updates.back().generation);
  }
  EXPECT_GT(abandoned_view_count_, 0);
}

TEST_P(AbandonedTicks, Version1ViewersGetASnapshotWithoutARewind) {
  auto& connected = test_.client_machine.emplace<Version1Viewer>(test_, std::nullopt);
  test_.simulation.run_for(1s);
  lose_majority();
  const view::FrameHeader abandoned_header = connected.header.value();
  force_recovery();
  auto& resumed = test_.client_machine.emplace<Version1Viewer>(test_, abandoned_header);
  test_.simulation.run_for(2s);
  EXPECT_EQ(connected.snapshot_count, 2);
  EXPECT_EQ(resumed.snapshot_count, 1);
  for (const std::vector<view::FrameHeader>& headers : {connected.headers, resumed.headers}) {
    test_.simulation.run_for(100ms);
    const std::map<Tick, uint64_t> hashes = test_.read_logged_hashes(test_.arena_ids[0]);
    EXPECT_GT(std::ssize(headers), kTicksPerSecond);
    for (const view::FrameHeader& header : headers) {
      ASSERT_EQ(header.state_hash, hashes.at(header.tick));
    }
  }
}

INSTANTIATE_TEST_SUITE_P(LagMs, AbandonedTicks, testing::Values(70, 3'000),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace tickarena
