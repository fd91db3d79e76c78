#include <fstream>

#include "bench/network_namespace.hpp"
#include "loaded_cluster.hpp"

namespace tickarena {
namespace {

/// Drops all packets from the simulators and the leader to the routers, and from the leader to the
/// gateways.
void check_progress_with_cut_links() {
  get_value(bench::enter_network_namespace());
  LoadedCluster test({.uses_distinct_addresses = true, .uses_peer_tls = true});
  const LocalCluster& cluster = *test.cluster;
  std::string rules =
      "add table ip cuts\n"
      "add chain ip cuts input { type filter hook input priority 0; }\n";
  const auto add_rules = [&](NodeId source_id, NodeRole target_role) {
    const auto get_ip_address = [&](NodeId node_id) {
      const std::string& address = cluster.get_node(node_id).config.peer_address;
      return address.substr(0, address.find(':'));
    };
    for (const NodeId target_id : cluster.get_node_ids(target_role)) {
      rules += fmt::format("add rule ip cuts input ip saddr {} ip daddr {} drop\n",
                           get_ip_address(source_id), get_ip_address(target_id));
    }
  };
  for (const NodeId simulator_id : cluster.get_node_ids(NodeRole::kSimulator)) {
    add_rules(simulator_id, NodeRole::kRouter);
  }
  add_rules(test.find_leader(), NodeRole::kRouter);
  add_rules(test.find_leader(), NodeRole::kGateway);
  const TemporaryDirectory directory;
  get_value(bench::run_network_script({"/usr/sbin/nft", "--file"}, rules,
                                      directory.get_path() / "rules"));

  test.students->run_until_acknowledged(kCommandCount);
  test.check_promises();
  std::string router_logs;
  for (const NodeId router_id : cluster.get_node_ids(NodeRole::kRouter)) {
    std::ifstream log(cluster.get_node(router_id).log_file);
    router_logs.append(std::istreambuf_iterator<char>(log), {});
  }
  EXPECT_THAT(router_logs, testing::HasSubstr("passes through a relay"));
}

TEST(ProcessFailure, CutLinksAreRelayed) {
  // A child process, because a process cannot leave its network namespace.
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(
      {
        check_progress_with_cut_links();
        std::_Exit(HasFailure() ? 1 : 0);
      },
      testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace tickarena
