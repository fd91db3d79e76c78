#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "classroom_cluster.hpp"
#include "cluster/cluster_health.hpp"
#include "history/records/arena_blobs.hpp"
#include "support/test_releases.hpp"
#include "world_support/match_scene.hpp"

namespace tickarena {
namespace {

using testing::HasSubstr;

dst::ClusterShape make_older_shape() {
  dst::ClusterShape shape{.simulator_count = 4};
  shape.resources.release = make_test_release(/*is_newer=*/false);
  shape.resources.controller_options.partitions_per_sequencer = 1;
  // A rollback must also read the snapshots that the newer release wrote.
  shape.resources.log_options.snapshot_interval_bytes = 4 << 10;
  return shape;
}

HttpResponse send_admin_request(ClassroomCluster& test, const std::string& method,
                                const std::string& target, const Bytes& body = {}) {
  return test.send_request(*test.cluster.select_nodes(NodeRole::kGateway).front(),
                           test.cluster.sign_token(Role::kAdmin, std::nullopt, "admin"),
                           {method, target, {}, body});
}

constexpr const char* kRestoreTarget = "/v1/restore/record?partition_id=1";

Bytes make_backup_record(const VersionFormats& formats) {
  pb::ArenaRecord record;
  record.set_first_tick(1);
  record.mutable_tail()->set_first_tick(1);
  record.mutable_properties()->set_idempotency_key("key");
  record.mutable_properties()->set_engine_version(formats.engine_version);
  return serialize_arena_record(record);
}

/// Returns the requests that would bring data of the newest engine into another cluster.
std::vector<std::pair<std::string, Bytes>> make_newer_uploads() {
  ClassroomCluster source(2, {}, 1);
  const std::string arena = fmt::format("/v1/arenas/{}", source.arena_ids[0]);
  EXPECT_EQ(send_admin_request(source, "POST", arena + "/experiments", R"({"name": "run"})").status,
            201);
  return {
      {"/v1/experiments", send_admin_request(source, "GET", arena + "/experiments/1/file").body},
      {kRestoreTarget, make_backup_record(kSecondFormats)}};
}

class RollingUpgrade : public testing::Test {
 protected:
  ClusterClient& get_gateway_view() {
    return test_.cluster.select_nodes(NodeRole::kGateway).front()->node->get_cluster();
  }

  /// Returns the students' longest gap in milliseconds.
  double restart_node(dst::SimulatedNode& node, bool is_newer) {
    node.node->begin_stop([&node] { node.has_finished_stop = true; });
    double gap_ms = 0;
    while (!node.has_finished_stop) {
      gap_ms = std::max(gap_ms, test_.measure_gap_ms(100ms));
    }
    start_release(node, is_newer);
    return std::max(gap_ms, test_.measure_gap_ms(2s));
  }

  void start_release(dst::SimulatedNode& node, bool is_newer) {
    node.machine->kill_process();
    node.release = make_test_release(is_newer);
    test_.cluster.start_node(node);
  }

  void roll_to(bool is_newer) {
    for (dst::SimulatedNode& node : test_.cluster.get_nodes()) {
      const double gap_ms = restart_node(node, is_newer);
      // Each of these students knows only one router.
      if (node.config.role != NodeRole::kRouter) {
        EXPECT_LE(gap_ms, 100) << node.machine->get_host();
      }
      test_.run_until([&] { return find_cluster_problems(get_gateway_view()).empty(); });
    }
  }

  HttpResponse send_request(const std::string& method, const std::string& target,
                            const Bytes& body = {}) {
    return send_admin_request(test_, method, target, body);
  }

  HttpResponse finalize_upgrade() { return send_request("POST", "/v1/cluster/finalize-upgrade"); }

  void expect_engine_version(int version) {
    EXPECT_THAT(send_request("GET", fmt::format("/v1/arenas/{}", test_.arena_ids[0])).body,
                HasSubstr(fmt::format(R"("engine_version":{})", version)));
  }

  const std::vector<std::pair<std::string, Bytes>> newer_uploads_ = make_newer_uploads();
  ClassroomCluster test_{1, make_older_shape(), 2};
};

TEST_F(RollingUpgrade, RollsForwardAndBackAndIsFinalized) {
  for (const bool is_newer : {true, false, true}) {
    roll_to(is_newer);
    expect_engine_version(4);
  }
  EXPECT_THAT(finalize_upgrade().body, HasSubstr(R"("cluster_version":6)"));
  EXPECT_LE(test_.measure_gap_ms(3s), 100);
  expect_engine_version(5);
  // The snapshots and entries of the newer formats load again.
  roll_to(/*is_newer=*/true);
}

TEST_F(RollingUpgrade, DataOfTheNewerEngineEntersOnlyAfterTheFinalization) {
  roll_to(/*is_newer=*/true);
  for (const auto& [target, body] : newer_uploads_) {
    const HttpResponse response = send_request("POST", target, body);
    EXPECT_THAT(response.body, HasSubstr("unsupported_version")) << target;
    EXPECT_THAT(response.body, HasSubstr("finalize-upgrade")) << target;
  }
  EXPECT_EQ(finalize_upgrade().status, 200);
  for (const auto& [target, body] : newer_uploads_) {
    const HttpResponse response = send_request("POST", target, body);
    EXPECT_LT(response.status, 300) << target << response.body;
  }
}

TEST_F(RollingUpgrade, MatchesAndBackupRecordsHaveTheOlderVersionsBeforeTheFinalization) {
  roll_to(/*is_newer=*/true);
  EXPECT_THAT(send_request("POST", "/v1/arenas",
                           fmt::format(R"({{"name": "match", "scene": {}}})", kMatchSceneDocument))
                  .body,
              HasSubstr(R"("engine_version":4)"));
  EXPECT_LT(send_request("POST", kRestoreTarget, make_backup_record(kFirstFormats)).status, 300);
}

class KeyedRequests : public RollingUpgrade {
 protected:
  KeyedRequests() { roll_to(/*is_newer=*/true); }

