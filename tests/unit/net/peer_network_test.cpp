#include "net/peer_network.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <spdlog/sinks/ostream_sink.h>
#include <spdlog/spdlog.h>

#include <sstream>

#include "net/peer_relay.hpp"
#include "net/peer_wire.hpp"
#include "support/simulation.hpp"
#include "support/stream_recorder.hpp"

namespace tickarena {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr NodeId kNodeA{1};
constexpr NodeId kNodeB{2};
constexpr Channel kChannel = Channel::kFrame;

struct TestNode final : PeerHandler {
  TestNode(Environment& node_environment, NodeId node_id, const std::string& cluster_id)
      : environment(node_environment), network(node_environment, node_id, cluster_id) {
    network.add_handler(kChannel, *this);
  }

  void on_peer_connected(NodeId /*node_id*/) override { events.emplace_back("connected"); }
  void on_peer_disconnected(NodeId /*node_id*/, CloseReason reason) override {
    events.emplace_back(reason == CloseReason::kClosedByPeer ? "closed" : "failed");
  }
  void on_peer_message(NodeId /*node_id*/, Channel /*channel*/, ByteView message) override {
    messages.emplace_back(message);
  }

  Environment& environment;
  PeerNetwork network;
  std::vector<std::string> events;
  std::vector<Bytes> messages;
};

/// Node B dials node A.
class PeerNetworkTest : public testing::Test {
 protected:
  PeerNetworkTest() {
    start_node_a();
    start_node_b();
    simulation.run_for(100ms);
  }

  void start_node_a(NodeId node_id = kNodeA, const std::string& cluster_id = "test") {
    node_a = &machine_a.emplace<TestNode>(machine_a.start_process(), node_id, cluster_id);
    ASSERT_TRUE(node_a->network.listen("a:1"));
  }

  void start_node_b() {
    node_b = &machine_b.emplace<TestNode>(machine_b.start_process(), kNodeB, "test");
    node_b->network.connect(kNodeA, "a:1");
  }

  /// Returns true if node A closes a stream on which it receives `data`.
  bool is_rejected(ByteView data) {
    StreamRecorder& client = machine_b.emplace<StreamRecorder>(node_b->environment);
    const StreamId stream_id = client.connect("a:1");
    client.send(stream_id, data);
    simulation.run_for(100ms);
    return client.get_stream(stream_id).close_reason.has_value();
  }

