#include "log/storage/wal.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <spdlog/sinks/ostream_sink.h>
#include <spdlog/spdlog.h>

#include <cstring>
#include <sstream>

#include "base/hash.hpp"
#include "log/storage/wal_block.hpp"
#include "support/simulation.hpp"

namespace tickarena {
namespace {

using testing::Contains;
using testing::ElementsAre;

constexpr size_t kSegmentBytes = 4 * kWalBlockSize;
constexpr const char* kFirstSegmentPath = "log/wal-00000001";

/// A Wal on a simulated machine.
class WalMachine final : private Poller {
 public:
  explicit WalMachine(uint64_t seed = 1) : simulation_({.seed = seed}) {
    spdlog::set_level(spdlog::level::off);
    EXPECT_TRUE(restart());
  }

  /// Cuts the power unless the process has ended, opens the WAL and returns its batches, without a
  /// repeated one.
  Result<std::vector<Bytes>> restart(const std::optional<DiskImage>& image = std::nullopt) {
    if (machine_.is_running()) {
      machine_.cut_power();
    }
    if (image) {
      get_disk().restore_image(*image);
    }
    Environment& environment = machine_.start_process();
    environment_ = &environment;
    std::vector<Bytes> batches;
    auto wal = Wal::open(environment, {"log", kSegmentBytes, 8 * kSegmentBytes},
                         [&](uint64_t /*sequence*/, ByteView batch) {
                           if (batches.empty() || batches.back() != batch) {
                             batches.emplace_back(batch);
                           }
                         });
    TICKARENA_RETURN_IF_ERROR(wal);
    wal_ = &machine_.adopt(std::move(*wal));
    environment.add_poller(*this);
    return batches;
  }

  /// Returns true if `batch` is durable within `timeout`.
  bool append(const Bytes& batch, Duration timeout = 5s) {
    EXPECT_TRUE(simulation_.run_until([&] { return wal_->is_idle(); }, 5s));
    const auto is_durable = std::make_shared<bool>(false);
    wal_->append(batch, [is_durable] { *is_durable = true; });
    return simulation_.run_until([&] { return *is_durable; }, timeout);
  }

  Environment& get_environment() { return *environment_; }
  Wal& get_wal() { return *wal_; }
  MemoryFileSystem& get_disk() { return machine_.get_disk(); }
  SimulatedMachine& get_machine() { return machine_; }
  Simulation& get_simulation() { return simulation_; }

 private:
  Instant poll() override { return wal_->poll(); }

