#include <gmock/gmock.h>

#include "app/local_cluster/cluster_directory.hpp"
#include "base/config_file.hpp"
#include "base/text_file.hpp"
#include "generated_cluster.hpp"
#include "student_group.hpp"

namespace tickarena {
namespace {

namespace fs = std::filesystem;
using ::testing::HasSubstr;

TEST(Init, GeneratedClusterServesStudents) {
  GeneratedCluster cluster;
  ASSERT_EQ(cluster.get_config_files().size(), 12);
  for (const auto& [node_id, config_file] : cluster.get_config_files()) {
    cluster.start_node(node_id);
  }
  const NodeId gateway_id{301};
  const std::string gateway_file = cluster.get_config_files().at(gateway_id);
  wait_until("readiness", [&] {
    return run_command({"status", "--config", gateway_file}).exit_cause == "exit code 0";
  });
  const Json arena = run_json_command(
      {"arena", "create", "Test", "--template", "field", "--config", gateway_file});
  const ApiEndpoint admin = get_value(make_admin_endpoint(cluster.load_config(gateway_id), 1h));
  ApiEndpoint student = admin;
  const std::string link = arena.at("links").at("student");
  EXPECT_THAT(link, ::testing::StartsWith("https://127."));
  student.token = link.substr(link.find('=') + 1);

  StudentGroup students(student, 3);
  students.run_until_acknowledged(25);
  students.run_until("a live view", [&] { return students.is_any_view_live(); });
  students.run_until_resolved();
  students.check_history(*get_value(ApiClient::create(admin)), {arena.at("id").get<uint64_t>()});
}

TEST(Init, FilesArePrivateAndNeverOverwritten) {
  const GeneratedCluster cluster;
  const fs::path root = cluster.get_output_directory();
  EXPECT_EQ(fs::status(root).permissions(), fs::perms::owner_all);
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(root)) {
    EXPECT_EQ(entry.status().permissions() & ~fs::perms::owner_all, fs::perms::none)
        << entry.path();
    EXPECT_EQ(entry.path().filename() == "ca.key", entry.path() == root / "ca.key");
  }
  const std::string key = get_value(read_text_file(root / "ca.key", SIZE_MAX));
  EXPECT_THAT(run_command(cluster.get_init_arguments()).output, HasSubstr("File exists"));
  EXPECT_THAT(run_command({"certificate", "--ca-directory", root, "--node", "1", "--output-prefix",
                           root / "ca"})
                  .output,
              HasSubstr("is not overwritten"));
  EXPECT_EQ(get_value(read_text_file(root / "ca.key", SIZE_MAX)), key);
}

TEST(Init, RoleOptionsOverrideHostsAndTokenKeyStaysOnClientHosts) {
  const TemporaryDirectory directory;
  const fs::path root = directory.get_path() / "cluster";
  const Json nodes = run_json_command({"init", "--output-directory", root, "--gateways",
                                       "edge.example", "--routers", "edge.example,2001:db8::1",
                                       "a.example", "b.example", "c.example"});
  ASSERT_EQ(nodes.size(), 9);
  EXPECT_EQ(nodes.at(7).at("client_url"), "wss://[2001:db8::1]:8444");
  EXPECT_TRUE(fs::exists(root / "hosts/edge.example/token.key"));
  EXPECT_FALSE(fs::exists(root / "hosts/a.example/token.key"));
  for (const Json& node : nodes) {
    EXPECT_THAT(run_command({"node", "--check", "--config", node.at("config_file")}).output,
                HasSubstr("is valid"));
  }
}

TEST(Init, ReplicationFactorSetsTheControllersAlsoOfAddedNodes) {
  const TemporaryDirectory directory;
  const fs::path root = directory.get_path() / "cluster";
  run_json_command({"init", "--output-directory", root, "--replication-factor", "5", "127.0.9.1",
                    "127.0.9.2", "127.0.9.3", "127.0.9.4", "127.0.9.5", "127.0.9.6"});
  run_json_command({"init", "--output-directory", root, "--add", "127.0.9.7"});
  for (const char* path : {"hosts/127.0.9.1/sequencer.toml", "hosts/127.0.9.6/gateway.toml",
                           "hosts/127.0.9.7/sequencer.toml"}) {
    const ClusterConfig cluster = get_value(load_node_config(root / path)).cluster;
    EXPECT_EQ(cluster.replication_factor, 5);
    EXPECT_EQ(cluster.controllers.size(), 5);
  }
}

TEST(Init, DefaultMembersSurviveAMinorityOfUpToSixSequencers) {
  const TemporaryDirectory directory;
  std::string hosts = "127.0.9.1,127.0.9.2";
  for (size_t count = 3; count <= 6; ++count) {
    hosts += fmt::format(",127.0.9.{}", count);
    const fs::path root = directory.get_path() / std::to_string(count);
    run_json_command({"init", "--output-directory", root, "--sequencers", hosts, "127.0.9.1",
                      "127.0.9.2", "127.0.9.3"});
    const ClusterConfig cluster =
        get_value(load_node_config(root / "hosts/127.0.9.1/sequencer.toml")).cluster;
    EXPECT_EQ(cluster.replication_factor / 2, (count - 1) / 2) << count;
    EXPECT_EQ(cluster.controllers.size(), cluster.replication_factor) << count;
  }
}

TEST(Init, PartitionCountIsAlsoThatOfAddedNodes) {
  const TemporaryDirectory directory;
  const fs::path root = directory.get_path() / "cluster";
  run_json_command({"init", "--output-directory", root, "--partitions", "120", "127.0.9.1",
                    "127.0.9.2", "127.0.9.3"});
  run_json_command({"init", "--output-directory", root, "--add", "127.0.9.7"});
  for (const char* path : {"hosts/127.0.9.1/sequencer.toml", "hosts/127.0.9.7/sequencer.toml"}) {
    EXPECT_EQ(get_value(load_node_config(root / path)).cluster.partition_count_min, 120);
  }
}

TEST(Init, InvalidHostsCreateNothing) {
  const TemporaryDirectory directory;
  const fs::path root = directory.get_path() / "cluster";
  const std::vector<std::pair<std::vector<std::string>, std::string>> cases = {
      {{"a", "b"}, "sequencer_count=2"},
      {{"a", "b", "c", "d", "--replication-factor", "5"}, "sequencer_count=4"},
      {{"a", "b", "c", "d", "--replication-factor", "4"}, "4 not in {3,5}"},
      {{"a", "--add", "--replication-factor", "5"}, "excludes"},
      {{"a", "b", "a"}, "address=a:7001 would be used twice"},
      {{"a", "b", "../c"}, "host=\"../c\""},
      {{"a", "b", "c:80"}, "host=\"c:80\""},
      {{"a", "b", "0.0.0.0"}, "cannot be dialled"},
      {{"a", "b", "c", "--router-port", "7001"}, "address=a:7001 would be used twice"}};
  for (auto [arguments, expected] : cases) {
    arguments.insert(arguments.begin(), {"init", "--output-directory", root});
    EXPECT_THAT(run_command(arguments).output, HasSubstr(expected));
    EXPECT_FALSE(fs::exists(root));
  }
}

}  // namespace
}  // namespace tickarena