  Simulation simulation;
  SimulatedMachine& machine_a = simulation.add_machine("a");
  SimulatedMachine& machine_b = simulation.add_machine("b");
  TestNode* node_a = nullptr;
  TestNode* node_b = nullptr;
};

TEST_F(PeerNetworkTest, MessagesOfOneIterationShareOneWriteAndKeepTheirOrder) {
  const uint64_t write_count = simulation.get_network().get_write_count();
  for (const char* message : {"first", "", "third"}) {
    node_b->network.send_bytes(kNodeA, kChannel, message);
  }
  node_b->network.flush();
  EXPECT_EQ(simulation.get_network().get_write_count(), write_count + 1);
  simulation.run_for(10ms);
  EXPECT_THAT(node_a->messages, ElementsAre("first", "", "third"));
}

TEST(PeerNetworkDials, CrossingDialsOpenOneLink) {
  for (int offset_us = -2000; offset_us <= 2000; offset_us += 50) {
    Simulation simulation;
    std::vector<TestNode*> nodes;
    for (const auto& [node_id, host] : {std::pair(kNodeA, "a"), std::pair(kNodeB, "b")}) {
      SimulatedMachine& machine = simulation.add_machine(host);
      nodes.push_back(&machine.emplace<TestNode>(machine.start_process(), node_id, "test"));
      ASSERT_TRUE(nodes.back()->network.listen(fmt::format("{}:1", host)));
    }
    for (const bool is_node_a : {offset_us < 0, offset_us >= 0}) {
      TestNode& node = *nodes[is_node_a ? 0 : 1];
      node.environment.post([=, &node] {
        node.network.connect(is_node_a ? kNodeB : kNodeA, is_node_a ? "b:1" : "a:1");
      });
      simulation.run_for(std::chrono::microseconds(std::abs(offset_us)));
    }
    simulation.run_for(1s);
    EXPECT_THAT(nodes[0]->events, ElementsAre("connected")) << offset_us;
    EXPECT_THAT(nodes[1]->events, ElementsAre("connected")) << offset_us;
  }
}

TEST_F(PeerNetworkTest, LinkClosesOnlyWithoutDialerAndData) {
  node_a->network.set_sparse(true);
  node_b->network.set_sparse(true);
  simulation.run_for(20s);
  node_b->network.stop_connecting(kNodeA);
  const auto send_for_10_s = [&](Channel channel) {
    for (int second = 0; second < 10; ++second) {
      node_a->network.send_bytes(kNodeB, channel, "message");
      simulation.run_for(1s);
    }
  };
  send_for_10_s(kChannel);
  EXPECT_THAT(node_a->events, ElementsAre("connected"));
  std::ostringstream log;
  const auto previous_logger = spdlog::default_logger();
  spdlog::set_default_logger(std::make_shared<spdlog::logger>(
      "test", std::make_shared<spdlog::sinks::ostream_sink_st>(log)));
  send_for_10_s(Channel::kConsensus);
  spdlog::set_default_logger(previous_logger);
  EXPECT_EQ(log.str(), "");
  EXPECT_FALSE(node_a->network.is_connected(kNodeB));
  EXPECT_FALSE(node_b->network.is_connected(kNodeA));
}

TEST_F(PeerNetworkTest, LinkHasTheHighestCommonVersion) {
  node_a->network.set_versions({5, 7});
  node_b->network.set_versions({5, 6});
  node_a->network.reset_link(kNodeB);
  simulation.run_for(1s);
  EXPECT_EQ(node_a->network.get_version(kNodeB), 6);
  EXPECT_EQ(node_b->network.get_version(kNodeA), 6);
  node_a->network.set_versions({7, 7});
  simulation.run_for(1s);
  EXPECT_THAT(node_a->events, ElementsAre("connected", "failed", "connected", "failed"));
  EXPECT_FALSE(node_b->network.is_connected(kNodeA));
}

TEST_F(PeerNetworkTest, MessageToLocalNodeIsDeliveredAfterTheCall) {
  node_a->network.send_bytes(kNodeA, kChannel, "local");
  EXPECT_THAT(node_a->messages, IsEmpty());
  simulation.run_for(1ms);
  EXPECT_THAT(node_a->messages, ElementsAre("local"));
}

TEST_F(PeerNetworkTest, LiveMessagePassesBulkMessage) {
  Bytes bulk_message;
  for (uint64_t index = 0; index < 500'000; ++index) {
    ByteWriter(bulk_message).write(index);
  }
  node_a->network.send_bytes(kNodeB, kChannel, bulk_message, Lane::kBulk);
  node_a->network.send_bytes(kNodeB, kChannel, "second bulk", Lane::kBulk);
  simulation.run_for(1ms);
  EXPECT_GT(node_a->network.get_queued_bytes(kNodeB, Lane::kBulk), 0);
  node_a->network.send_bytes(kNodeB, kChannel, "live");
  simulation.run_for(1s);
  ASSERT_EQ(node_b->messages.size(), 3);
  EXPECT_EQ(node_b->messages[0], "live");
  EXPECT_TRUE(node_b->messages[1] == bulk_message);
  EXPECT_EQ(node_b->messages[2], "second bulk");
  EXPECT_EQ(node_a->network.get_queued_bytes(kNodeB, Lane::kBulk), 0);
}

TEST_F(PeerNetworkTest, ConvertedTimeIsNeverLaterThanTheTrueTime) {
  for (int index = 0; index < 20; ++index) {
    const Instant converted =
        *node_b->network.convert_peer_time(kNodeA, node_a->environment.get_time());
    EXPECT_LE(converted, node_b->environment.get_time());
    EXPECT_GT(converted, node_b->environment.get_time() - 3ms);
    simulation.run_for(700ms);
  }
}

TEST_F(PeerNetworkTest, ReconnectsToRestartedPeer) {
  const auto old_incarnation = node_b->network.get_incarnation(kNodeA);
  machine_a.kill_process();
  simulation.run_for(10s);
  EXPECT_FALSE(node_b->network.is_connected(kNodeA));
  node_b->network.send_bytes(kNodeA, kChannel, "dropped");
  start_node_a();
  simulation.run_for(250ms);
  EXPECT_THAT(node_b->events, ElementsAre("connected", "closed", "connected"));
  EXPECT_NE(node_b->network.get_incarnation(kNodeA), old_incarnation);
  EXPECT_THAT(node_a->messages, IsEmpty());
}

TEST_F(PeerNetworkTest, NewLinkReplacesTheLinkOfAPeerThatLostPower) {
  machine_b.cut_power();
  start_node_b();
  simulation.run_for(50ms);
  EXPECT_THAT(node_a->events, ElementsAre("connected", "closed", "connected"));
}

TEST_F(PeerNetworkTest, OneWayPartitionClosesBothEnds) {
  simulation.get_network().set_blocked("a", "b", true);
  simulation.run_for(1400ms);
  EXPECT_THAT(node_b->events, ElementsAre("connected"));
  simulation.run_for(1s);
  EXPECT_THAT(node_b->events, ElementsAre("connected", "failed"));
  EXPECT_FALSE(node_a->network.is_connected(kNodeB));
  simulation.get_network().heal();
  simulation.run_for(3s);
  EXPECT_THAT(node_a->network.get_connected_nodes(), ElementsAre(kNodeB));
}

TEST_F(PeerNetworkTest, StalledNodesDoNotCloseTheirLink) {
  machine_a.set_paused(true);
  machine_b.set_paused(true);
  simulation.run_for(10s);
  machine_a.set_paused(false);
  simulation.run_for(500ms);
  machine_b.set_paused(false);
  simulation.run_for(5s);
  EXPECT_THAT(node_a->events, ElementsAre("connected"));
  EXPECT_THAT(node_b->events, ElementsAre("connected"));
}

TEST_F(PeerNetworkTest, ResetDiscardsQueuedMessagesAndReopens) {
  node_a->network.send_bytes(kNodeB, kChannel, "discarded");
  node_a->network.reset_link(kNodeB);
  EXPECT_THAT(node_a->events, ElementsAre("connected"));
  simulation.run_for(50ms);
  EXPECT_THAT(node_a->events, ElementsAre("connected", "failed", "connected"));
  EXPECT_THAT(node_b->messages, IsEmpty());
}

TEST_F(PeerNetworkTest, QueueOverflowClosesTheLink) {
  machine_b.set_paused(true);
  const Bytes message(1 << 20, 'x');
  for (int index = 0; index < 70; ++index) {
    node_a->network.send_bytes(kNodeB, kChannel, message);
  }
  simulation.run_for(1ms);
  EXPECT_THAT(node_a->events, ElementsAre("connected", "failed"));
}

TEST_F(PeerNetworkTest, RejectsAnotherClusterAndAnotherNode) {
  for (const auto& [node_id, cluster_id] : {std::pair(kNodeA, "other"), {NodeId{3}, "test"}}) {
    machine_a.kill_process();
    start_node_a(node_id, cluster_id);
    simulation.run_for(1s);
    EXPECT_THAT(node_a->events, IsEmpty());
    EXPECT_THAT(node_b->network.get_connected_nodes(), IsEmpty());
  }
}

TEST_F(PeerNetworkTest, RejectsInvalidHandshakesWithoutDisturbingTheOpenLink) {
  const auto make_frame = [](peer_wire::FrameType type, ByteView payload) {
    Bytes frame;
    peer_wire::append_frame(frame, {type, static_cast<uint8_t>(kChannel), payload});
    return frame;
  };
  Bytes hello = peer_wire::encode_hello({"test", kNodeB, Incarnation{5}});
  const Bytes hello_frame = make_frame(peer_wire::FrameType::kHello, hello);
  EXPECT_FALSE(is_rejected(hello_frame));
  EXPECT_TRUE(is_rejected(hello_frame + make_frame(peer_wire::FrameType::kMessage, "early")));
  EXPECT_TRUE(is_rejected("GET / HTTP/1.1\r\n\r\n"));
  ++hello[ByteView("tickarena").size()];
  EXPECT_EQ(peer_wire::decode_hello(hello).error().code, ErrorCode::kUnsupportedVersion);
  EXPECT_TRUE(is_rejected(make_frame(peer_wire::FrameType::kHello, hello)));
  EXPECT_THAT(node_a->events, ElementsAre("connected"));
  EXPECT_THAT(node_a->messages, IsEmpty());
}

/// Such a node lacks engine version 2.
TEST_F(PeerNetworkTest, RejectsTheFirstReleaseAndLogsBothVersions) {
  Bytes hello = peer_wire::encode_hello({"test", kNodeB, Incarnation{5}});
  hello[ByteView("tickarena").size()] = 1;
  Bytes frame;
  peer_wire::append_frame(frame, {peer_wire::FrameType::kHello, 0, hello});
  std::ostringstream log;
  const auto previous_logger = spdlog::default_logger();
  spdlog::set_default_logger(std::make_shared<spdlog::logger>(
      "test", std::make_shared<spdlog::sinks::ostream_sink_st>(log)));
  EXPECT_TRUE(is_rejected(frame));
  spdlog::set_default_logger(previous_logger);
  EXPECT_THAT(log.str(),
              testing::HasSubstr(fmt::format("peer protocol version=1 differs from the local "
                                             "version {}; all nodes must run the same release",
                                             kFirstClusterVersion)));
}

/// Nodes A and B are also linked to node C, and the path from A to B is cut.
class PeerRelayTest : public PeerNetworkTest {
 protected:
  static constexpr NodeId kNodeC{3};

