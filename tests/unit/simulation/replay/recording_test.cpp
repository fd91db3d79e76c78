#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>

#include "simulation/replay/replayer.hpp"
#include "world_support/recorded_arena.hpp"

namespace tickarena {
namespace {

constexpr Tick kLastTick{900};

std::filesystem::path get_recording_path(std::string_view kind, physics::EngineVersion version) {
  return std::filesystem::path(RECORDING_DIRECTORY) /
         fmt::format("{}_world{}_engine{}.pb", kind, world::kWorldVersion, version);
}

/// A failure means that saved experiments no longer replay. A released version's recordings must
/// never be rewritten.
TEST(Recording, EveryStoredHistoryReplaysToItsHashes) {
  ASSERT_TRUE(std::filesystem::exists(get_recording_path("demo", world::kNewestFrozenVersion)));
  for (const auto& entry : std::filesystem::directory_iterator(RECORDING_DIRECTORY)) {
    std::ifstream file(entry.path(), std::ios::binary);
    pb::HistoryPage page;
    ASSERT_TRUE(page.ParseFromIstream(&file)) << entry.path();
    Replayer replayer;
    const Result<void> result = replayer.replay_page(page);
    ASSERT_TRUE(result) << entry.path() << ": " << result.error().message;
    EXPECT_EQ(replayer.get_matched_hash_count(), kLastTick.value);
  }
}

/// Records the present versions at their release: `replay_test --gtest_also_run_disabled_tests`.
TEST(Recording, DISABLED_WriteHistoriesOfThePresentVersion) {
  for (const std::string_view kind : {"demo", "pile"}) {
    RecordedArena arena(fmt::format(R"({{"kind": "{}", "rovers": 6{}}})", kind,
                                    kind == "pile" ? R"(, "bodies": 60)" : ""),
                        1);
    while (arena.get_tick() < kLastTick) {
      arena.run_tick(/*command_count_max=*/2);
    }
    std::ofstream file(get_recording_path(kind, physics::kEngineVersion), std::ios::binary);
    EXPECT_TRUE(arena.make_page({1}, kLastTick, kLastTick).SerializeToOstream(&file));
  }
}

}  // namespace
}  // namespace tickarena