  Simulation simulation_;
  SimulatedMachine& machine_ = simulation_.add_machine("a");
  Environment* environment_ = nullptr;
  Wal* wal_ = nullptr;
};

TEST(Wal, KeepsBatchesOfEverySize) {
  WalMachine machine;
  std::vector<Bytes> batches;
  for (const size_t size : {1, 4059, 4060, 4061, 8120, 100'000, 2}) {
    batches.emplace_back(size, static_cast<char>('a' + batches.size()));
    ASSERT_TRUE(machine.append(batches.back()));
  }
  EXPECT_TRUE(machine.restart() == batches);
}

TEST(Wal, PowerLossKeepsCompletedBatchesAndNoPartOfAnother) {
  for (uint64_t seed = 1; seed <= 100; ++seed) {
    WalMachine machine(seed);
    Random random(seed);
    std::vector<Bytes> completed_batches;
    std::vector<Bytes> attempted_batches;
    for (char letter = 'a'; letter <= 'p'; ++letter) {
      attempted_batches.emplace_back(random.draw_between(1, 30'000), letter);
      if (machine.append(attempted_batches.back(), random.draw_duration({}, 4ms))) {
        completed_batches.push_back(attempted_batches.back());
        continue;
      }
      const std::vector<Bytes> batches = *machine.restart();
      ASSERT_THAT(batches, testing::IsSupersetOf(completed_batches)) << "seed=" << seed;
      ASSERT_THAT(batches, testing::IsSubsetOf(attempted_batches)) << "seed=" << seed;
    }
  }
}

TEST(Wal, FlippedBitAnywhereLosesOnlyItsBatch) {
  WalMachine machine;
  ASSERT_TRUE(machine.append("first") && machine.append("second") && machine.append("third"));
  const DiskImage image = machine.get_disk().copy_image();
  for (size_t offset = 0; offset < kWalBlockSize; ++offset) {
    DiskImage damaged_image = image;
    damaged_image.at(kFirstSegmentPath)[kWalBlockSize + offset] ^=
        static_cast<char>(1 << offset % 8);
    ASSERT_THAT(*machine.restart(damaged_image), ElementsAre("first", "third")) << offset;
  }
}

TEST(Wal, FailedSyncIsRepeatedWithItsData) {
  WalMachine machine;
  ASSERT_TRUE(machine.append("first"));
  machine.get_simulation().run_for(100ms);
  machine.get_disk().fail_syncs(1);
  ASSERT_FALSE(machine.append("second", 100ms));
  EXPECT_TRUE(machine.get_wal().get_error());
  ASSERT_TRUE(machine.append("third"));
  EXPECT_THAT(*machine.restart(), ElementsAre("first", "second", "third"));
}

TEST(Wal, BatchThatIsReadableAfterAFailedSyncIsMadeDurable) {
  WalMachine machine;
  ASSERT_TRUE(machine.append("first"));
  machine.get_simulation().run_for(100ms);
  machine.get_disk().fail_syncs(1);
  ASSERT_FALSE(machine.append("second", 100ms));
  machine.get_machine().kill_process();
  ASSERT_THAT(*machine.restart(), Contains("second"));
  ASSERT_TRUE(machine.append("third"));
  EXPECT_THAT(*machine.restart(), ElementsAre("first", "second", "third"));
}

TEST(Wal, FullDiskDelaysABatchUntilThereIsSpace) {
  WalMachine machine;
  machine.get_disk().set_full(true);
  ASSERT_FALSE(machine.append("first", 2s));
  EXPECT_TRUE(machine.get_wal().get_error());
  machine.get_disk().set_full(false);
  ASSERT_TRUE(machine.append("second"));
  EXPECT_THAT(*machine.restart(), ElementsAre("first", "second"));
}

TEST(Wal, LogsTheCauseOnceWhileItUsesItsReserve) {
  WalMachine machine;
  ASSERT_TRUE(machine.append("first"));
  machine.get_disk().set_full(true);
  std::ostringstream log;
  const auto previous_logger = spdlog::default_logger();
  spdlog::set_default_logger(std::make_shared<spdlog::logger>(
      "test", std::make_shared<spdlog::sinks::ostream_sink_st>(log)));
  while (!machine.get_wal().is_using_reserve() && machine.append("next")) {
    machine.get_simulation().run_for(5s);
  }
  spdlog::set_default_logger(previous_logger);
  EXPECT_FALSE(machine.get_wal().get_error());
  EXPECT_THAT(log.str(), testing::HasSubstr("no space left on device"));
  EXPECT_THAT(log.str(), Contains('\n').Times(1));
}

TEST(Wal, OneFurtherSegmentEndsTheUseOfTheReserveDuringTheSecondSegment) {
  WalMachine machine;
  ASSERT_TRUE(machine.append("first"));
  ASSERT_TRUE(machine.append("second"));
  machine.get_simulation().run_for(5s);
  machine.get_disk().set_full(true);
  while (!machine.get_wal().is_using_reserve() && machine.append("next")) {
    machine.get_simulation().run_for(5s);
  }
  const size_t full_bytes = machine.get_disk().get_total_bytes();
  machine.get_disk().set_full(false);
  ASSERT_TRUE(machine.get_simulation().run_until(
      [&] { return !machine.get_wal().is_using_reserve(); }, 5s));
  machine.get_disk().set_full(true);
  machine.get_simulation().run_for(5s);
  ASSERT_EQ(machine.get_disk().get_total_bytes(), full_bytes + kSegmentBytes);
  EXPECT_FALSE(machine.get_wal().is_using_reserve());
}

TEST(Wal, DoesNotWaitForABacklogOfOtherDiskTasks) {
  WalMachine machine;
  for (int count = 0; count < 10'000; ++count) {
    machine.get_environment().run_task(TaskQueue::kDisk, kNever, [] {}, {});
  }
  EXPECT_TRUE(machine.append(Bytes(5 * kSegmentBytes, 'a'), 100ms));
}

TEST(Wal, RecyclesReleasedSegmentsAndDeletesTheExcess) {
  WalMachine machine;
  ASSERT_TRUE(machine.append(Bytes(30 * kSegmentBytes, 'a')));
  for (int number = 0; number < 200; ++number) {
    machine.get_wal().release_before(machine.get_wal().get_next_sequence() - 1);
    ASSERT_TRUE(machine.append(std::to_string(number)));
  }
  EXPECT_LE(machine.get_disk().get_total_bytes(), 8 * kSegmentBytes);
  const std::vector<Bytes> batches = *machine.restart();
  EXPECT_THAT(std::vector(batches.end() - 2, batches.end()), ElementsAre("198", "199"));
}

TEST(Wal, DeletesReleasedSegmentsOnAFullDisk) {
  WalMachine machine;
  ASSERT_TRUE(machine.append(Bytes(3 * kSegmentBytes, 'a')));
  machine.get_simulation().run_for(5s);
  machine.get_disk().set_full(true);
  while (!machine.get_wal().is_using_reserve() && machine.append("next")) {
    machine.get_simulation().run_for(5s);
  }
  const size_t full_bytes = machine.get_disk().get_total_bytes();
  ASSERT_LE(full_bytes, 8 * kSegmentBytes);
  machine.get_wal().release_before(machine.get_wal().get_next_sequence() - 1);
  machine.get_simulation().run_for(1s);
  EXPECT_LT(machine.get_disk().get_total_bytes(), full_bytes);
}

TEST(Wal, UnknownVersionIsRefusedAndLeftUntouched) {
  WalMachine machine;
  ASSERT_TRUE(machine.append("first"));
  DiskImage image = machine.get_disk().copy_image();
  Bytes& content = image.at(kFirstSegmentPath);
  content[sizeof(uint64_t)] = 3;
  const uint64_t checksum =
      hash_bytes(ByteView(content).substr(sizeof(checksum), kWalBlockSize - sizeof(checksum)),
                 kWalChecksumSeed);
  std::memcpy(content.data(), &checksum, sizeof(checksum));
  EXPECT_EQ(machine.restart(image).error().code, ErrorCode::kUnsupportedVersion);
  EXPECT_TRUE(machine.get_disk().copy_image() == image);
}

}  // namespace
}  // namespace tickarena
