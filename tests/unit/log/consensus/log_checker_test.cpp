#include "log_checker.hpp"

#include <gtest/gtest.h>

namespace tickarena {
namespace {

constexpr NodeId kFirstNode{1};
constexpr NodeId kSecondNode{2};

/// Returns a checker that has seen a leader of term 1 apply indexes 2 and 3.
LogChecker make_checker() {
  LogChecker checker;
  checker.check_leader(kFirstNode, Term{1}, LogIndex{0});
  checker.check_entry(kFirstNode, LogIndex{0}, {LogIndex{2}, Term{1}, "a"});
  checker.check_entry(kFirstNode, LogIndex{2}, {LogIndex{3}, Term{1}, "b"});
  checker.check_entry(kSecondNode, LogIndex{0}, {LogIndex{2}, Term{1}, "a"});
  EXPECT_TRUE(checker.get_violations().empty());
  return checker;
}

TEST(LogChecker, FindsDifferentAndSkippedEntries) {
  LogChecker checker = make_checker();
  checker.check_entry(kSecondNode, LogIndex{2}, {LogIndex{3}, Term{1}, "c"});
  checker.check_entry(kSecondNode, LogIndex{2}, {LogIndex{4}, Term{2}, "d"});
  EXPECT_EQ(checker.get_violations().size(), 2);
}

TEST(LogChecker, FindsSecondLeaderOfATermAndLeaderWithoutAnEntry) {
  LogChecker checker = make_checker();
  checker.check_leader(kSecondNode, Term{1}, LogIndex{3});
  checker.check_leader(kSecondNode, Term{2}, LogIndex{2});
  EXPECT_EQ(checker.get_violations().size(), 2);
}

TEST(LogChecker, FindsStaleRead) {
  LogChecker checker = make_checker();
  checker.check_read(kSecondNode, LogIndex{2}, checker.get_last_index());
  EXPECT_EQ(checker.get_violations().size(), 1);
}

}  // namespace
}  // namespace tickarena
