#include "log/backfill/blob_repairer.hpp"

#include <gtest/gtest.h>

#include <array>

#include "base/hash.hpp"
#include "log/storage/blob_file.hpp"
#include "support/simulation.hpp"

namespace tickarena {
namespace {

constexpr PartitionId kPartitionId{1};

BlobKey make_key(const std::string& name) {
  return {kPartitionId, 0, name};
}

class BlobRepairerTest : public testing::Test, public RepairObserver {
 protected:
  explicit BlobRepairerTest(const SimulationOptions& options = {}) : simulation(options) {}

  void on_repair_attempted() override {}
  void on_audit_needed(uint64_t /*shard*/) override {}

  void SetUp() override {
    for (uint32_t index = 0; index < 3; ++index) {
      machines[index] = &simulation.add_machine(std::to_string(index));
      start_member(index);
    }
    simulation.run_for(1s);
  }

  void start_member(uint32_t index) {
    Environment& environment = machines[index]->start_process();
    auto& network = machines[index]->emplace<PeerNetwork>(environment, NodeId{index + 1}, "test");
    ASSERT_TRUE(network.listen(std::to_string(index) + ":1"));
    for (uint32_t peer_index = 0; peer_index < index; ++peer_index) {
      network.connect(NodeId{peer_index + 1}, std::to_string(peer_index) + ":1");
    }
    stores[index] = &machines[index]->emplace<BlobStore>(environment);
    repairers[index] = &machines[index]->emplace<BlobRepairer>(
        environment, network, *stores[index], [](std::string_view /*name*/) { return false; });
    repairers[index]->add_partition(kPartitionId, *this);
    set_sources(index, 0);
  }

  void set_sources(size_t index, uint64_t generation,
                   std::optional<std::vector<NodeId>> voter_ids = {}) {
    repairers[index]->set_sources(kPartitionId,
                                  {generation, {{1}, {2}, {3}}, std::move(voter_ids)});
  }

  size_t get_missing_count(size_t index) {
    return repairers[index]->get_counts(kPartitionId).missing_count;
  }

  Result<void> store_blob(size_t index, const std::string& name, const Bytes& content) {
    std::optional<Result<void>> result;
    stores[index]->write_file(make_key(name), encode_blob_file(make_key(name), content),
                              [&](const auto& stored) { result = stored; });
    EXPECT_TRUE(simulation.run_until([&] { return result.has_value(); }, 10s));
    return result.value();
  }

  Result<Bytes> load_blob(size_t index, const std::string& name) {
    std::optional<Result<Bytes>> result;
    repairers[index]->read_blob(make_key(name), [&](const auto& loaded) { result = loaded; });
    EXPECT_TRUE(simulation.run_until([&] { return result.has_value(); }, 10s));
    return result.value();
  }

  void require_blob(size_t index, const std::string& name) {
    repairers[index]->require_blob(make_key(name));
  }

  DiskImage copy_disk(size_t index) { return machines[index]->get_disk().copy_image(); }

  Simulation simulation;
  std::array<SimulatedMachine*, 3> machines{};
  std::array<BlobStore*, 3> stores{};
  std::array<BlobRepairer*, 3> repairers{};
};

TEST_F(BlobRepairerTest, StoredBlobSurvivesPowerLoss) {
  ASSERT_TRUE(store_blob(0, "a", "content"));
  machines[0]->cut_power();
  start_member(0);
  EXPECT_EQ(load_blob(0, "a").value(), "content");
}

TEST_F(BlobRepairerTest, RequiredBlobsAreBackfilledOnceAPeerHasThem) {
  for (int number = 0; number < 100; ++number) {
    require_blob(2, std::to_string(number));
  }
  simulation.run_for(1s);
  EXPECT_EQ(get_missing_count(2), 100);
  for (int number = 0; number < 100; ++number) {
    ASSERT_TRUE(store_blob(0, std::to_string(number), Bytes(1000 * number, 'x')));
  }
  simulation.run_for(2s);
  EXPECT_EQ(get_missing_count(2), 0);
  EXPECT_EQ(copy_disk(2), copy_disk(0));
}

TEST_F(BlobRepairerTest, FlippedBitIsRepairedWithoutARead) {
  for (size_t index = 0; index < 2; ++index) {
    ASSERT_TRUE(store_blob(index, "a", "content"));
    require_blob(index, "a");
  }
  ASSERT_TRUE(machines[0]->get_disk().flip_random_bit(simulation.get_random()));
  EXPECT_NE(copy_disk(0), copy_disk(1));
  simulation.run_for(1s);
  EXPECT_EQ(copy_disk(0), copy_disk(1));
}

/// Member 1 has the blob. The first copy that member 0 writes is intact only in its page cache.
class CachedDamageTest : public BlobRepairerTest {
 protected:
  void SetUp() override {
    BlobRepairerTest::SetUp();
    ASSERT_TRUE(store_blob(1, "a", "content"));
    machines[0]->get_disk().drop_syncs(1);
  }

