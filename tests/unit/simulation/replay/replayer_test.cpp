#include "simulation/replay/replayer.hpp"

#include <gmock/gmock.h>

#include "world_support/recorded_arena.hpp"

namespace tickarena {
namespace {

using testing::HasSubstr;

class Replay : public testing::Test {
 protected:
  Replay() {
    while (arena_.get_tick() < Tick{200}) {
      arena_.run_tick();
    }
  }

  pb::HistoryPage make_page(uint64_t first_tick, uint64_t last_tick) const {
    return arena_.make_page({first_tick}, {last_tick}, /*verified_tick=*/{195});
  }

  RecordedArena arena_{R"({"kind": "field", "bodies": 30})", 1};
};

TEST_F(Replay, ComparesEveryLoggedHashAcrossPages) {
  std::vector<uint64_t> hashes;
  Replayer replayer([&](const world::World& world) { hashes.push_back(world.get_hash()); });
  ASSERT_TRUE(replayer.replay_page(make_page(1, 77)));
  ASSERT_TRUE(replayer.replay_page(make_page(78, 200)));
  ASSERT_TRUE(replayer.replay_page(make_page(201, 200)));
  EXPECT_EQ(replayer.get_matched_hash_count(), 195);
  ASSERT_EQ(hashes.size(), 200);
  EXPECT_EQ(hashes.back(), arena_.get_record({200}).state_hash);
}

TEST_F(Replay, NamesTheTickOfAnInsertedCommand) {
  pb::HistoryPage page = make_page(1, 200);
  pb::LoggedTick& tick = *page.mutable_ticks(50);
  pb::LoggedCommand& command = *tick.add_commands();
  command.set_participant_id(99);
  command.set_data(world::encode_command(world::ClaimRoverCommand{}));
  Replayer replayer;
  const Result<void> result = replayer.replay_page(page);
  ASSERT_FALSE(result);
  EXPECT_EQ(replayer.get_first_differing_tick(), Tick{tick.tick()});
  EXPECT_THAT(result.error().message, HasSubstr(fmt::format("tick={}:", tick.tick())));
}

TEST_F(Replay, RefusesInconsistentPages) {
  const auto get_error = [](const pb::HistoryPage& page) {
    return Replayer().replay_page(page).error().message;
  };
  EXPECT_THAT(get_error(make_page(2, 9)), HasSubstr("first_tick=2, expected 1"));
  pb::HistoryPage page = make_page(1, 50);
  page.mutable_ticks()->SwapElements(0, 1);
  EXPECT_THAT(get_error(page), HasSubstr("out of order"));
  page = make_page(1, 50);
  page.add_state_hashes(1);
  EXPECT_THAT(get_error(page), HasSubstr("51 hashes"));
  page = make_page(1, 50);
  page.mutable_scene()->pop_back();
  EXPECT_THAT(get_error(page), HasSubstr("truncated"));
}

}  // namespace
}  // namespace tickarena
