#include <gmock/gmock.h>

#include <csignal>

#include "app/local_cluster/cluster_directory.hpp"
#include "base/config_file.hpp"
#include "base/node_identity.hpp"
#include "base/text_file.hpp"
#include "generated_cluster.hpp"
#include "net/peer_network.hpp"
#include "proto/operator.pb.h"

namespace tickarena {
namespace {

namespace fs = std::filesystem;
using ::testing::HasSubstr;

constexpr NodeId kSequencerId{1};
constexpr NodeId kSimulatorId{101};
constexpr NodeId kOperatorId{kOperatorNodeIdBit | 5};

/// Links to the node at `target.peer_address` under `claimed_id`, with any certificate.
class TestPeer final : private PeerHandler {
 public:
  TestPeer(const NodeConfig& target, NodeId claimed_id, const MutualTlsOptions& tls)
      : runtime_(get_value(Runtime::create({.tls = {.mutual = tls}}))),
        network_(runtime_->get_environment(), claimed_id, target.cluster.id,
                 tls.ca_file.empty() ? PeerSecurity::kNone : PeerSecurity::kMutualTls),
        target_id_(target.node_id) {
    network_.add_handler(Channel::kOperator, *this);
    network_.connect(target.node_id, target.peer_address);
  }

  void expect_refusal(const CommandProcess& node, const std::string& expected_log_text) {
    EXPECT_TRUE(runtime_->run_until(
        [&] { return node.read_output().find(expected_log_text) != std::string::npos; },
        kTestTimeout))
        << node.read_output();
    EXPECT_FALSE(has_connected_);
  }

  /// Returns false if the node closes the link instead of replying.
  bool send_operator_request() {
    EXPECT_TRUE(runtime_->run_until([&] { return has_connected_; }, kTestTimeout));
    network_.send(target_id_, Channel::kOperator, pb::OperatorRequest());
    network_.flush();
    EXPECT_TRUE(runtime_->run_until([&] { return has_reply_ || has_disconnected_; }, kTestTimeout));
    return has_reply_;
  }

 private:
  void on_peer_connected(NodeId /*node_id*/) override { has_connected_ = true; }
  void on_peer_disconnected(NodeId /*node_id*/, CloseReason /*reason*/) override {
    has_disconnected_ = true;
  }
  void on_peer_message(NodeId /*node_id*/, Channel /*channel*/, ByteView /*message*/) override {
    has_reply_ = true;
  }

  std::unique_ptr<Runtime> runtime_;
  PeerNetwork network_;
  NodeId target_id_;
  bool has_connected_ = false;
  bool has_disconnected_ = false;
  bool has_reply_ = false;
};

void overwrite_file(const fs::path& source, const fs::path& destination) {
  fs::copy_file(source, destination, fs::copy_options::overwrite_existing);
}

void copy_certificate(const NodeConfig& source, const NodeConfig& destination) {
  overwrite_file(source.tls_certificate_file, destination.tls_certificate_file);
  overwrite_file(source.tls_private_key_file, destination.tls_private_key_file);
}

class NodeAuthentication : public ::testing::Test {
 protected:
  CommandResult check_config(NodeId node_id) const {
    return run_command({"node", "--check", "--config", cluster.get_config_files().at(node_id)});
  }

