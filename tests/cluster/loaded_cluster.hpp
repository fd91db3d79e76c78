#pragma once

#include <gmock/gmock.h>

#include <future>

#include "app/local_cluster/local_cluster.hpp"
#include "student_group.hpp"
#include "test_tools.hpp"

namespace tickarena {

inline constexpr size_t kStudentCount = 10;
/// One second of commands.
inline constexpr size_t kCommandCount = 25;

/// A cluster of real processes with one arena under load.
class LoadedCluster {
 public:
  explicit LoadedCluster(LocalClusterOptions options = {}) {
    options.data_directory = directory_.get_path();
    cluster = get_value(LocalCluster::start(options));
    get_value(cluster->wait_until_ready(kTestTimeout));
    const Json arena = run_client_command({"arena", "create", "Test", "--template", "field"});
    arena_id_ = ArenaId{arena.at("id").get<uint64_t>()};
    const std::string link = arena.at("links").at("student");
    ApiEndpoint endpoint = get_admin_endpoint();
    endpoint.token = link.substr(link.find('=') + 1);
    students = std::make_unique<StudentGroup>(endpoint, kStudentCount);
    students->run_until_acknowledged(kCommandCount);
  }

  Json show_arena() {
    return run_client_command({"arena", "show", std::to_string(arena_id_.value)});
  }
  NodeId find_leader() { return {show_arena().at("leader_node_id").get<uint32_t>()}; }

  /// Kills the nodes while a command of each student is in flight.
  void kill_nodes(const std::vector<NodeId>& node_ids) {
    students->run_until_acknowledged(2);
    students->run_until_sent();
    for (const NodeId node_id : node_ids) {
      cluster->kill_node(node_id);
    }
  }

  void check_promises() {
    students->run_until_acknowledged(kCommandCount);
    students->run_until_resolved();
    get_value(cluster->wait_until_ready(kTestTimeout));
    students->check_history(*get_value(ApiClient::create(get_admin_endpoint())), arena_id_);
    const Json replay = run_client_command({"replay", std::to_string(arena_id_.value)});
    EXPECT_GT(replay.at("matched_hash_count"), 0);
    EXPECT_GE(replay.at("command_count"), 2 * kCommandCount * kStudentCount);
    EXPECT_THAT(cluster->collect_exits(), ::testing::IsEmpty());
  }

  Json run_client_command(std::vector<std::string> arguments) {
    arguments.insert(arguments.end(), {"--data-directory", directory_.get_path()});
    return run_json_command(std::move(arguments));
  }

  /// Runs a command that prints progress, while the students keep sending.
  void run_under_load(std::vector<std::string> arguments) {
    arguments.insert(arguments.end(), {"--data-directory", directory_.get_path()});
    auto result = std::async(std::launch::async, [&] { return run_command(arguments); });
    while (result.wait_for(0s) != std::future_status::ready) {
      students->run_until_acknowledged(2);
    }
    const CommandResult finished = result.get();
    EXPECT_EQ(finished.exit_cause, "exit code 0") << finished.output;
  }

  void terminate_node(NodeId node_id) {
    cluster->terminate_node(node_id);
    wait_until("the node's exit", [&] {
      students->run_until_acknowledged(2);
      return cluster->has_exited(node_id);
    });
  }

 private:
  ApiEndpoint get_admin_endpoint() {
    return cluster->get_admin_endpoint(cluster->get_node_ids(NodeRole::kGateway).front());
  }

  TemporaryDirectory directory_;
  ArenaId arena_id_;

 public:
  std::unique_ptr<LocalCluster> cluster;
  std::unique_ptr<StudentGroup> students;
};

}  // namespace tickarena
