#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "cluster/cluster_client.hpp"
#include "support/simulation.hpp"

namespace tickarena {
namespace {

constexpr NodeId kSequencerId{1};
constexpr NodeId kClientNodeId{2};
constexpr PartitionId kPartitionId{1};

/// Leads two partitions. It offers a map on each new link, and echoes messages on kSession.
class OfferingSequencer final : private PeerHandler {
 public:
  OfferingSequencer(Environment& environment, pb::MapOffer offer)
      : network_(environment, kSequencerId, "test"), offer_(std::move(offer)) {
    EXPECT_TRUE(network_.listen("sequencer:1"));
    network_.add_handler(Channel::kCluster, *this);
    network_.add_handler(Channel::kSession, *this);
  }

  int map_request_count = 0;

 private:
  void on_peer_connected(NodeId node_id) override {
    pb::ClusterMessage message;
    *message.mutable_map_offer() = offer_;
    network_.send(node_id, Channel::kCluster, message);
    for (const uint32_t partition_id : {kPartitionId.value, kPartitionId.value + 1}) {
      message.mutable_announcement()->set_partition_id(partition_id);
      message.mutable_announcement()->set_term(1);
      message.mutable_announcement()->set_is_leader(true);
      network_.send(node_id, Channel::kCluster, message);
    }
  }

  void on_peer_message(NodeId node_id, Channel channel, ByteView bytes) override {
    pb::ClusterMessage message;
    if (channel == Channel::kSession) {
      network_.send_bytes(node_id, channel, bytes);
    } else if (message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())) &&
               message.has_map_request()) {
      ++map_request_count;
      message.mutable_map()->set_term(offer_.term());
      message.mutable_map()->set_sequence(offer_.sequence());
      message.mutable_map()->add_revocations()->set_subject("ada");
      network_.send(node_id, Channel::kCluster, message);
    }
  }

  PeerNetwork network_;
  pb::MapOffer offer_;
};

/// Sends a request as soon as kPartitionId has a leader.
class RequestingNode final : private ClusterObserver, private PeerHandler {
 public:
  RequestingNode(Environment& environment, const pb::NodeDescription& description)
      : network_(environment, kClientNodeId, "test"),
        cluster_(environment, network_, description, {{kSequencerId, "sequencer:1"}}) {
    network_.add_handler(Channel::kSession, *this);
    cluster_.add_observer(*this);
  }

  /// The number of revocations in the node's map when the answer arrived.
  std::optional<int> revocation_count;

 private:
  void on_leader_changed(PartitionId partition_id) override {
    if (partition_id == kPartitionId) {
      network_.send_bytes(kSequencerId, Channel::kSession, "request");
    }
  }

  void on_peer_message(NodeId /*node_id*/, Channel /*channel*/, ByteView /*bytes*/) override {
    revocation_count = cluster_.get_map().revocations_size();
  }

  PeerNetwork network_;
  ClusterClient cluster_;
};

class MapOffersTest : public testing::TestWithParam<pb::NodeRole> {
 protected:
  /// Returns the counts of map requests and of revocations at the leader's first answer.
  std::pair<int, int> run_first_request(pb::MapOffer offer) {
    offer.set_term(1);
    offer.set_sequence(5);
    pb::NodeDescription description;
    description.set_node_id(kClientNodeId.value);
    description.set_role(GetParam());
    SimulatedMachine& sequencer_machine = simulation_.add_machine("sequencer");
    SimulatedMachine& node_machine = simulation_.add_machine("node");
    const auto& sequencer =
        sequencer_machine.emplace<OfferingSequencer>(sequencer_machine.start_process(), offer);
    const auto& node =
        node_machine.emplace<RequestingNode>(node_machine.start_process(), description);
    EXPECT_TRUE(simulation_.run_until([&] { return node.revocation_count.has_value(); }, 5s));
    return {sequencer.map_request_count, node.revocation_count.value_or(-1)};
  }

 private:
  Simulation simulation_;
};

TEST_P(MapOffersTest, MapPrecedesTheAnswersOfALeaderThatOffersNoAccessState) {
  EXPECT_THAT(run_first_request({}), testing::Pair(1, 1));
}

TEST_P(MapOffersTest, OfferWithAccessStateCausesNoImmediateRequest) {
  EXPECT_THAT(run_first_request(AccessState().serialize()), testing::Pair(0, 0));
}

INSTANTIATE_TEST_SUITE_P(Roles, MapOffersTest,
                         testing::Values(pb::NODE_ROLE_GATEWAY, pb::NODE_ROLE_ROUTER));

}  // namespace
}  // namespace tickarena
