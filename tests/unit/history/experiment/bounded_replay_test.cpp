#include "history/experiment/bounded_replay.hpp"

#include <gtest/gtest.h>

#include "simulation/formats/engine_upgrade.hpp"
#include "simulation/replay/logged_ticks.hpp"
#include "world_support/recorded_arena.hpp"

namespace tickarena {
namespace {

class ReplaySlices : public testing::Test {
 protected:
  ReplaySlices() {
    page_.set_first_tick(1);
    page_.set_scene(scene_);
  }

  void add_command(const world::Command& command) {
    pb::LoggedCommand& logged = *tick_.add_commands();
    logged.set_participant_id(1);
    logged.set_is_teacher(true);
    logged.set_data(world::encode_command(command));
  }

  void close_tick() {
    std::vector<world::TickCommand> commands;
    convert_commands(tick_.commands(), commands);
    world_.run_tick(commands);
    tick_.set_tick(world_.get_tick().value);
    *page_.add_ticks() = std::exchange(tick_, {});
    page_.set_tick_count(page_.tick_count() + 1);
    page_.add_state_hashes(world_.get_hash());
  }

  /// Expects that the replay reproduces every hash. A slice's time passes with the last of
  /// `check_count` checks.
  int count_slices(int check_count = 4) {
    BoundedReplay replay(world_.get_tick());
    replay.set_page(page_);
    int slice_count = 0;
    const auto start_timer = [=] {
      return [count = check_count]() mutable { return --count <= 0; };
    };
    while (!replay.is_complete() && !replay.needs_page() && replay.run_slice(start_timer())) {
      ++slice_count;
    }
    EXPECT_TRUE(replay.is_complete());
    EXPECT_EQ(replay.find_world()->get_hash(), world_.get_hash());
    return slice_count;
  }

  Bytes scene_ = RecordedArena(R"({"kind": "pile", "bodies": 3})", 1).get_scene();
  world::World world_ = world::World::create(scene_).value();
  pb::LoggedTick tick_;
  pb::HistoryPage page_;
};

TEST_F(ReplaySlices, EndWithinATickOfExpensiveCommands) {
  for (int tick_index = 0; tick_index < 2; ++tick_index) {
    add_command(world::SetPausedCommand{});
    add_command(world::SingleStepCommand{});
    for (int index = 0; index < 500; ++index) {
      add_command(world::ClaimRoverCommand{});
      add_command(world::RemoveBodyCommand{world::kOwnRover});
    }
    tick_.add_commands()->set_data(world::encode_engine_upgrade(physics::kEngineVersion));
    close_tick();
  }
  EXPECT_GE(count_slices(), 50);
}

TEST_F(ReplaySlices, EndAlthoughNoBodyMoves) {
  add_command(world::SetPausedCommand{});
  for (int index = 0; index < 3'000; ++index) {
    close_tick();
  }
  EXPECT_GE(count_slices(), 10);
}

TEST_F(ReplaySlices, EndAfterOneTickThatTakesTheirTime) {
  for (int index = 0; index < 100; ++index) {
    close_tick();
  }
  EXPECT_EQ(count_slices(/*check_count=*/1), 100);
}

}  // namespace
}  // namespace tickarena
