#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "log_cluster.hpp"

namespace tickarena {

/// A LogCluster whose guarantees are checked when the test ends.
class CheckedCluster final : public LogCluster {
 public:
  /// Starts kPartition on `voter_ids`, led by the first, with a few committed entries.
  explicit CheckedCluster(const NodeList& voter_ids = {kNodeA, kNodeB, kNodeC},
                          const LogClusterOptions& options = {})
      : LogCluster(options) {
    create_partition(voter_ids);
    EXPECT_TRUE(wait_until_settled() && commit_entries(3) && wait_until_settled());
  }

  ~CheckedCluster() { EXPECT_EQ(get_violations(), ""); }

  /// Succeeds if the partitions settle with every acknowledged entry on every voter, and commit.
  testing::AssertionResult converge() {
    if (wait_until_settled() && commit_entries(1) && wait_until_settled()) {
      return testing::AssertionSuccess();
    }
    return testing::AssertionFailure() << describe_members();
  }

  /// Returns the simulated time until a node other than `old_leader_id` leads.
  Duration measure_failover(NodeId old_leader_id) {
    const Instant start_time = get_simulation().get_time();
    EXPECT_TRUE(get_simulation().run_until(
        [&] {
          return std::ranges::any_of(find_leaders(),
                                     [&](NodeId id) { return id != old_leader_id; });
        },
        10s));
    return get_simulation().get_time() - start_time;
  }
};

inline NodeList make_five_voters() {
  return {kNodeA, kNodeB, kNodeC, kNodeD, kNodeE};
}

}  // namespace tickarena
