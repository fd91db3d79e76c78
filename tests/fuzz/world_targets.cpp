// Commands, scenes and checkpoints. Whatever a parser accepts also has to run.
#include "fuzz/fuzz_target.hpp"
#include "fuzz/seed_arenas.hpp"
#include "simulation/formats/engine_upgrade.hpp"
#include "simulation/replay/logged_ticks.hpp"
#include "simulation/scene/generators.hpp"
#include "simulation/scene/scene_document.hpp"
#include "simulation/world/match_sections.hpp"
#include "world_support/match_scene.hpp"
#include "world_support/random_commands.hpp"

namespace tickarena::fuzz {
namespace {

using world::World;

/// A larger world runs no commands, to keep the execution rate up.
constexpr uint32_t kSmallWorldBodyCountMax = 200;

/// Returns a scene in which each body overlaps its neighbors.
Bytes make_crowded_scene(int body_count) {
  std::string bodies;
  for (int index = 0; index < body_count; ++index) {
    bodies += fmt::format(R"({}{{"size": [1, 1], "position": [{}, {}]}})", index == 0 ? "" : ",",
                          0.8 * (index % 4), 0.2 * index);
  }
  return scene::compile_scene(fmt::format(R"({{"bodies": [{}]}})", bodies)).value();
}

/// Returns the hash after one tick of a fixed world. The arenas of a thread share scratch memory,
/// through which one of them must not change another.
uint64_t step_other_arena() {
  static const World initial_world = World::create(make_crowded_scene(16)).value();
  World world = initial_world;
  world.run_tick({});
  return world.get_hash();
}

/// A replica and a viewer of its frames.
class ViewedArena {
 public:
  explicit ViewedArena(FrameProducer producer) : producer_(std::move(producer)) {
    const Result<view::View> view = view::View::load_snapshot(producer_.get_view().save_snapshot());
    FUZZ_ASSERT_SUCCESS(view);
    view_ = *view;
  }

  void run_tick(std::span<const world::TickCommand> commands) {
    Bytes frame;
    producer_.run_tick(commands, frame);
    FUZZ_ASSERT_SUCCESS(view_.apply_frame(frame));
    if (const auto reference = producer_.get_world().find_match()) {
      const auto [definition, scoreboard] = world::decode_match(view_).value();
      TICKARENA_ASSERT(scoreboard == reference->state.scoreboard);
      TICKARENA_ASSERT(!match::format_scoreboard(definition, scoreboard).empty());
    }
  }

  void run_random_ticks(uint32_t tick_count, uint64_t seed) {
    Random random(seed);
    std::vector<world::TickCommand> commands;
    for (uint32_t tick_index = 0; tick_index < tick_count; ++tick_index) {
      LoggedCommands logged_commands;
      for (uint32_t index = 0; index < tick_index; ++index) {
        *logged_commands.Add() = draw_command(producer_.get_world(), random);
      }
      convert_commands(logged_commands, commands);
      run_tick(commands);
    }
  }

  /// A replica that starts from a checkpoint of the present state must compute the same next tick.
  void check_successor() {
    Result<FrameProducer> successor = FrameProducer::load(producer_.save());
    FUZZ_ASSERT_SUCCESS(successor);
    Bytes frame;
    successor->run_tick({}, frame);
    run_tick({});
    TICKARENA_ASSERT_EQ(producer_.find_difference(*successor).value_or(""), "");
  }

