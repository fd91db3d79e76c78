#include "cluster/retained_map_state.hpp"

#include <gtest/gtest.h>

namespace tickarena {
namespace {

TEST(RetainedMapState, IsReportedUntilAMapHasIt) {
  pb::ClusterMap older_map;
  older_map.add_partitions()->set_partition_id(1);
  older_map.add_revocations()->set_subject("ada");
  older_map.mutable_keys()->add_entries()->set_fingerprint(5);
  pb::ClusterMap map = older_map;
  map.add_partitions()->set_partition_id(2);
  map.mutable_partitions(0)->mutable_recovery_plan()->set_generation(7);
  map.mutable_revocations(0)->set_revoked_at_unix_s(100);
  map.mutable_keys()->mutable_entries(0)->set_deleted_at_unix_s(200);

  RetainedMapState state;
  state.add_map(map);
  state.drop_saved_state(older_map);
  pb::NodeReport report;
  state.add_to_report(report);
  EXPECT_EQ(report.last_partition_id(), 2);
  EXPECT_EQ(report.recovery_plans().at(0).generation(), 7);
  EXPECT_EQ(report.revocations().at(0).revoked_at_unix_s(), 100);
  EXPECT_TRUE(report.revocations().at(0).is_restored());
  EXPECT_EQ(KeyRegistry(report.keys()).get_state(5), KeyState::kDeleted);

  state.drop_saved_state(map);
  report.Clear();
  state.add_to_report(report);
  EXPECT_EQ(report.last_partition_id(), 0);
  EXPECT_TRUE(report.recovery_plans().empty());
  EXPECT_TRUE(report.revocations().empty());
  EXPECT_TRUE(report.keys().entries().empty());
}

}  // namespace
}  // namespace tickarena