  void expect_durable_copy() {
    machines[0]->cut_power();
    EXPECT_EQ(copy_disk(0), copy_disk(1));
  }
};

TEST_F(CachedDamageTest, ScrubReadsTheDisk) {
  ASSERT_TRUE(store_blob(0, "a", "content"));
  simulation.run_for(1s);
  expect_durable_copy();
}

TEST_F(CachedDamageTest, VerificationReadsTheDisk) {
  ASSERT_TRUE(store_blob(0, "a", "content"));
  bool is_verified = false;
  repairers[0]->verify_partition(kPartitionId, [&](const auto& /*result*/) { is_verified = true; });
  ASSERT_TRUE(simulation.run_until([&] { return is_verified && get_missing_count(0) == 0; }, 10s));
  expect_durable_copy();
}

TEST_F(CachedDamageTest, RepairEndsOnlyOnceTheDiskHasTheCopy) {
  require_blob(0, "a");
  ASSERT_TRUE(simulation.run_until([&] { return get_missing_count(0) == 0; }, 10s));
  expect_durable_copy();
}

class FallbackCopyTest : public BlobRepairerTest {
 protected:
  void quarantine_blobs() {
    bool is_finished = false;
    stores[0]->quarantine_partition(kPartitionId, 0, [&] { is_finished = true; });
    ASSERT_TRUE(simulation.run_until([&] { return is_finished; }, 10s));
  }