 private:
  FrameProducer producer_;
  view::View view_;
};

void check_producer(FrameProducer producer) {
  const world::World& world = producer.get_world();
  const bool is_small = world.get_engine().get_body_index_limit() <= kSmallWorldBodyCountMax;
  const bool is_frozen = world.get_engine().get_version() <= world::kNewestFrozenVersion;
  const uint64_t seed = world.get_hash();
  static const uint64_t other_arena_hash = step_other_arena();
  ViewedArena arena(std::move(producer));
  arena.run_tick({});
  TICKARENA_ASSERT_EQ(step_other_arena(), other_arena_hash);
  arena.run_random_ticks(is_small ? 5 : 0, seed);
  arena.check_successor();
  if (is_frozen) {
    const Bytes upgrade = world::encode_engine_upgrade(physics::kNewestEngineVersion);
    arena.run_tick(std::array{world::TickCommand{.data = upgrade}});
    arena.check_successor();
  }
}

/// Returns false if `scene_bytes` is neither a valid scene nor a valid checkpoint.
bool check_created_world(ByteView scene_bytes) {
  Result<FrameProducer> producer = FrameProducer::create(scene_bytes);
  if (producer) {
    check_producer(std::move(*producer));
  }
  return producer.has_value();
}

std::vector<Bytes> make_command_seeds() {
  std::vector<Bytes> seeds;
  const RecordedArena arena(kListedSceneDocument, 1);
  Random random(1);
  for (int seed_index = 0; seed_index < 20; ++seed_index) {
    std::vector<Bytes> parts = {"\x01" + world::encode_command(world::ClaimRoverCommand{})};
    for (int index = 0; index < 12; ++index) {
      const pb::LoggedCommand command = draw_command(arena.get_producer().get_world(), random);
      parts.push_back(static_cast<char>(command.participant_id() | (index % 2) << 4) +
                      command.data());
    }
    seeds.push_back(join_parts(parts));
  }
  return seeds;
}

/// Each part is a command after one byte: its sender in the low 3 bits, of which 1 is the teacher,
/// and in bits 4 and 5 the number of ticks that follow it.
bool run_commands(ByteView input) {
  static const FrameProducer initial_producer =
      RecordedArena(kListedSceneDocument, 1).get_producer();
  ViewedArena arena(initial_producer);
  std::vector<world::TickCommand> commands;
  bool has_valid_command = false;
  for (const ByteView part : split_parts(input)) {
    ByteReader reader(part);
    const auto prefix = reader.read<uint8_t>();
    const ParticipantId sender{std::max(prefix & 7U, 1U)};
    commands.push_back({sender, sender.value == 1, reader.get_remaining()});
    if (const Result<world::Command> command = world::decode_command(reader.get_remaining())) {
      TICKARENA_ASSERT(world::decode_command(world::encode_command(*command)) == *command);
      has_valid_command = true;
    }
    for (int tick_count = prefix >> 4 & 3; tick_count > 0; --tick_count) {
      arena.run_tick(std::exchange(commands, {}));
    }
  }
  arena.run_tick(commands);
  arena.check_successor();
  return has_valid_command;
}

std::vector<Bytes> make_scene_document_seeds() {
  std::vector<Bytes> seeds = {
      Bytes(kListedSceneDocument), Bytes(kMatchSceneDocument), R"({"kind": "sumo"})",
      R"({"kind": "field", "bodies": 4, "rovers": 2, "seed": 1})",
      "\xEF\xBB\xBF{\"bodies\": [{\"radius\": 1e0, \"name\": \"\\u00e9\"}]}"};
  for (const std::string_view kind : scene::get_generator_kinds()) {
    seeds.push_back(fmt::format(R"({{"kind": "{}"}})", kind));
  }
  return seeds;
}

/// The gateway stores what compiles, so every simulator must be able to start it.
bool run_scene_document(ByteView input) {
  const Result<Bytes> scene_bytes = scene::compile_scene(input);
  if (scene_bytes) {
    FUZZ_ASSERT_SUCCESS(World::create(*scene_bytes));
    check_created_world(*scene_bytes);
  }
  return scene_bytes.has_value();
}

std::vector<Bytes> make_scene_seeds() {
  std::vector<Bytes> seeds;
  for (const RecordedArena& arena : record_seed_arenas(0)) {
    world::Scene scene = world::decode_scene(arena.get_scene()).value();
    const physics::EngineVersion version_min = scene.match ? 4 : physics::kOldestEngineVersion;
    for (; scene.engine_version >= version_min; --scene.engine_version) {
      seeds.push_back(world::encode_scene(scene));
    }
  }
  return seeds;
}

bool run_scene(ByteView input) {
  const Result<world::Scene> scene = world::decode_scene(input);
  if (!scene) {
    return false;
  }
  TICKARENA_ASSERT(world::decode_scene(world::encode_scene(*scene)) == *scene);
  return check_created_world(input);
}

std::vector<Bytes> make_checkpoint_seeds() {
  std::vector<Bytes> seeds;
  for (const uint32_t tick_count : {1, 20, 90}) {
    for (const RecordedArena& arena : record_seed_arenas(tick_count)) {
      arena.get_producer().get_world().save(seeds.emplace_back());
    }
  }
  for (const Bytes& scene : make_scene_seeds()) {
    World world = World::create(scene).value();
    while (world.get_tick().value < 20) {
      world.run_tick({});
    }
    world.save(seeds.emplace_back());
  }
  World crowded_world = World::create(make_crowded_scene(8)).value();
  crowded_world.run_tick({});
  crowded_world.save(seeds.emplace_back());
  return seeds;
}

/// An import loads a checkpoint as it is, and a fork creates an arena from it.
bool run_checkpoint(ByteView input) {
  Result<World> world = World::load(input);
  if (!world) {
    return false;
  }
  check_producer(FrameProducer::create_from_world(std::move(*world)));
  check_created_world(input);
  return true;
}

std::vector<Bytes> make_replica_checkpoint_seeds() {
  std::vector<Bytes> seeds;
  for (const RecordedArena& arena : record_seed_arenas(20)) {
    seeds.push_back(arena.get_producer().save());
  }
  return seeds;
}

/// The view need not show the world that follows it.
bool run_replica_checkpoint(ByteView input) {
  Result<FrameProducer> producer = FrameProducer::load(input);
  if (producer) {
    check_producer(std::move(*producer));
  }
  return producer.has_value();
}

}  // namespace

std::vector<FuzzTarget> get_world_targets() {
  return {{"commands", make_command_seeds, run_commands},
          {"scene_document", make_scene_document_seeds, run_scene_document},
          {"scene", make_scene_seeds, run_scene},
          {"checkpoint", make_checkpoint_seeds, run_checkpoint},
          {"replica_checkpoint", make_replica_checkpoint_seeds, run_replica_checkpoint}};
}

}  // namespace tickarena::fuzz
