#include "log/consensus/history_guard.hpp"

#include <gtest/gtest.h>

namespace tickarena::raft {
namespace {

TEST(HistoryGuard, EmptyNodeThatCopiedUnidentifiedLogsDrawsAHistoryThatTheyCanAdopt) {
  HistoryGuard guard(StoreIdentity{});
  ASSERT_TRUE(guard.admit_peer({2}, kUnidentifiedHistory));
  ASSERT_TRUE(guard.can_adopt(kUnidentifiedHistory));
  guard.offer_history(kUnidentifiedHistory, {});
  guard.forget_peer({2});
  EXPECT_TRUE(are_histories_compatible(guard.choose_history_id(5), kUnidentifiedHistory));
}

constexpr ClusterHistoryId kUpgradedHistory{7};
const std::vector<uint32_t> kUpgradedIds{1, 2, 3, 4, 5};

/// Returns the guard of an unidentified directory with a log of partition 1, in an upgraded
/// cluster.
HistoryGuard make_unidentified_guard(NodeId node_id) {
  HistoryGuard guard({.node_id = node_id, .history_id = kUnidentifiedHistory});
  guard.record_stored_log({1});
  guard.set_upgraded_nodes(kUpgradedHistory, kUpgradedIds);
  guard.set_current_history(kUpgradedHistory);
  return guard;
}

TEST(HistoryGuard, UnidentifiedDirectoryOfAnAddedNodeIsRefusedOnBothSides) {
  HistoryGuard added = make_unidentified_guard({6});
  EXPECT_EQ(added.get_reported_history_id(), kRejectedHistory);
  EXPECT_EQ(added.get_identity().history_id, kUnidentifiedHistory);
  EXPECT_FALSE(added.can_adopt(kUpgradedHistory));
  EXPECT_FALSE(added.admit_peer({1}, kUpgradedHistory));

  HistoryGuard member({.node_id = {1}, .history_id = kUpgradedHistory});
  member.set_upgraded_nodes(kUpgradedHistory, kUpgradedIds);
  EXPECT_TRUE(member.admit_peer({5}, kUnidentifiedHistory));
  EXPECT_FALSE(member.admit_peer({6}, kUnidentifiedHistory));
  EXPECT_TRUE(member.admit_peer({7}, kNoHistory));
}

TEST(HistoryGuard, AdoptionNeedsAStoredLogThatMatchesAPeerOfTheHistory) {
  HistoryGuard guard = make_unidentified_guard({4});
  const std::vector<PartitionStatus> statuses{{.partition_id = {1}, .role = MemberRole::kLeader}};
  ASSERT_TRUE(guard.admit_peer({5}, kUnidentifiedHistory));
  ASSERT_TRUE(guard.admit_peer({1}, kUpgradedHistory));
  guard.record_matching_log({5}, {1});
  guard.record_matching_log({1}, {2});
  guard.offer_history(kUpgradedHistory, statuses);
  EXPECT_EQ(guard.get_identity().history_id, kUnidentifiedHistory);
  guard.record_matching_log({1}, {1});
  guard.offer_history(kUpgradedHistory, statuses);
  EXPECT_EQ(guard.get_identity().history_id, kUpgradedHistory);
}

TEST(HistoryGuard, OnlyAPeerOfTheCurrentHistoryRejectsADirectory) {
  HistoryGuard guard = make_unidentified_guard({4});
  EXPECT_TRUE(guard.admit_peer({5}, kUnidentifiedHistory, /*is_refused_by_peer=*/true));
  EXPECT_TRUE(guard.admit_peer({3}, {11}, /*is_refused_by_peer=*/true));
  EXPECT_EQ(guard.get_reported_history_id(), kUnidentifiedHistory);
  EXPECT_FALSE(guard.admit_peer({1}, kUpgradedHistory, /*is_refused_by_peer=*/true));
  guard.forget_peer({1});
  EXPECT_EQ(guard.get_reported_history_id(), kRejectedHistory);
}

}  // namespace
}  // namespace tickarena::raft
