#include "replica_bench/replica_benchmark.hpp"

#include <fmt/format.h>

#include <cmath>
#include <vector>

#include "base/hash.hpp"
#include "base/random.hpp"
#include "compression/compression.hpp"
#include "heap/heap.hpp"
#include "replay/logged_ticks.hpp"
#include "replay/replayer.hpp"
#include "scene/generators.hpp"
#include "simulator/base_state.hpp"

namespace tickarena::bench {
namespace {

using Figures = std::vector<std::pair<std::string_view, double>>;

template <typename Work>
double measure_milliseconds(Work work) {
  const auto start_time = std::chrono::steady_clock::now();
  work();
  return to_milliseconds(std::chrono::steady_clock::now() - start_time);
}

double get_heap_mib() {
  return static_cast<double>(get_allocated_heap_bytes()) / (1 << 20);
}

/// Each rover gets ten drive commands per second, and turns sharply for one second in four.
pb::HistoryPage make_history(const Bytes& scene, const ReplicaOptions& options) {
  constexpr uint8_t kCommandIntervalTicks = 6;
  pb::HistoryPage page;
  page.set_scene(scene);
  page.set_first_tick(1);
  page.set_tick_count(options.tick_count);
  Random random(1);
  for (uint32_t tick = 1; tick <= options.tick_count; ++tick) {
    pb::LoggedTick& logged_tick = *page.add_ticks();
    logged_tick.set_tick(tick);
    for (uint32_t rover = 1; rover <= options.rover_count; ++rover) {
      if (tick > 1 && (tick + rover) % kCommandIntervalTicks != 0) {
        continue;
      }
      const double turn = (tick / 60 + rover) % 4 == 0 ? 0.7 : 0.4 * (random.draw_fraction() - 0.5);
      const world::DriveCommand drive{world::kOwnRover, physics::to_fixed(3 - turn),
                                      physics::to_fixed(3 + turn), 2 * kCommandIntervalTicks};
      pb::LoggedCommand& command = *logged_tick.add_commands();
      command.set_participant_id(rover);
      command.set_data(tick == 1 ? world::encode_command(world::ClaimRoverCommand{})
                                 : world::encode_command(drive));
    }
  }
  return page;
}

/// Also records the hashes in `history`.
void measure_ticks(std::vector<FrameProducer>& replicas, pb::HistoryPage& history,
                   Figures& figures) {
  std::vector<world::TickCommand> commands;
  Bytes frame;
  double total_ms = 0;
  double awake_count_sum = 0;
  for (const pb::LoggedTick& tick : history.ticks()) {
    convert_commands(tick.commands(), commands);
    total_ms += measure_milliseconds([&] {
      for (FrameProducer& replica : replicas) {
        replica.run_tick(commands, frame);
      }
    });
    const world::World& world = replicas.front().get_world();
    history.add_state_hashes(world.get_hash());
    awake_count_sum += static_cast<double>(world.get_engine().get_moved_bodies().size());
  }
  const double tick_count = history.tick_count();
  figures.emplace_back("awake_body_count", awake_count_sum / tick_count);
  figures.emplace_back("tick_us",
                       1000 * total_ms / tick_count / static_cast<double>(replicas.size()));
}

Result<void> measure_checkpoint(const FrameProducer& replica, Figures& figures) {
  std::optional<FrameProducer> copy;
  Bytes checkpoint;
  pb::BaseState state;
  Result<FrameProducer> loaded = tl::unexpected(Error{});
  figures.emplace_back("copy_ms", measure_milliseconds([&] { copy.emplace(replica); }));
  figures.emplace_back("save_ms", measure_milliseconds([&] {
                         checkpoint = copy->save();
                         state.set_digest(hash_bytes(checkpoint));
                       }));
  figures.emplace_back("compress_ms",
                       measure_milliseconds([&] { state.set_data(compress_blob(checkpoint)); }));
  state.set_tick(replica.get_world().get_tick().value);
  figures.emplace_back("load_ms", measure_milliseconds([&] { loaded = load_base_state(state); }));
  figures.emplace_back("checkpoint_bytes", checkpoint.size());
  figures.emplace_back("compressed_bytes", state.data().size());
  TICKARENA_RETURN_IF_ERROR(loaded);
  if (const auto difference = loaded->find_difference(replica)) {
    return make_error(ErrorCode::kCorruptData, "the reloaded checkpoint differs: {}", *difference);
  }
  return {};
}

void measure_other_jobs(FrameProducer& replica, Figures& figures) {
  Bytes output;
  figures.emplace_back("snapshot_ms",
                       measure_milliseconds([&] { output = replica.get_view().save_snapshot(); }));
  const Bytes reset = world::encode_command(world::ResetCommand{});
  const world::TickCommand command{ParticipantId{1}, true, reset};
  figures.emplace_back("reset_ms",
                       measure_milliseconds([&] { replica.run_tick({&command, 1}, output); }));
}

}  // namespace

Result<void> run_replica_benchmark(const ReplicaOptions& options) {
  const Result<world::Scene> scene =
      scene::generate_scene({options.scene_kind, options.body_count, options.rover_count});
  TICKARENA_RETURN_IF_ERROR(scene);
  pb::HistoryPage history = make_history(world::encode_scene(*scene), options);
  history.mutable_state_hashes()->Reserve(static_cast<int>(options.tick_count));
  Figures figures = {{"scene_bytes", history.scene().size()}};

  const double initial_heap_mib = get_heap_mib();
  std::vector<FrameProducer> replicas;
  const double create_ms = measure_milliseconds([&] {
    while (replicas.size() < options.replica_count) {
      replicas.push_back(FrameProducer::create(history.scene()).value());
    }
  });
  figures.emplace_back("create_ms", create_ms / options.replica_count);
  measure_ticks(replicas, history, figures);
  figures.emplace_back("heap_mib", (get_heap_mib() - initial_heap_mib) / options.replica_count);

  Result<void> replay;
  const double replay_ms = measure_milliseconds([&] { replay = Replayer().replay_page(history); });
  TICKARENA_RETURN_IF_ERROR(replay);
  figures.emplace_back("replay_speedup",
                       to_milliseconds(kTickPeriod) * options.tick_count / replay_ms);
  TICKARENA_RETURN_IF_ERROR(measure_checkpoint(replicas.front(), figures));
  measure_other_jobs(replicas.front(), figures);

  std::vector<std::string> members;
  for (const auto& [name, value] : figures) {
    members.push_back(fmt::format("\"{}\": {:g}", name, std::round(1000 * value) / 1000));
  }
  fmt::print("{{{}}}\n", fmt::join(members, ", "));
  return {};
}

}  // namespace tickarena::bench
