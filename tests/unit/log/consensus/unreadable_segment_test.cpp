#include <gmock/gmock.h>

#include "checked_cluster.hpp"

namespace tickarena {
namespace {

TEST(UnreadableSegment, MajorityWithoutMarkersPausesAndLosesNothing) {
  LogClusterOptions options;
  options.log.wal_bytes_target = options.log.snapshot_interval_bytes = 64 << 20;
  for (const NodeList& node_ids : {NodeList{kNodeA, kNodeB, kNodeC}, NodeList{kNodeA, kNodeB}}) {
    CheckedCluster cluster({kNodeA, kNodeB, kNodeC}, options);
    if (node_ids.size() == 2) {
      cluster.kill_node(kNodeC);
    }
    const DiskImage early_image = cluster.copy_disk(kNodeA);
    ASSERT_TRUE(cluster.commit_entries(100));
    for (const NodeId node_id : node_ids) {
      for (const auto& [path, content] : cluster.copy_disk(node_id)) {
        if (!early_image.contains(path)) {
          cluster.get_machine(node_id).get_disk().make_file_unreadable(path);
        }
      }
    }
    for (const NodeId node_id : cluster.get_node_ids()) {
      cluster.restart_node(node_id);
    }
    cluster.run_for(5s);
    EXPECT_TRUE(cluster.find_leaders().empty());
    for (const NodeId node_id : cluster.get_node_ids()) {
      EXPECT_THAT(cluster.get_status(node_id)->problem, testing::HasSubstr("unreadable"));
    }

    for (const NodeId node_id : node_ids) {
      cluster.restart_node(node_id, cluster.copy_disk(node_id));
    }
    EXPECT_TRUE(cluster.converge());
  }
}

}  // namespace
}  // namespace tickarena
