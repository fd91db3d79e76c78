#include "client/binding/bound_replay.hpp"

#include <gtest/gtest.h>

#include "base/time.hpp"
#include "proto/history.pb.h"
#include "simulation/scene/scene_document.hpp"

namespace tickarena::binding {
namespace {

/// A world that gets 9,000 commands per second.
class BusyReplay : public testing::Test {
 protected:
  Bytes record_second() {
    const std::array payloads = {
        world::encode_command(world::ClaimRoverCommand{}),
        world::encode_command(world::ForceCommand{.torque = physics::to_force(1.3)}),
        world::encode_command(
            world::SpawnCommand{{.shape = physics::make_circle(physics::to_fixed(0.3))}})};
    pb::HistoryPage page;
    page.set_scene(scene_);
    page.set_first_tick(world_.get_tick().next().value);
    for (uint32_t step = 0; step < kTicksPerSecond; ++step) {
      pb::LoggedTick& tick = *page.add_ticks();
      std::vector<world::TickCommand> commands;
      for (uint32_t sender = 1; sender <= 150; ++sender) {
        const Bytes& payload = payloads.at((sender + step) % payloads.size());
        commands.push_back({{sender}, sender == 1, payload});
        pb::LoggedCommand& command = *tick.add_commands();
        command.set_participant_id(sender);
        command.set_is_teacher(sender == 1);
        command.set_data(payload);
      }
      world_.run_tick(commands);
      tick.set_tick(world_.get_tick().value);
      page.add_state_hashes(world_.get_hash());
    }
    return page.SerializeAsString();
  }

  Bytes scene_ =
      scene::compile_scene(R"({"kind": "empty", "permissions": {"body_quota": 0}})").value();
  world::World world_ = world::World::create(scene_).value();
};

TEST_F(BusyReplay, FourHoursFitIntoWebAssemblyMemoryAndMoreIsRefused) {
  constexpr size_t kBytesPerSecond = (size_t{3} << 30) / 4 / 3600;
  BoundReplay replay(kBytesPerSecond);
  Result<void> result;
  for (int second = 0; second < 10 && result; ++second) {
    result = replay.add_page(record_second());
  }
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error().code, ErrorCode::kTooLarge);
  EXPECT_GT(replay.get_last_tick().value, kTicksPerSecond);
  while (replay.advance_cursor(0, replay.get_last_tick()) != replay.get_last_tick()) {
  }
  EXPECT_EQ(replay.get_differing_tick(), std::nullopt);
}

}  // namespace
}  // namespace tickarena::binding
