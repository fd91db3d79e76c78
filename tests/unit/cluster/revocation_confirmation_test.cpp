#include "cluster/revocation_confirmation.hpp"

#include <gtest/gtest.h>

namespace tickarena {
namespace {

TEST(RevocationConfirmation, OnlyVoterAfterARecoveryMustConfirm) {
  pb::ClusterMap map;
  map.set_term(1);
  map.set_acknowledged_sequence(5);
  pb::PartitionEntry& partition = *map.add_partitions();
  for (const uint32_t node_id : {1, 2, 3}) {
    pb::NodeEntry& node = *map.add_nodes();
    node.mutable_description()->set_node_id(node_id);
    node.set_is_alive(node_id != 1);
    partition.add_desired_node_ids(node_id);
    partition.mutable_load()->add_member_node_ids(node_id);
  }
  partition.mutable_load()->set_voter_count(3);
  EXPECT_TRUE(check_revocation_confirmed(map, {1, 5}));
  partition.mutable_load()->set_voter_count(1);
  EXPECT_FALSE(check_revocation_confirmed(map, {1, 5}));
}

}  // namespace
}  // namespace tickarena
