#include <gtest/gtest.h>

#include "classroom_cluster.hpp"
#include "history/records/owner_homes.hpp"
#include "net/http_client.hpp"

namespace tickarena {
namespace {

/// Saturated simulators, and six sequencers, so that some partitions outlast the controller.
class ControllerOutage : public testing::Test, private ClusterObserver {
 protected:
  ControllerOutage() {
    test_.simulation.run_for(10s);
    for (dst::SimulatedNode* simulator : test_.cluster.select_nodes(NodeRole::kSimulator)) {
      simulator->node->get_cluster().add_observer(*this);
    }
    test_.simulation.run_for(3s);
    EXPECT_FALSE(try_create_arena("admin"));
  }

  void stop_controller() {
    const auto sequencers = test_.cluster.select_nodes(NodeRole::kSequencer);
    sequencers[0]->machine->kill_process();
    sequencers[1]->machine->kill_process();
    test_.simulation.run_for(5s);
    EXPECT_EQ(test_.cluster.find_leader(kControllerPartitionId), nullptr);
  }

  void end_load() {
    used_core_count_ = 0;
    test_.simulation.run_for(60s);
  }

  /// Leaves the controller's hosts without any other partition.
  void drain_controller_hosts() {
    auto& http_client = test_.client_machine.emplace<HttpClient>(test_.client_environment);
    const std::string token = test_.cluster.sign_token(Role::kAdmin, std::nullopt, "admin");
    for (const int node_id : {1, 2}) {
      http_client.send_request(test_.cluster.get_client_urls(NodeRole::kGateway).front(),
                               {"POST",
                                fmt::format("/v1/nodes/{}/drain", node_id),
                                {{"Authorization", "Bearer " + token}}},
                               20s, [](const Result<HttpResponse>& response) {
                                 EXPECT_EQ(response.value().status, 200);
                               });
      test_.simulation.run_for(30s);
    }
  }

  void start_controller() {
    test_.cluster.start_all_nodes();
    test_.simulation.run_for(5s);
  }

  std::vector<std::string> list_served_owners() { return list_owners(/*has_leader=*/true); }

  /// Returns an owner for each home partition that has a leader, or for each that has none.
  std::vector<std::string> list_owners(bool has_leader) {
    const int partition_count = test_.cluster.select_nodes(NodeRole::kGateway)[0]
                                    ->node->get_cluster()
                                    .get_map()
                                    .partitions_size();
    std::vector<std::string> owners;
    std::set<PartitionId> home_ids;
    for (int number = 0; std::ssize(home_ids) < partition_count; ++number) {
      const std::string owner = number == 0 ? "admin" : std::to_string(number);
      const PartitionId home_id = get_home_partition(get_owner_slot(owner), partition_count);
      if (home_ids.insert(home_id).second &&
          (test_.cluster.find_leader(home_id) != nullptr) == has_leader) {
        owners.push_back(owner);
      }
    }
    return owners;
  }

  bool try_create_arena(const std::string& owner) { return create_arena(owner).has_value(); }

  Result<ArenaId> create_arena(const std::string& owner) {
    std::optional<Result<ArenaId>> result;
    api_.create_arena(test_.cluster.sign_token(Role::kAdmin, std::nullopt, owner), "arena",
                      R"({"kind": "empty"})",
                      [&](Result<ArenaId> response) { result = std::move(response); });
    test_.run_until([&] { return result.has_value(); });
    return result.value();
  }

  /// Throws unless a student of `arena_id` becomes live.
  void wake_arena(ArenaId arena_id) {
    test_.arena_ids = {arena_id};
    test_.add_student();
    test_.run_until([&] { return test_.are_all_students_live(); }, 2s);
  }

 private:
  void add_load(pb::NodeReport& report) override {
    report.mutable_load()->set_replica_core_count(used_core_count_);
    report.mutable_load()->set_busy_core_count(used_core_count_);
  }

  float used_core_count_ = 100;
  ClassroomCluster test_{1, {.sequencer_count = 6}, 0};
  GatewayApi& api_ = test_.client_machine.emplace<GatewayApi>(
      test_.client_environment, test_.cluster.get_client_urls(NodeRole::kGateway));
};

TEST_F(ControllerOutage, ArenaIsCreatedIfTheLoadEndedBeforeIt) {
  end_load();
  stop_controller();
  const std::vector<std::string> owners = list_served_owners();
  ASSERT_GE(owners.size(), 12);
  for (const std::string& owner : owners) {
    EXPECT_TRUE(try_create_arena(owner)) << owner;
  }
}

TEST_F(ControllerOutage, EveryOwnerCreatesAnArenaIfNoOtherPartitionIsDown) {
  end_load();
  drain_controller_hosts();
  stop_controller();
  const std::vector<std::string> owners = list_served_owners();
  ASSERT_EQ(owners.size(), 24);
  for (const std::string& owner : owners) {
    EXPECT_TRUE(try_create_arena(owner)) << owner;
  }
}

TEST_F(ControllerOutage, OwnerWhoseHomeIsDownTooCanRetryUntilItReturns) {
  end_load();
  stop_controller();
  const std::string owner = list_owners(/*has_leader=*/false).at(0);
  const Result<ArenaId> result = create_arena(owner);
  ASSERT_FALSE(result);
  EXPECT_TRUE(protocol::is_retryable(result.error().code)) << result.error().message;
  start_controller();
  EXPECT_TRUE(try_create_arena(owner));
}

TEST_F(ControllerOutage, ArenaIsCreatedIfTheLoadEndsDuringIt) {
  stop_controller();
  end_load();
  const Result<ArenaId> arena_id = create_arena(list_served_owners().at(0));
  ASSERT_TRUE(arena_id);
  EXPECT_NO_THROW(wake_arena(*arena_id));
}

}  // namespace
}  // namespace tickarena