  GeneratedCluster cluster;
  /// Has the same node ids under another CA.
  const GeneratedCluster other_cluster;
  const NodeConfig sequencer = cluster.load_config(kSequencerId);
  const NodeConfig simulator = cluster.load_config(kSimulatorId);
};

TEST_F(NodeAuthentication, ListenerRefusesCertificateFromAnotherCa) {
  const CommandProcess& node = cluster.start_node(kSequencerId);
  const NodeConfig other = other_cluster.load_config(kSimulatorId);
  TestPeer(sequencer, kSimulatorId,
           {sequencer.cluster.ca_file, other.tls_certificate_file, other.tls_private_key_file})
      .expect_refusal(node, "certificate verify failed");
}

TEST_F(NodeAuthentication, DialerRefusesCertificateFromAnotherCa) {
  // The sequencer trusts both CAs, so only the simulator can refuse.
  const NodeConfig other = other_cluster.load_config(kSequencerId);
  copy_certificate(other, sequencer);
  get_value(write_private_file(sequencer.cluster.ca_file,
                               get_value(read_text_file(sequencer.cluster.ca_file, SIZE_MAX)) +
                                   get_value(read_text_file(other.cluster.ca_file, SIZE_MAX))));
  const CommandProcess& node = cluster.start_node(kSequencerId);
  wait_for_output(cluster.start_node(kSimulatorId.next()), "certificate verify failed");
  EXPECT_THAT(node.read_output(), ::testing::Not(HasSubstr("certificate verify failed")));
}

TEST_F(NodeAuthentication, CertificateForAnotherNodeIdIsRefused) {
  const CommandProcess& node = cluster.start_node(kSequencerId);
  TestPeer(sequencer, NodeId{2}, get_mutual_tls_options(simulator))
      .expect_refusal(node, R"(claims node_id=2, but its certificate names \"node-101\")");
}

TEST_F(NodeAuthentication, PeerWithoutTlsIsRefused) {
  const CommandProcess& node = cluster.start_node(kSequencerId);
  TestPeer(sequencer, kOperatorId, {}).expect_refusal(node, "TLS failed");
}

TEST_F(NodeAuthentication, ClientWithoutCertificateIsRefused) {
  const CommandProcess& node = cluster.start_node(kSequencerId);
  const TemporaryDirectory directory;
  const auto client = get_value(ChildProcess::spawn(
      {.arguments = {"/usr/bin/openssl", "s_client", "-connect", sequencer.peer_address},
       .output_file = directory.get_path() / "output"}));
  wait_for_output(node, "peer did not return a certificate");
}

TEST_F(NodeAuthentication, OperatorChannelNeedsTheSequencersOwnKey) {
  const CommandProcess& node = cluster.start_node(kSequencerId);
  TestPeer(sequencer, kOperatorId, get_mutual_tls_options(simulator))
      .expect_refusal(node, R"(its certificate names \"node-101\")");
  EXPECT_FALSE(
      TestPeer(sequencer, kSimulatorId, get_mutual_tls_options(simulator)).send_operator_request());
  EXPECT_TRUE(
      TestPeer(sequencer, kOperatorId, get_mutual_tls_options(sequencer)).send_operator_request());
}

TEST_F(NodeAuthentication, TokenKeysNeedTheGatewaysOwnKey) {
  const NodeConfig gateway = cluster.load_config(NodeId{301});
  const CommandProcess& node = cluster.start_node(gateway.node_id);
  TestPeer(gateway, kOperatorId, {}).expect_refusal(node, "TLS failed");
  NodeConfig any_cluster = gateway;
  any_cluster.cluster.id.clear();
  TestPeer(any_cluster, kOperatorId, get_mutual_tls_options(simulator))
      .expect_refusal(node, R"(its certificate names \"node-101\")");
  EXPECT_FALSE(
      TestPeer(gateway, kSimulatorId, get_mutual_tls_options(simulator)).send_operator_request());
  EXPECT_TRUE(
      TestPeer(any_cluster, kOperatorId, get_mutual_tls_options(gateway)).send_operator_request());
}

TEST_F(NodeAuthentication, GatewayWithoutMutualTlsSendsNoTokenKeys) {
  NodeConfig gateway = cluster.load_config(NodeId{301});
  gateway.cluster.ca_file.clear();
  gateway.tls_certificate_file.clear();
  gateway.tls_private_key_file.clear();
  get_value(write_private_file(cluster.get_config_files().at(gateway.node_id),
                               format_node_config(gateway)));
  cluster.start_node(gateway.node_id);
  EXPECT_FALSE(TestPeer(gateway, kOperatorId, {}).send_operator_request());
}

TEST_F(NodeAuthentication, NodeRefusesToStartWithWrongCertificate) {
  copy_certificate(simulator, sequencer);
  EXPECT_THAT(check_config(kSequencerId).output,
              HasSubstr("names \"node-101\"; expected \"node-1\""));
  copy_certificate(other_cluster.load_config(kSequencerId), sequencer);
  EXPECT_THAT(check_config(kSequencerId).output, HasSubstr("is not valid under ca_file="));
}

TEST_F(NodeAuthentication, SighupReloadsValidCertificatesOnly) {
  CommandProcess& node = cluster.start_node(kSequencerId);
  const std::string prefix = other_cluster.get_output_directory() / "renewed";
  run_json_command({"certificate", "--ca-directory", other_cluster.get_output_directory(), "--node",
                    "1", "--output-prefix", prefix});
  copy_certificate(
      {.tls_certificate_file = prefix + ".crt", .tls_private_key_file = prefix + ".key"},
      sequencer);
  node.send_signal(SIGHUP);
  wait_for_output(node, "keeping the previous certificates");
  const MutualTlsOptions previous_tls =
      get_mutual_tls_options(cluster.load_config(kSimulatorId.next()));
  TestPeer(sequencer, NodeId{2}, previous_tls)
      .expect_refusal(node, R"(its certificate names \"node-102\")");

  overwrite_file(other_cluster.get_output_directory() / "ca.crt", sequencer.cluster.ca_file);
  node.send_signal(SIGHUP);
  wait_for_output(node, "reloaded the certificates");
  EXPECT_TRUE(
      TestPeer(sequencer, kOperatorId, get_mutual_tls_options(sequencer)).send_operator_request());
}

}  // namespace
}  // namespace tickarena