  uint64_t send_keyed_request(const char* resource, const std::string& key, const Bytes& body,
                              const char* result_field) {
    const HttpResponse response = send_request(
        "POST",
        fmt::format("/v1/arenas/{}/{}?idempotency_key={}", test_.arena_ids[0], resource, key),
        body);
    EXPECT_LT(response.status, 300) << response.body;
    return nlohmann::json::parse(response.body).at(result_field);
  }

  /// Returns the action's tick. An empty `key` counts as none.
  uint64_t send_action(const std::string& key) {
    return send_keyed_request("actions", key, R"({"action": "resume"})", "tick");
  }

  uint64_t create_link(const std::string& key) {
    return send_keyed_request("links", key, R"({"role": "student"})", "id");
  }

  /// Sends an action without a key once the earlier ones are older than a gateway's retries.
  void send_later_action() {
    test_.simulation.run_for(10s);
    send_action("");
  }
};

TEST_F(KeyedRequests, RepetitionCountsOnceBeforeAndAfterTheFinalization) {
  const uint64_t tick = send_action("first");
  const uint64_t link_id = create_link("first");
  send_later_action();
  EXPECT_EQ(send_action("first"), tick);
  ASSERT_EQ(finalize_upgrade().status, 200);
  send_later_action();
  EXPECT_EQ(send_action("first"), tick);
  EXPECT_EQ(create_link("first"), link_id);
  EXPECT_GT(send_action("second"), tick);
  EXPECT_GT(create_link("second"), link_id);
}

/// Known issue U35: a burst needs the rule that drops the older keys of cluster version 5.
TEST_F(KeyedRequests, RepetitionCountsOnceAfterABurstOfActions) {
  const uint64_t tick = send_action("first");
  test_.simulation.run_for(10s);
  for (int index = 0; index < 100; ++index) {
    send_action("");
  }
  const uint64_t repeated_tick = send_action("first");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(repeated_tick, tick), "repeated_tick");
}

TEST_F(RollingUpgrade, FinalizationWaitsForANodeThatIsDown) {
  roll_to(/*is_newer=*/true);
  dst::SimulatedNode& simulator = *test_.cluster.select_nodes(NodeRole::kSimulator).front();
  restart_node(simulator, /*is_newer=*/false);
  simulator.machine->kill_process();
  const HttpResponse response = finalize_upgrade();
  EXPECT_EQ(response.status, 409);
  EXPECT_THAT(response.body, HasSubstr(fmt::format("node_id={}", simulator.config.node_id)));
  expect_engine_version(4);
}

TEST_F(RollingUpgrade, NodesThatRollBackDuringTheFinalizationAreRefused) {
  roll_to(/*is_newer=*/true);
  ClassroomCluster::Nodes nodes;
  for (const NodeRole role : {NodeRole::kSequencer, NodeRole::kSimulator, NodeRole::kGateway}) {
    nodes.push_back(test_.cluster.select_nodes(role).back());
    nodes.back()->machine->kill_process();
  }
  EXPECT_EQ(finalize_upgrade().status, 200);
  for (dst::SimulatedNode* node : nodes) {
    start_release(*node, /*is_newer=*/false);
  }
  test_.simulation.run_for(3s);
  for (const dst::SimulatedNode* node : nodes) {
    EXPECT_FALSE(get_gateway_view().find_node(node->config.node_id)->is_alive());
    EXPECT_FALSE(node->node->get_cluster().check_readiness());
  }
  const std::string gateway_problem = nodes.back()->find_readiness_problem().value_or("");
  EXPECT_THAT(gateway_problem, HasSubstr("install the newer release"));
  EXPECT_THAT(gateway_problem, testing::Not(HasSubstr("force-recovery")));
  EXPECT_LE(test_.measure_gap_ms(1s), 100);
  for (dst::SimulatedNode* node : nodes) {
    start_release(*node, /*is_newer=*/true);
  }
  test_.run_until([&] { return find_cluster_problems(get_gateway_view()).empty(); });
}

TEST_F(RollingUpgrade, FinalizationOutlastsAForcedRecoveryOnASequencerThatMissedIt) {
  roll_to(/*is_newer=*/true);
  const ClassroomCluster::Nodes sequencers = test_.cluster.select_nodes(NodeRole::kSequencer);
  const PartitionId last_id = test_.cluster.find_last_partition_id();
  sequencers[0]->machine->kill_process();
  test_.simulation.run_for(3s);
  ASSERT_EQ(finalize_upgrade().status, 200);
  test_.simulation.run_for(1s);
  for (const dst::SimulatedNode* lost_node : {sequencers[1], sequencers[2]}) {
    lost_node->machine->kill_process();
    lost_node->machine->get_disk().restore_image(DiskImage{});
  }
  test_.cluster.start_all_nodes();
  for (PartitionId id = kControllerPartitionId; id <= last_id; id = id.next()) {
    test_.simulation.run_for(5s);
    ASSERT_TRUE(sequencers[0]->node->find_log_host()->force_recovery(id, /*is_dry_run=*/false));
    test_.run_until([&] { return test_.cluster.find_leader(id) != nullptr; });
  }
  test_.simulation.run_for(5s);
  const HttpResponse response =
      send_request("POST", "/v1/arenas", R"({"name": "new", "scene": {}})");
  EXPECT_EQ(response.status, 201) << response.body;
}

TEST_F(RollingUpgrade, ControllerHostIsReplacedOnlyAfterTheFinalization) {
  roll_to(/*is_newer=*/true);
  dst::SimulatedNode& spare = test_.cluster.add_node(NodeRole::kSequencer);
  start_release(spare, /*is_newer=*/true);
  test_.simulation.run_for(5s);
  const auto replace_host = [&] {
    return send_request("POST", "/v1/nodes/1/replace-controller",
                        fmt::format(R"({{"replacement_node_id": {}}})", spare.config.node_id));
  };
  EXPECT_THAT(replace_host().body,
              testing::AllOf(HasSubstr("finalize-upgrade"), HasSubstr("under its id")));
  EXPECT_FALSE(get_gateway_view().get_controller_hosts().is_committed());
  EXPECT_EQ(finalize_upgrade().status, 200);
  EXPECT_EQ(replace_host().status, 204);
}

TEST_F(RollingUpgrade, PartitionsOfTheOlderVersionAreNotMarkedAsFirst) {
  const auto& partitions = get_gateway_view().get_map().partitions();
  ASSERT_FALSE(partitions.empty());
  EXPECT_TRUE(std::ranges::none_of(partitions, &pb::PartitionEntry::is_first));
}

/// Release 0.4.0 has no longer timeouts for idle peers.
TEST(LargeClusterOfTheOlderVersion, IdleNodesKeepTheirHeartbeatsAndReports) {
  dst::ClusterShape shape = make_older_shape();
  shape.resources.controller_options.dense_node_count_max = 0;
  ClassroomCluster test(1, shape, 0);
  test.simulation.run_for(20s);
  const dst::SimulatedNode* router = test.cluster.select_nodes(NodeRole::kRouter).front();
  const ClusterClient& view =
      test.cluster.select_nodes(NodeRole::kGateway).front()->node->get_cluster();
  router->machine->set_paused(true);
  test.simulation.run_for(3s);
  EXPECT_FALSE(view.find_node(router->config.node_id)->is_alive());

  const dst::SimulatedNode* leader = test.cluster.find_leader(PartitionId{1});
  leader->machine->set_paused(true);
  test.simulation.run_for(400ms);
  EXPECT_NE(test.cluster.find_leader(PartitionId{1}), leader);
}

/// Release 0.4.0 takes revocations only from a map, which it requests 250 ms after an offer.
TEST(LargeClusterOfTheOlderVersion, ReconnectingGatewayHasTheRevocationsBeforeItKnowsALeader) {
  dst::ClusterShape shape = make_older_shape();
  shape.sequencer_count = 6;
  shape.resources.controller_options.dense_node_count_max = 0;
  ClassroomCluster test(1, shape, 1);
  const ClassroomCluster::Nodes sequencers = test.cluster.select_nodes(NodeRole::kSequencer);
  dst::SimulatedNode* gateway = test.cluster.select_nodes(NodeRole::kGateway).back();
  const auto set_cut = [&](const ClassroomCluster::Nodes& peers, bool is_cut) {
    test.set_blocked({gateway}, peers, is_cut);
    test.set_blocked(peers, {gateway}, is_cut);
  };
  set_cut(sequencers, true);
  ASSERT_EQ(send_admin_request(test, "POST", "/v1/revocations", R"({"subject": "ada"})").status,
            201);
  test.simulation.run_for(7s);
  // These do not host the controller, whose leader always sends its map.
  set_cut({sequencers.begin() + 3, sequencers.end()}, false);
  const ClusterClient& view = gateway->node->get_cluster();
  ASSERT_TRUE(test.simulation.run_until(
      [&] {
        return std::ranges::any_of(view.get_map().partitions(), [&](const auto& partition) {
          return view.find_leader({partition.partition_id()}).has_value();
        });
      },
      10s));
  EXPECT_EQ(view.get_map().revocations_size(), 1);
}

}  // namespace
}  // namespace tickarena
