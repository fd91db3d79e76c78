#include "history/records/copy_lineages.hpp"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <vector>

namespace tickarena {
namespace {

pb::LineagePosition make_position(uint64_t leadership_id, uint64_t log_index) {
  pb::LineagePosition position;
  position.set_leadership_id(leadership_id);
  position.set_log_index(log_index);
  return position;
}

pb::ArenaRecord make_backup(uint64_t history_id, const pb::LineagePosition& position) {
  pb::ArenaRecord record;
  record.mutable_properties()->set_history_id(history_id);
  record.mutable_programs()->add_participants();
  *record.mutable_lineage_position() = position;
  return record;
}

/// Returns the arena that is restored from the copy 1, whose leadership `n` ended at index `10 n`.
pb::ArenaRecord make_restored_arena(uint64_t leadership_count,
                                    ClusterVersion version = kSecondClusterVersion) {
  std::vector<pb::LineagePosition> positions;
  for (uint64_t leadership_id = 1; leadership_id <= leadership_count; ++leadership_id) {
    positions.push_back(make_position(leadership_id, 10 * leadership_id));
  }
  pb::ArenaRecord arena = make_backup(1, positions.back());
  append_copy_lineage(arena, make_copy_lineage(positions), kSecondClusterVersion);
  trim_copy_lineages(arena, version);
  arena.mutable_properties()->set_history_id(2);
  return arena;
}

TEST(CopyLineages, ProveOnlyAnEarlierPositionOfTheSameCopy) {
  const pb::ArenaRecord arena = make_restored_arena(3);
  EXPECT_TRUE(has_passed_through(arena, make_backup(1, make_position(2, 20))));
  EXPECT_FALSE(has_passed_through(arena, make_backup(1, make_position(2, 21))));
  EXPECT_FALSE(has_passed_through(arena, make_backup(1, make_position(4, 20))));
  EXPECT_FALSE(has_passed_through(arena, make_backup(1, {})));
  EXPECT_FALSE(has_passed_through(arena, make_backup(3, make_position(2, 20))));
}

TEST(CopyLineages, AreNotRestoredAtTheFirstClusterVersion) {
  EXPECT_TRUE(make_restored_arena(3, kFirstClusterVersion).copy_lineages().empty());
}

/// Known issue U31: each arena's record holds its lineages, so they are bounded.
TEST(CopyLineages, ProveAPositionAfterManyLeaderChanges) {
  const bool is_proven =
      has_passed_through(make_restored_arena(129), make_backup(1, make_position(1, 10)));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_proven), "is_proven");
}

}  // namespace
}  // namespace tickarena