  PeerRelayTest() {
    EXPECT_TRUE(node_c.network.listen("c:1"));
    for (TestNode* node : {node_a, node_b}) {
      node->network.connect(kNodeC, "c:1");
      node->network.set_relays({kNodeC});
    }
    simulation.get_network().set_blocked("a", "b", true);
  }

  SimulatedMachine& machine_c = simulation.add_machine("c");
  TestNode& node_c = machine_c.emplace<TestNode>(machine_c.start_process(), kNodeC, "test");
};

TEST_F(PeerRelayTest, RelayQueuesOneWindowAndTheDirectLinkReturns) {
  simulation.run_for(1s);
  ASSERT_TRUE(node_a->network.is_relayed(kNodeB));
  EXPECT_EQ(std::ranges::count(node_b->events, "failed"), 1);
  machine_b.set_paused(true);
  const Bytes large_message(size_t{4} << 20, 'x');
  node_a->network.send_bytes(kNodeB, kChannel, large_message, Lane::kBulk);
  simulation.run_for(200ms);
  EXPECT_LE(node_c.network.get_queued_bytes(kNodeB, Lane::kLive), PeerRelay::kWindowBytes);
  node_a->network.send_bytes(kNodeB, kChannel, "live");
  machine_b.set_paused(false);
  simulation.run_for(200ms);
  EXPECT_TRUE(node_b->messages == (std::vector<Bytes>{"live", large_message}));

  simulation.get_network().heal();
  simulation.run_for(3s);
  EXPECT_TRUE(node_a->network.is_relayed(kNodeB));
  simulation.run_for(3s);
  EXPECT_FALSE(node_a->network.is_relayed(kNodeB));
  EXPECT_TRUE(node_a->network.is_connected(kNodeB));
}

TEST_F(PeerRelayTest, TunnelStaysWhileTheDirectPathIsSlow) {
  simulation.run_for(1s);
  ASSERT_TRUE(node_a->network.is_relayed(kNodeB));
  simulation.get_network().heal();
  simulation.get_network().set_delay("a", "b", 300ms);
  const size_t event_count = node_a->events.size() + node_b->events.size();
  simulation.run_for(60s);
  EXPECT_EQ(node_a->events.size() + node_b->events.size(), event_count);

  simulation.get_network().heal();
  simulation.run_for(7s);
  EXPECT_TRUE(node_a->network.is_connected(kNodeB));
  EXPECT_FALSE(node_a->network.is_relayed(kNodeB));
}

/// The direct path stalls for 0.5 s in every 7 s, which exceeds a tunnel's hold time.
class StallingPathTest : public PeerRelayTest {
 protected:
  /// Returns how often the link between nodes A and B was replaced during ten stalls.
  size_t count_replaced_links(bool sends_messages) {
    SimulatedNetwork& network = simulation.get_network();
    network.heal();
    simulation.run_for(70s);
    node_b->events.clear();
    for (int step = 0; step < 1400; ++step) {
      network.set_blocked("a", "b", step % 140 >= 130);
      if (sends_messages) {
        node_a->environment.post([this] { node_a->network.send_bytes(kNodeB, kChannel, "tick"); });
      }
      simulation.run_for(50ms);
    }
    return std::ranges::count(node_b->events, "connected");
  }
};

TEST_F(StallingPathTest, QuietLinkGetsNoTunnel) {
  EXPECT_EQ(count_replaced_links(/*sends_messages=*/false), 0);
}

TEST_F(StallingPathTest, TunnelsOfABusyLinkBackOff) {
  // Two tunnels, each followed by a direct link.
  EXPECT_THAT(count_replaced_links(/*sends_messages=*/true), testing::AnyOf(2, 4));
}

TEST_F(PeerRelayTest, NoTunnelPassesAnUntrustedNodeOrJoinsTwoRelays) {
  for (const std::vector<NodeId>& relay_ids : {std::vector<NodeId>{}, {kNodeA, kNodeB, kNodeC}}) {
    node_a->network.set_relays(relay_ids);
    simulation.run_for(5s);
    EXPECT_FALSE(node_a->network.is_connected(kNodeB));
  }
}

}  // namespace
}  // namespace tickarena
