#include "log/consensus/membership_planner.hpp"

#include <gtest/gtest.h>

namespace tickarena::raft {
namespace {

NodeSet make_nodes(std::initializer_list<uint32_t> values) {
  NodeSet node_ids;
  for (const uint32_t value : values) {
    node_ids.insert(NodeId{value});
  }
  return node_ids;
}

MemberConditions make_ready(const NodeSet& node_ids) {
  return {.in_service_ids = node_ids, .ready_ids = node_ids};
}

TEST(Configuration, JointQuorumNeedsAMajorityOfBothSets) {
  const Configuration joint{make_nodes({1, 4, 5}), make_nodes({1, 2, 3})};
  const auto is_quorum = [&](const NodeSet& node_ids) {
    return joint.has_quorum([&](NodeId node_id) { return node_ids.contains(node_id); });
  };
  EXPECT_FALSE(is_quorum(make_nodes({1, 2, 3})));
  EXPECT_FALSE(is_quorum(make_nodes({1, 4, 5})));
  EXPECT_TRUE(is_quorum(make_nodes({1, 2, 4})));
  EXPECT_EQ(joint.find_quorum_value([](NodeId node_id) { return node_id.value; }), 2);
}

TEST(MembershipPlanner, ReplacesVotersThroughLearnersAndAJointConfiguration) {
  const NodeSet old_ids = make_nodes({1, 2, 3});
  const NodeSet new_ids = make_nodes({1, 4, 5});
  const MemberConditions conditions = make_ready(make_nodes({1, 2, 3, 4, 5}));
  std::vector<Configuration> steps{{old_ids}};
  while (const auto next = plan_configuration(steps.back(), new_ids, conditions)) {
    steps.push_back(*next);
  }
  const std::vector<Configuration> expected_steps{{old_ids},
                                                  {old_ids, {}, make_nodes({4, 5})},
                                                  {new_ids, old_ids},
                                                  {new_ids, {}, make_nodes({2, 3})},
                                                  {new_ids}};
  EXPECT_EQ(steps, expected_steps);
}

TEST(MembershipPlanner, ReplacesOnlyAFailedVoterWhileADesiredOneIsNotReady) {
  const Configuration current{make_nodes({1, 2, 3, 4, 5}), {}, make_nodes({6})};
  const NodeSet desired_ids = make_nodes({1, 2, 3, 4, 6});
  const NodeSet running_ids = make_nodes({1, 2, 3, 6});
  EXPECT_EQ(plan_configuration(current, desired_ids, make_ready(running_ids)),
            (Configuration{desired_ids, current.voter_ids}));
  EXPECT_EQ(plan_configuration(current, desired_ids, make_ready(make_nodes({1, 2, 3, 5, 6}))),
            std::nullopt);
  for (const NodeSet& ready_ids : {make_nodes({1, 2, 3}), make_nodes({1, 6})}) {
    EXPECT_EQ(plan_configuration(current, desired_ids, {running_ids, ready_ids}), std::nullopt);
  }
  for (const NodeSet& resized_ids : {make_nodes({1, 2, 3, 4}), current.get_members()}) {
    EXPECT_EQ(plan_configuration(current, resized_ids, make_ready(running_ids)), std::nullopt);
  }
}

TEST(MembershipPlanner, KeepsAFormerVoterUntilAllVotersAreBackfilled) {
  const NodeSet voter_ids = make_nodes({1, 2, 4});
  EXPECT_EQ(plan_configuration({voter_ids, {}, make_nodes({3})}, voter_ids,
                               {.in_service_ids = voter_ids, .ready_ids = make_nodes({1, 2})}),
            std::nullopt);
}

TEST(MembershipPlanner, RestoresAllVotersOnceAMajorityOfThemIsInService) {
  const NodeSet all_ids = make_nodes({1, 2, 3, 4, 5});
  const Configuration reduced{make_nodes({1, 2}), {}, make_nodes({3, 4, 5}), true};
  EXPECT_EQ(plan_configuration(reduced, all_ids, make_ready(make_nodes({1, 2}))), std::nullopt);
  EXPECT_EQ(plan_configuration(reduced, {}, make_ready(all_ids)), std::nullopt);
  EXPECT_EQ(plan_configuration(reduced, all_ids, make_ready(make_nodes({1, 2, 5}))),
            (Configuration{all_ids, make_nodes({1, 2})}));
}

TEST(MembershipPlanner, IgnoresATargetOfOneVoter) {
  const NodeSet voter_ids = make_nodes({1, 2, 3});
  EXPECT_EQ(plan_configuration({voter_ids}, make_nodes({1}), make_ready(voter_ids)), std::nullopt);
}

}  // namespace
}  // namespace tickarena::raft
