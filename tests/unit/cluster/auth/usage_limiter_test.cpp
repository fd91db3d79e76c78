#include "cluster/auth/usage_limiter.hpp"

#include <gtest/gtest.h>

#include "cluster/auth/token.hpp"

namespace tickarena {
namespace {

class UsageLimiterTest : public testing::Test {
 protected:
  /// Returns how many units `subject` gets.
  size_t acquire_all(const std::string& teacher, uint64_t link_id,
                     const std::string& subject = {}) {
    const TokenClaims claims{
        .arena_id = ArenaId{1}, .subject = subject, .grantor = teacher, .link_id = link_id};
    const size_t old_count = leases.size();
    while (const Result<UsageLease> lease = limiter.acquire(claims)) {
      leases.push_back(*lease);
    }
    return leases.size() - old_count;
  }

  std::vector<UsageLease> leases;
  UsageLimiter limiter{{.capacity = 100, .identity_max = 2, .link_max = 5, .teacher_max = 8}};
};

TEST_F(UsageLimiterTest, LeaseCountsAgainstItsIdentityLinkAndTeacherUntilItIsDestroyed) {
  EXPECT_EQ(acquire_all("ada", 1, "eve"), 2);
  EXPECT_EQ(acquire_all("ada", 1), 3);
  EXPECT_EQ(acquire_all("ada", 2), 3);
  EXPECT_EQ(acquire_all("bob", 3), 5);
  leases.clear();
  EXPECT_EQ(acquire_all("ada", 1), 5);
}

TEST_F(UsageLimiterTest, SpectatorLinksOfOneTeacherLeaveRoomForOthers) {
  limiter = UsageLimiter(make_connection_limits(22'500));
  EXPECT_EQ(acquire_all("ada", 1), 20'000);
  for (uint64_t link_id = 2; link_id < 100; ++link_id) {
    acquire_all("ada", link_id);
  }
  EXPECT_GT(acquire_all("bob", 100), 1'000);
}

TEST_F(UsageLimiterTest, SpectatorsLeaveRoomForTheirOwnTeachersClass) {
  limiter = UsageLimiter(make_connection_limits(22'500));
  for (uint64_t link_id = 1; link_id < 10; ++link_id) {
    acquire_all("ada", link_id);
  }
  EXPECT_TRUE(limiter.acquire({.role = Role::kTeacher, .arena_id = ArenaId{1}, .subject = "ada"}));
  EXPECT_TRUE(limiter.acquire({.role = Role::kStudent,
                               .arena_id = ArenaId{1},
                               .subject = "eve",
                               .grantor = "ada",
                               .link_id = 10}));
}

}  // namespace
}  // namespace tickarena
