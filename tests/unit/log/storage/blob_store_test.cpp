#include "log/storage/blob_store.hpp"

#include <gtest/gtest.h>

#include <array>

#include "base/hash.hpp"
#include "log/storage/blob_file.hpp"
#include "support/simulation.hpp"

namespace tickarena {
namespace {

constexpr PartitionId kPartitionId{1};

class BlobStoreTest : public testing::Test {
 protected:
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
    stores[index] = &machines[index]->emplace<BlobStore>(environment, network);
    stores[index]->set_peers(kPartitionId, {{1}, {2}, {3}});
  }

  Result<void> store_blob(size_t index, const std::string& name, const Bytes& content) {
    std::optional<Result<void>> result;
    stores[index]->store(kPartitionId, name, content, [&](const auto& stored) { result = stored; });
    EXPECT_TRUE(simulation.run_until([&] { return result.has_value(); }, 10s));
    return result.value();
  }

  Result<Bytes> load_blob(size_t index, const std::string& name) {
    std::optional<Result<Bytes>> result;
    stores[index]->load(kPartitionId, name, [&](const auto& loaded) { result = loaded; });
    EXPECT_TRUE(simulation.run_until([&] { return result.has_value(); }, 10s));
    return result.value();
  }

  void require_blob(size_t index, const std::string& name) {
    stores[index]->require(kPartitionId, name);
  }

  DiskImage copy_disk(size_t index) { return machines[index]->get_disk().copy_image(); }

  Simulation simulation;
  std::array<SimulatedMachine*, 3> machines{};
  std::array<BlobStore*, 3> stores{};
};

TEST_F(BlobStoreTest, StoredBlobSurvivesPowerLoss) {
  ASSERT_TRUE(store_blob(0, "a", "content"));
  machines[0]->cut_power();
  start_member(0);
  EXPECT_EQ(load_blob(0, "a").value(), "content");
}

TEST_F(BlobStoreTest, RequiredBlobsAreBackfilledOnceAPeerHasThem) {
  for (int number = 0; number < 100; ++number) {
    require_blob(2, std::to_string(number));
  }
  simulation.run_for(1s);
  EXPECT_EQ(stores[2]->get_missing_count(kPartitionId), 100);
  for (int number = 0; number < 100; ++number) {
    ASSERT_TRUE(store_blob(0, std::to_string(number), Bytes(1000 * number, 'x')));
  }
  simulation.run_for(2s);
  EXPECT_EQ(stores[2]->get_missing_count(kPartitionId), 0);
  EXPECT_EQ(copy_disk(2), copy_disk(0));
}

TEST_F(BlobStoreTest, FlippedBitIsRepairedWithoutARead) {
  for (size_t index = 0; index < 2; ++index) {
    ASSERT_TRUE(store_blob(index, "a", "content"));
    require_blob(index, "a");
  }
  ASSERT_TRUE(machines[0]->get_disk().flip_random_bit(simulation.get_random()));
  EXPECT_NE(copy_disk(0), copy_disk(1));
  simulation.run_for(1s);
  EXPECT_EQ(copy_disk(0), copy_disk(1));
}

TEST_F(BlobStoreTest, DamagedOnlyCopyIsNeverReturned) {
  ASSERT_TRUE(store_blob(0, "a", "content"));
  ASSERT_TRUE(machines[0]->get_disk().flip_random_bit(simulation.get_random()));
  EXPECT_EQ(load_blob(0, "a").error().code, ErrorCode::kUnavailable);
  EXPECT_EQ(load_blob(1, "a").error().code, ErrorCode::kUnavailable);
}

TEST_F(BlobStoreTest, TransientReadErrorOnEveryMemberLosesNothing) {
  for (size_t index = 0; index < 3; ++index) {
    ASSERT_TRUE(store_blob(index, "a", "content"));
    require_blob(index, "a");
  }
  for (SimulatedMachine* machine : machines) {
    machine->get_disk().set_unreadable(true);
  }
  simulation.run_for(1s);
  EXPECT_FALSE(load_blob(0, "a"));
  EXPECT_EQ(stores[0]->get_missing_count(kPartitionId), 1);
  for (SimulatedMachine* machine : machines) {
    machine->get_disk().set_unreadable(false);
  }
  simulation.run_for(1s);
  EXPECT_EQ(load_blob(0, "a").value_or(""), "content");
  for (const BlobStore* store : stores) {
    EXPECT_EQ(store->get_missing_count(kPartitionId), 0);
  }
}

TEST_F(BlobStoreTest, LoadPassesOverAPeerWithAHungDisk) {
  ASSERT_TRUE(store_blob(0, "a", "content"));
  ASSERT_TRUE(store_blob(1, "a", "content"));
  machines[0]->set_disk_hung(true);
  for (int attempt = 0; attempt < 8; ++attempt) {
    EXPECT_EQ(load_blob(2, "a").value(), "content");
  }
}

TEST_F(BlobStoreTest, FailedSyncLeavesTheBlobMissingUntilItIsFetched) {
  machines[0]->get_disk().fail_syncs(1);
  require_blob(0, "a");
  EXPECT_FALSE(store_blob(0, "a", "content"));
  EXPECT_EQ(stores[0]->get_missing_count(kPartitionId), 1);
  ASSERT_TRUE(store_blob(1, "a", "content"));
  simulation.run_for(1s);
  EXPECT_EQ(stores[0]->get_missing_count(kPartitionId), 0);
}

TEST_F(BlobStoreTest, BlobIsNotMissingDuringItsFirstWriteUnlessThatFails) {
  machines[0]->get_disk().fail_syncs(1);
  stores[0]->store(kPartitionId, "a", "content", {});
  require_blob(0, "a");
  EXPECT_EQ(stores[0]->get_missing_count(kPartitionId), 0);
  simulation.run_for(1s);
  EXPECT_EQ(stores[0]->get_missing_count(kPartitionId), 1);
  stores[0]->store(kPartitionId, "a", "content", {});
  EXPECT_EQ(stores[0]->get_missing_count(kPartitionId), 1);
}

TEST_F(BlobStoreTest, ListingHasTheBlobsOfOneShardAfterEarlierRemovals) {
  for (const char* name : {"10001.a", "10001.b", "20001.a", "2560001.a"}) {
    ASSERT_TRUE(store_blob(0, name, ""));
  }
  stores[0]->remove(kPartitionId, "10001.b");
  std::vector<std::string> names;
  stores[0]->list_blobs(kPartitionId, 0, [&](const auto& listed) { names = listed.value(); });
  simulation.run_for(1s);
  EXPECT_EQ(names, (std::vector<std::string>{"10001.a", "20001.a"}));
  stores[0]->remove_partition(kPartitionId);
  simulation.run_for(1s);
  EXPECT_TRUE(copy_disk(0).empty());
}

TEST_F(BlobStoreTest, BlobOfAnUnknownVersionIsRefusedAndLeftUntouched) {
  ASSERT_TRUE(store_blob(1, "a", "content"));
  Bytes file;
  ByteWriter writer(file);
  writer.write(uint32_t{2});
  writer.write(hash_bytes(file, hash_bytes("blobs/1/0/a")));
  ASSERT_TRUE(write_blob_file(machines[0]->get_disk(), {kPartitionId, "a"}, file));
  const DiskImage image = copy_disk(0);
  require_blob(0, "a");
  simulation.run_for(1s);
  EXPECT_EQ(load_blob(0, "a").error().message, "blobs/1/0/a has format version 2, expected 1");
  EXPECT_EQ(copy_disk(0), image);
}

}  // namespace
}  // namespace tickarena
