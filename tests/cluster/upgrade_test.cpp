#include <fstream>
#include <sstream>

#include "app/local_cluster/cluster_directory.hpp"
#include "loaded_cluster.hpp"
#include "simulation/formats/engine_version.hpp"

namespace tickarena {
namespace {

using ::testing::HasSubstr;

/// The executable of the nodes that start next.
class InstalledRelease {
 public:
  InstalledRelease() { install("older"); }

  [[nodiscard]] std::filesystem::path get_path() const {
    return std::filesystem::path(directory_.get_path()) / "tickarena";
  }

  void install(std::string_view name) const {
    std::filesystem::remove(get_path());
    std::ofstream(get_path()) << fmt::format(
        "#!/bin/sh\nexec '{}' {} \"$@\"\n",
        (get_executable_directory() / "tickarena-release-node").string(), name);
    std::filesystem::permissions(get_path(), std::filesystem::perms::owner_all);
  }

 private:
  TemporaryDirectory directory_;
};

std::string read_content(const std::filesystem::path& path) {
  return (std::ostringstream() << std::ifstream(path).rdbuf()).str();
}

std::map<std::filesystem::path, size_t> hash_files(const std::filesystem::path& directory) {
  std::map<std::filesystem::path, size_t> hashes;
  for (const auto& entry : std::filesystem::recursive_directory_iterator(directory)) {
    if (entry.is_regular_file()) {
      hashes[entry.path()] = std::hash<std::string>()(read_content(entry.path()));
    }
  }
  return hashes;
}

/// The simulated test of this name limits the gaps; this one prints them.
TEST(RollingUpgrade, RollsForwardAndBackAndIsFinalized) {
  const InstalledRelease release;
  LocalClusterOptions options{.simulator_count = 4};
  options.executable = release.get_path();
  LoadedCluster test(options);
  const auto roll_to = [&](std::string_view name) {
    release.install(name);
    test.students->take_longest_gap();
    for (const LocalNode& node : test.cluster->get_nodes()) {
      test.terminate_node(node.config.node_id);
      get_value(test.cluster->restart_node(node.config.node_id));
      test.run_under_load({"wait"});
    }
    fmt::print("release={} gap_ms={:.0f}\n", name,
               to_milliseconds(test.students->take_longest_gap()));
    EXPECT_EQ(test.show_arena().at("engine_version"), physics::kEngineVersion - 1);
  };
  for (const std::string_view name : {"newer", "older", "newer"}) {
    roll_to(name);
  }
  test.run_under_load({"finalize-upgrade"});
  test.run_under_load({"wait"});
  fmt::print("finalization gap_ms={:.0f}\n", to_milliseconds(test.students->take_longest_gap()));
  EXPECT_EQ(test.show_arena().at("engine_version"), physics::kEngineVersion);
  EXPECT_EQ(test.students->count_refusals(), 0);

  const LocalNode& sequencer = test.cluster->get_node({1});
  test.terminate_node({1});
  const auto hashes = hash_files(sequencer.config.data_directory);
  release.install("older");
  get_value(test.cluster->restart_node({1}));
  wait_until("the refusal", [&] {
    test.students->run_until_acknowledged(2);
    return !test.cluster->collect_exits().empty();
  });
  EXPECT_THAT(read_content(sequencer.log_file), HasSubstr("cannot be rolled back"));
  EXPECT_EQ(hash_files(sequencer.config.data_directory), hashes);
  release.install("newer");
  get_value(test.cluster->restart_node({1}));
  test.run_under_load({"wait"});
  test.students->expect_engine_upgrade();
  test.check_promises();
}

}  // namespace
}  // namespace tickarena
