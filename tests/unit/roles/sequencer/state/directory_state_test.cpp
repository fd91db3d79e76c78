#include "roles/sequencer/state/directory_state.hpp"

#include <gtest/gtest.h>

namespace tickarena {
namespace {

pb::OwnerEntry make_entry(const std::string& owner, uint64_t key_hash, uint64_t arena_id,
                          bool keeps_running = false) {
  pb::OwnerEntry entry;
  entry.set_owner(owner);
  entry.set_key_hash(key_hash);
  entry.set_arena_id(arena_id);
  entry.set_keeps_running(keeps_running);
  return entry;
}

pb::SequencerSnapshot save_pages(const OwnerIndex& index) {
  std::vector<std::shared_ptr<const Bytes>> pages;
  index.share_pages(pages);
  pb::SequencerSnapshot snapshot;
  for (const auto& page : pages) {
    EXPECT_TRUE(snapshot.MergeFromString(*page));
  }
  return snapshot;
}

TEST(OwnerHomes, GrowthMovesAnEqualShareOfSlotsOnlyToTheAddedPartition) {
  for (const uint32_t partition_count : {2, 3, 13, 100}) {
    std::map<PartitionId, int> slot_counts;
    for (uint32_t slot = 0; slot <= UINT16_MAX; ++slot) {
      const PartitionId home_id = get_home_partition(slot, partition_count);
      ASSERT_TRUE(home_id.value == partition_count ||
                  home_id == get_home_partition(slot, partition_count - 1));
      ++slot_counts[home_id];
    }
    ASSERT_EQ(slot_counts.size(), partition_count);
    for (const auto& [home_id, slot_count] : slot_counts) {
      EXPECT_NEAR(slot_count * partition_count / 65'536.0, 1, 0.15) << home_id.value;
    }
  }
}

TEST(OwnerHomes, AreTheSameInEveryRelease) {
  EXPECT_EQ(get_home_partition(get_owner_slot("ada"), 12).value, 2);
  EXPECT_EQ(get_home_partition(get_owner_slot("ada"), 9'999).value, 6'944);
}

TEST(OwnerIndex, MatchesAnOrderedMapAcrossSnapshots) {
  // The first two owners share a slot, and so pages.
  std::vector<std::string> owners = {"", "", "bob", "eve"};
  for (int number = 0; owners[1].empty() || get_owner_slot(owners[1]) != get_owner_slot("");
       ++number) {
    owners[1] = std::to_string(number);
  }
  Random random(1);
  OwnerIndex index;
  std::map<OwnerIndex::Key, pb::OwnerEntry> entries;
  for (int step = 0; step < 5'000; ++step) {
    const uint64_t bits = random.draw();
    const pb::OwnerEntry entry =
        make_entry(owners[bits % 4], (bits >> 8) % 50, (bits >> 16) % 4, (bits >> 24) % 20 == 0);
    const OwnerIndex::Key key = OwnerIndex::get_key(entry);
    ASSERT_EQ(index.find_entry(key).has_value(), entries.contains(key));
    if (step % 3 != 0 && entries.erase(key) != 0) {
      index.erase_entry(key);
    } else {
      index.put_entry(entries[key] = entry);
    }
    if (step % 100 == 0) {
      index = OwnerIndex::load(save_pages(index).owner_pages()).value();
    }
    pb::OwnerQuery query;
    query.set_owner(entry.owner());
    query.set_requires_keeps_running(step % 5 == 0);
    if (step % 2 == 0) {
      query.add_key_hashes(random.draw_below(50));
    }
    const auto count_max = static_cast<int>(random.draw_below(200));
    pb::OwnerEntryList expected;
    for (const auto& [other_key, other] : entries) {
      if (other.owner() == query.owner() && (other.keeps_running() || step % 5 != 0) &&
          (query.key_hashes().empty() || other.key_hash() == query.key_hashes(0))) {
        expected.entries_size() == count_max ? expected.set_has_more(true)
                                             : expected.add_entries()->CopyFrom(other);
      }
    }
    ASSERT_EQ(index.select_entries(query, count_max).SerializeAsString(),
              expected.SerializeAsString());
  }
}

/// One of 480 homes of 48 million arenas.
TEST(OwnerIndex, TakesUnder35BytesPerArena) {
  constexpr size_t kEntryCount = 100'000;
  Random random(1);
  OwnerIndex index;
  for (size_t number = 0, entry_count = 0; entry_count < kEntryCount; ++number) {
    const std::string owner = fmt::format("teacher-{}@school.example", number);
    for (int count = 0; count < 40 && get_home_partition(get_owner_slot(owner), 480).value == 1;
         ++count, ++entry_count) {
      pb::OwnerEntry entry = make_entry(owner, random.draw(), (uint64_t{1} << 50) + entry_count);
      entry.set_version(UINT32_MAX);
      index.put_entry(entry);
    }
  }
  EXPECT_LT(save_pages(index).ByteSizeLong(), 35 * kEntryCount);
}

class DirectoryStateTest : public testing::Test {
 protected:
  DirectoryStateTest() { complete_index(); }

  Result<pb::DirectoryChangeResult> apply_change(pb::DirectoryChange change) {
    change.set_entry_version(++change_count);
    return directory.apply_change(change, id_allocator);
  }

  void complete_index() {
    pb::DirectoryChange change;
    change.set_completes_index(true);
    EXPECT_TRUE(apply_change(change));
  }

  Result<pb::DirectoryChangeResult> reserve_entry(const pb::OwnerEntry& entry, uint32_t count_max) {
    pb::DirectoryChange change;
    *change.mutable_reservation()->mutable_entry() = entry;
    change.mutable_reservation()->set_requires_unused_key(!entry.keeps_running());
    change.mutable_reservation()->set_entry_count_max(count_max);
    return apply_change(change);
  }

  uint64_t issue_ticket(const std::string& owner) {
    pb::DirectoryChange change;
    change.mutable_issued_ticket()->set_ticket_id(change_count);
    change.mutable_issued_ticket()->set_owner_slot(get_owner_slot(owner));
    return apply_change(change).value().issued_ticket().ticket_id();
  }

  void fence_home(const std::string& owner, uint32_t partition_count) {
    pb::DirectoryChange change;
    change.mutable_home_fence()->set_home_partition_id(
        get_home_partition(get_owner_slot(owner), partition_count).value);
    change.mutable_home_fence()->set_partition_count(partition_count);
    EXPECT_TRUE(apply_change(change));
  }

  DirectoryState directory{PartitionId{1}};
  ArenaIdAllocator id_allocator{PartitionId{1}};
  uint32_t change_count = 0;
};

TEST_F(DirectoryStateTest, ReservationNeedsAnUnusedKeyAndQuotaUnlessItIsRepeated) {
  EXPECT_EQ(reserve_entry(make_entry("ada", 1, 1), 2).value().ByteSizeLong(), 0);
  EXPECT_TRUE(reserve_entry(make_entry("ada", 1, 2), 2).value().is_key_used());
  EXPECT_EQ(reserve_entry(make_entry("ada", 2, 3), 2).value().ByteSizeLong(), 0);
  EXPECT_TRUE(reserve_entry(make_entry("ada", 3, 4), 2).value().is_quota_reached());
  EXPECT_EQ(reserve_entry(make_entry("ada", 2, 3), 2).value().ByteSizeLong(), 0);
  EXPECT_EQ(reserve_entry(make_entry("bob", 1, 5), 2).value().ByteSizeLong(), 0);
}

TEST_F(DirectoryStateTest, DelayedReleaseDoesNotUndoALaterReservation) {
  const pb::OwnerEntry entry = make_entry("ada", 1, 1, /*keeps_running=*/true);
  const pb::OwnerEntry other_entry = make_entry("ada", 2, 2, /*keeps_running=*/true);
  for (const bool is_delayed : {true, false}) {
    ASSERT_TRUE(reserve_entry(entry, 1));
    pb::DirectoryChange release;
    *release.mutable_release()->add_stopped_entries() =
        directory.get_index().find_entry(OwnerIndex::get_key(entry)).value();
    ASSERT_TRUE(!is_delayed || reserve_entry(entry, 1));
    ASSERT_TRUE(apply_change(release));
    EXPECT_EQ(reserve_entry(other_entry, 1).value().is_quota_reached(), is_delayed);
  }
}

TEST_F(DirectoryStateTest, HomeFenceEndsReservationsAndTicketsOfMovedOwnersAcrossASnapshot) {
  ASSERT_TRUE(reserve_entry(make_entry("ada", 1, 1), 0));
  const uint64_t moved_ticket_id = issue_ticket("ada");
  const uint64_t other_ticket_id = issue_ticket("bob");
  fence_home("ada", 1'000);
  pb::SequencerSnapshot snapshot = save_pages(directory.get_index());
  EXPECT_EQ(snapshot.owner_pages_size(), 0);
  directory.save_state(snapshot);
  directory = DirectoryState(PartitionId{1});
  directory.load_state(snapshot, {});
  EXPECT_TRUE(directory.get_header().is_complete());
  EXPECT_FALSE(reserve_entry(make_entry("ada", 2, 2), 0));
  EXPECT_FALSE(directory.find_ticket(moved_ticket_id));
  EXPECT_TRUE(directory.find_ticket(other_ticket_id));
}

TEST_F(DirectoryStateTest, ResetThatAFenceOvertakesHasNoEffect) {
  pb::DirectoryChange change;
  change.mutable_reset()->set_partition_count(1);
  fence_home("ada", 1'000);
  ASSERT_TRUE(apply_change(change));
  EXPECT_EQ(directory.get_header().partition_count(), 1'000);
  change.mutable_reset()->set_fence_count(1);
  ASSERT_TRUE(apply_change(change));
  EXPECT_FALSE(directory.check_is_home("ada"));
  complete_index();
  EXPECT_TRUE(directory.check_is_home("ada"));
}

}  // namespace
}  // namespace tickarena