  /// Requires the blob on all members, and returns true if one counts it as lost at any time.
  bool is_reported_lost(const std::string& name, uint64_t generation = 0) {
    for (uint32_t index = 0; index < 3; ++index) {
      set_sources(index, generation, {{{(index + 1) % 3 + 1}, {(index + 2) % 3 + 1}}});
      require_blob(index, name);
    }
    const auto has_lost_blob = [](BlobRepairer* repairer) {
      return !repairer->get_lost_names(kPartitionId).empty();
    };
    return simulation.run_until([&] { return std::ranges::any_of(repairers, has_lost_blob); }, 2s);
  }
};

TEST_F(FallbackCopyTest, OutlastsAPowerLossAndIsNotServed) {
  ASSERT_TRUE(store_blob(0, "a", "content"));
  quarantine_blobs();
  machines[0]->cut_power();
  start_member(0);
  simulation.run_for(5s);
  EXPECT_TRUE(is_reported_lost("a"));
  EXPECT_FALSE(load_blob(0, "a"));
  EXPECT_FALSE(load_blob(1, "a"));
  EXPECT_TRUE(copy_disk(0).contains("quarantine/1/0/0/a"));
}

TEST_F(FallbackCopyTest, IsInvalidInAnotherGeneration) {
  ASSERT_TRUE(store_blob(0, "a", "content"));
  quarantine_blobs();
  EXPECT_TRUE(is_reported_lost("a", /*generation=*/1));
}

TEST_F(FallbackCopyTest, FileOfAnEarlierQuarantineIsNeitherServedNorRemoved) {
  ASSERT_TRUE(store_blob(0, "a", "foreign"));
  quarantine_blobs();
  quarantine_blobs();
  EXPECT_TRUE(is_reported_lost("a"));
  EXPECT_TRUE(copy_disk(0).contains("quarantine/1/0/0/a"));
}

TEST_F(FallbackCopyTest, LaterQuarantineOverwritesOnlyAnIdenticalFile) {
  std::vector<Bytes> files;
  for (const char* content : {"first", "second", "second", "third"}) {
    ASSERT_TRUE(store_blob(0, "a", content));
    files.push_back(copy_disk(0).at("blobs/1/0/a"));
    quarantine_blobs();
  }
  machines[0]->cut_power();
  const DiskImage expected_image = {{"quarantine/1/0/0/a", files[3]},
                                    {"quarantine/1/0/0/a.earlier-1", files[0]},
                                    {"quarantine/1/0/0/a.earlier-2", files[1]}};
  EXPECT_EQ(copy_disk(0), expected_image);
}

TEST_F(BlobRepairerTest, DamagedOnlyCopyIsNeverReturned) {
  ASSERT_TRUE(store_blob(0, "a", "content"));
  ASSERT_TRUE(machines[0]->get_disk().flip_random_bit(simulation.get_random()));
  EXPECT_EQ(load_blob(0, "a").error().code, ErrorCode::kUnavailable);
  EXPECT_EQ(load_blob(1, "a").error().code, ErrorCode::kUnavailable);
}

TEST_F(BlobRepairerTest, TransientReadErrorOnEveryMemberLosesNothing) {
  for (size_t index = 0; index < 3; ++index) {
    ASSERT_TRUE(store_blob(index, "a", "content"));
    require_blob(index, "a");
  }
  for (SimulatedMachine* machine : machines) {
    machine->get_disk().set_unreadable(true);
  }
  simulation.run_for(1s);
  EXPECT_FALSE(load_blob(0, "a"));
  EXPECT_EQ(get_missing_count(0), 1);
  for (SimulatedMachine* machine : machines) {
    machine->get_disk().set_unreadable(false);
  }
  simulation.run_for(1s);
  EXPECT_EQ(load_blob(0, "a").value_or(""), "content");
  for (size_t index = 0; index < 3; ++index) {
    EXPECT_EQ(get_missing_count(index), 0);
  }
}

TEST_F(BlobRepairerTest, LoadPassesOverAPeerWithAHungDisk) {
  ASSERT_TRUE(store_blob(0, "a", "content"));
  ASSERT_TRUE(store_blob(1, "a", "content"));
  machines[0]->set_disk_hung(true);
  for (int attempt = 0; attempt < 8; ++attempt) {
    EXPECT_EQ(load_blob(2, "a").value(), "content");
  }
}

TEST_F(BlobRepairerTest, FailedSyncLeavesTheBlobMissingUntilItIsFetched) {
  machines[0]->get_disk().fail_syncs(1);
  require_blob(0, "a");
  EXPECT_FALSE(store_blob(0, "a", "content"));
  EXPECT_EQ(get_missing_count(0), 1);
  ASSERT_TRUE(store_blob(1, "a", "content"));
  simulation.run_for(1s);
  EXPECT_EQ(get_missing_count(0), 0);
}

TEST_F(BlobRepairerTest, BlobIsLostOnlyOnceEveryVoterLacksIt) {
  set_sources(0, 0, {{{2}, {3}}});
  require_blob(0, "a");
  require_blob(1, "a");
  simulation.run_for(2s);
  // The third voter may yet derive the blob from its log.
  EXPECT_EQ(get_missing_count(0), 1);
  EXPECT_EQ(load_blob(0, "a").error().code, ErrorCode::kUnavailable);

  require_blob(2, "a");
  simulation.run_for(2s);
  for (size_t index = 0; index < 3; ++index) {
    EXPECT_EQ(get_missing_count(index), 0);
    EXPECT_EQ(load_blob(index, "a").error().code, ErrorCode::kCorruptData);
  }

  ASSERT_TRUE(store_blob(1, "a", "content"));
  simulation.run_for(6s);
  EXPECT_EQ(copy_disk(0), copy_disk(1));
  EXPECT_TRUE(repairers[0]->get_lost_names(kPartitionId).empty());
}

TEST_F(BlobRepairerTest, AnotherGenerationSuppliesOnlyInheritedBlobsAlsoAfterARestart) {
  ASSERT_TRUE(store_blob(1, "inherited", "common"));
  ASSERT_TRUE(store_blob(1, "reused", "abandoned"));
  set_sources(0, 1);
  repairers[0]->set_inherited_generation(kPartitionId, 0);
  require_blob(0, "inherited");
  simulation.run_for(1s);
  EXPECT_FALSE(load_blob(0, "reused"));

  machines[0]->cut_power();
  start_member(0);
  set_sources(0, 1);
  stores[1]->quarantine_partition(kPartitionId, 0, [&] { set_sources(1, 1); });
  require_blob(0, "inherited");
  require_blob(0, "reused");
  simulation.run_for(3s);
  EXPECT_EQ(load_blob(0, "inherited").value(), "common");
  EXPECT_FALSE(load_blob(0, "reused"));
  EXPECT_TRUE(copy_disk(1).contains("quarantine/1/0/0/reused"));
}

TEST_F(BlobRepairerTest, BlobIsInheritedAcrossAGenerationThatWroteNone) {
  ASSERT_TRUE(store_blob(1, "inherited", "common"));
  stores[1]->quarantine_partition(kPartitionId, 0, [&] { set_sources(1, 2); });
  set_sources(0, 2);
  repairers[0]->set_inherited_generation(kPartitionId, 0);
  repairers[0]->set_inherited_generation(kPartitionId, 1);
  require_blob(0, "inherited");
  simulation.run_for(3s);
  EXPECT_EQ(load_blob(0, "inherited").value_or(""), "common");
}

TEST_F(BlobRepairerTest, ListingHasTheBlobsOfOneShardAfterEarlierRemovals) {
  for (const char* name : {"1.a", "1.b", "2.a", "2.b", "21.a"}) {
    ASSERT_TRUE(store_blob(0, name, ""));
  }
  const BlobKey other_shard_key{kPartitionId, 1, "3.a"};
  stores[0]->write_file(other_shard_key, encode_blob_file(other_shard_key, ""),
                        [](const auto& stored) { EXPECT_TRUE(stored); });
  stores[0]->remove_file(make_key("1.b"));
  stores[0]->remove_files(make_key("2."));
  std::vector<std::string> names;
  stores[0]->run_operation([](FileSystem& disk) { return sync_blob_files(disk, kPartitionId, 0); },
                           [&](const auto& listed) { names = listed.value(); });
  simulation.run_for(1s);
  EXPECT_EQ(names, (std::vector<std::string>{"1.a", "21.a"}));
  stores[0]->remove_partition(kPartitionId);
  simulation.run_for(1s);
  EXPECT_TRUE(copy_disk(0).empty());
}

TEST_F(BlobRepairerTest, BlobOfAnUnknownVersionIsRefusedAndLeftUntouched) {
  ASSERT_TRUE(store_blob(1, "a", "content"));
  Bytes file;
  ByteWriter writer(file);
  writer.write(uint32_t{2});
  writer.write(hash_bytes(file, hash_bytes("blobs/1/0/a")));
  ASSERT_TRUE(write_blob_file(machines[0]->get_disk(), make_key("a"), file));
  const DiskImage image = copy_disk(0);
  require_blob(0, "a");
  simulation.run_for(1s);
  EXPECT_EQ(load_blob(0, "a").error().message, "blobs/1/0/a has format version 2, expected 1");
  EXPECT_EQ(copy_disk(0), image);
}

/// Each peer sends 160 KiB/s to member 2.
class SlowLinkBackfill : public BlobRepairerTest {
 protected:
  SlowLinkBackfill()
      : BlobRepairerTest({.stream_capacity_bytes = 16 << 10, .send_buffer_bytes_max = 16 << 10}) {}

