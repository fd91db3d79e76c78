#include <gmock/gmock.h>

#include <set>

#include "simulation/replay/logged_ticks.hpp"
#include "simulation/scene/scene_document.hpp"
#include "world_support/recorded_arena.hpp"

namespace tickarena::world {
namespace {

using testing::HasSubstr;
using testing::Optional;

Bytes save_world(const World& world) {
  Bytes checkpoint;
  world.save(checkpoint);
  return checkpoint;
}

World create_world(std::string_view document) {
  return World::create(scene::compile_scene(document).value()).value();
}

TEST(Checkpoint, ForkRestartsAtTickZeroWithoutOwnersAndKeepsTheExactMotion) {
  World original = create_world(R"({"kind": "pile", "bodies": 60, "rovers": 4})");
  const Bytes claim = encode_command(ClaimRoverCommand{});
  const TickCommand command{.sender = {1}, .data = claim};
  original.run_tick({&command, 1});
  while (original.get_tick().value < 100) {
    original.run_tick({});
  }
  ASSERT_EQ(original.get_ownership().rovers.get_size(), 1);
  ASSERT_FALSE(original.is_idle());

  World fork = World::create(save_world(original)).value();
  EXPECT_EQ(fork.get_tick(), Tick{});
  EXPECT_EQ(fork.get_ownership().rovers.get_size(), 0);
  for (int index = 0; index < 200; ++index) {
    original.run_tick({});
    fork.run_tick({});
  }
  EXPECT_EQ(fork.get_engine().find_current_engine()->find_difference(
                *original.get_engine().find_current_engine()),
            std::nullopt);
  EXPECT_EQ(World::load(save_world(fork))->find_difference(fork), std::nullopt);
}

TEST(Checkpoint, WorldReloadedAtAnyTickStaysEqualUnderRandomCommands) {
  std::set<CommandStatus> statuses;
  uint64_t seed = 0;
  for (const std::string_view kind : {"field", "pile", "chains", "maze", "demo"}) {
    RecordedArena arena(fmt::format(R"({{"kind": "{}", "rovers": 4{}}})", kind,
                                    kind == "demo" ? "" : R"(, "bodies": 40)"),
                        ++seed);
    World reloaded = World::create(arena.get_scene()).value();
    std::vector<TickCommand> commands;
    for (int index = 0; index < 900; ++index) {
      const RecordedArena::Record& record = arena.run_tick();
      convert_commands(record.logged_tick.commands(), commands);
      reloaded.run_tick(commands);
      ASSERT_EQ(reloaded.get_hash(), record.state_hash)
          << kind << ": "
          << reloaded.find_difference(arena.get_producer().get_world()).value_or("");
      for (const CommandResult& result : reloaded.get_events().results) {
        statuses.insert(result.status);
      }
      if (index % 7 == 0) {
        const Bytes checkpoint = save_world(reloaded);
        ASSERT_TRUE(checkpoint == save_world(arena.get_producer().get_world()));
        Result<World> loaded = World::load(checkpoint);
        ASSERT_TRUE(loaded) << loaded.error().message;
        reloaded = std::move(*loaded);
      }
    }
  }
  EXPECT_GE(statuses.size(), 10);
}

TEST(Checkpoint, DamagedBytesAreRefusedOrRunSafely) {
  RecordedArena arena(R"({"kind": "chains", "bodies": 10, "rovers": 2})", 3);
  for (int index = 0; index < 60; ++index) {
    arena.run_tick();
  }
  const Bytes checkpoint = save_world(arena.get_producer().get_world());
  for (size_t index = 0; index < checkpoint.size(); index += 3) {
    EXPECT_FALSE(World::load(checkpoint.substr(0, index)));
    Bytes damaged = checkpoint;
    damaged[index] = static_cast<char>(damaged[index] ^ (1 << index % 8));
    if (Result<World> world = World::load(damaged)) {
      world->run_tick({});
    }
  }
}

TEST(Checkpoint, UnknownVersionsAreRefused) {
  const Bytes scene = scene::compile_scene("{}").value();
  Bytes checkpoint = save_world(World::create(scene).value());
  checkpoint[4] = 99;
  EXPECT_EQ(World::load(checkpoint).error().code, ErrorCode::kUnsupportedVersion);
  Bytes future_scene = scene;
  future_scene[8] = 99;
  EXPECT_THAT(World::create(future_scene).error().message, HasSubstr("engine_version=99"));
  EXPECT_EQ(World::load(scene).error().code, ErrorCode::kCorruptData);
}

TEST(StateHash, CoversStateOutsideTheEngineAndChains) {
  const World start = create_world(R"({"kind": "field", "bodies": 4})");
  const auto run_paused = [&](ParticipantId sender, const Command& command) {
    World world = start;
    const Bytes pause = encode_command(SetPausedCommand{true});
    const Bytes data = encode_command(command);
    const std::vector<TickCommand> commands = {{sender, true, pause}, {sender, true, data}};
    world.run_tick(commands);
    return world;
  };
  const std::vector<Command> commands = {SetPausedCommand{true},
                                         SetSpawnLockedCommand{true},
                                         SetPermissionsCommand{{.joint_quota = 1}},
                                         RemoveParticipantCommand{ParticipantId{4}},
                                         ForceCommand{BodyId{5}, {1, 0}},
                                         ForceCommand{BodyId{5}, {1, 0}, 0, 2},
                                         ClaimRoverCommand{}};
  std::set<uint64_t> hashes;
  for (const Command& command : commands) {
    hashes.insert(run_paused(ParticipantId{1}, command).get_hash());
  }
  EXPECT_EQ(hashes.size(), commands.size());

  const World other_owner = run_paused(ParticipantId{2}, ClaimRoverCommand{});
  EXPECT_FALSE(hashes.contains(other_owner.get_hash()));
  EXPECT_EQ(other_owner.find_difference(run_paused(ParticipantId{1}, ClaimRoverCommand{})),
            "body_id=9: owner differs");

  World unlocked_again = run_paused(ParticipantId{1}, SetSpawnLockedCommand{true});
  World never_locked = run_paused(ParticipantId{1}, SetSpawnLockedCommand{false});
  const Bytes unlock = encode_command(SetSpawnLockedCommand{false});
  const std::vector<TickCommand> unlock_commands = {{ParticipantId{1}, true, unlock}};
  unlocked_again.run_tick(unlock_commands);
  never_locked.run_tick(unlock_commands);
  EXPECT_THAT(unlocked_again.find_difference(never_locked), Optional(HasSubstr("hash chain")));
}

TEST(StateHash, RevealsCorruptSleepingBody) {
  World healthy = create_world(R"({"kind": "field", "bodies": 2000})");
  World corrupt = healthy;
  corrupt.corrupt_body(/*is_awake=*/false, /*seed=*/5);
  EXPECT_THAT(corrupt.find_difference(healthy), Optional(HasSubstr("position.x")));
  for (int index = 0; index < 512; ++index) {
    healthy.run_tick({});
    corrupt.run_tick({});
  }
  EXPECT_NE(corrupt.get_hash(), healthy.get_hash());
}

}  // namespace
}  // namespace tickarena::world
