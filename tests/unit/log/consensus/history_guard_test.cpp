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

}  // namespace
}  // namespace tickarena::raft