  void start_backfill(int blob_count, size_t blob_bytes) {
    for (size_t index = 0; index < 2; ++index) {
      simulation.get_network().set_delay(std::to_string(index), "2", 100ms);
      for (int number = 0; number < blob_count; ++number) {
        ASSERT_TRUE(store_blob(index, std::to_string(number), Bytes(blob_bytes, 'x')));
      }
    }
    for (int number = 0; number < blob_count; ++number) {
      require_blob(2, std::to_string(number));
    }
  }
};

TEST_F(SlowLinkBackfill, FinishesAlthoughResponsesQueueBeyondTheRequestTimeout) {
  start_backfill(64, 200 << 10);
  simulation.run_for(150s);
  EXPECT_EQ(get_missing_count(2), 0);
}

TEST_F(SlowLinkBackfill, FinishesAlthoughOneBlobTakesLongerThanTheRequestTimeout) {
  start_backfill(4, 1 << 20);
  simulation.run_for(150s);
  EXPECT_EQ(get_missing_count(2), 0);
}

TEST_F(SlowLinkBackfill, FinishesIfTheDiskOfOnePeerHangsMeanwhile) {
  start_backfill(32, 200 << 10);
  simulation.run_for(10s);
  machines[0]->set_disk_hung(true);
  simulation.run_for(240s);
  EXPECT_EQ(get_missing_count(2), 0);
}

}  // namespace
}  // namespace tickarena
