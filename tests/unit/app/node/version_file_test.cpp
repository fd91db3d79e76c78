#include "app/node/version_file.hpp"

#include <gtest/gtest.h>

#include "classroom_cluster.hpp"
#include "cluster/cluster_health.hpp"
#include "support/test_releases.hpp"

namespace tickarena {
namespace {

TEST(VersionFile, SequencerWithADamagedFileStartsAndWritesItAgain) {
  ClassroomCluster test(1, {}, 1);
  dst::SimulatedNode& node = *test.cluster.select_nodes(NodeRole::kSequencer).front();
  const ClusterClient& view =
      test.cluster.select_nodes(NodeRole::kGateway).front()->node->get_cluster();
  MemoryFileSystem& disk = node.machine->get_disk();
  for (const char* content : {"7\n", "4\n", "&\n", ""}) {
    node.machine->kill_process();
    DiskImage image = disk.copy_image();
    image.at("cluster_version") = content;
    disk.restore_image(image);
    ASSERT_EQ(VersionFile::read_version(disk, {}), kFirstClusterVersion) << content;

    test.cluster.start_node(node);
    test.simulation.run_for(2s);
    test.run_until([&] { return find_cluster_problems(view).empty(); });
    EXPECT_EQ(VersionFile::read_version(disk, {}), kSecondClusterVersion);
  }
  EXPECT_EQ(VersionFile::read_version(disk, make_test_release(/*is_newer=*/false)).error().code,
            ErrorCode::kUnsupportedVersion);
}

}  // namespace
}  // namespace tickarena
