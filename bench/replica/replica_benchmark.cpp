#include "replica_bench/replica_benchmark.hpp"

#include <fmt/format.h>

#include <cmath>
#include <ctime>
#include <vector>

#include "base/compression.hpp"
#include "base/hash.hpp"
#include "base/time.hpp"
#include "replica_bench/piloted_history.hpp"
#include "roles/simulator/base_state.hpp"
#include "runtime/heap/heap.hpp"
#include "simulation/replay/logged_ticks.hpp"
#include "simulation/replay/replayer.hpp"
#include "simulation/scene/generators.hpp"

namespace tickarena::bench {
namespace {

/// Replicas of one arena would teach the branch predictor each other's ticks.
constexpr uint32_t kDistinctArenaCountMax = 64;

using Figures = std::vector<std::pair<std::string_view, double>>;

Duration get_thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

/// CPU time, so that two builds can be compared while they share one core.
template <typename Work>
double measure_milliseconds(Work work) {
  const Duration start_time = get_thread_cpu_time();
  work();
  return to_milliseconds(get_thread_cpu_time() - start_time);
}

double get_heap_mib() {
  return static_cast<double>(get_allocated_heap_bytes()) / (1 << 20);
}

/// Replica i follows `histories[i % histories.size()]`.
void measure_ticks(std::vector<FrameProducer>& replicas,
                   const std::vector<pb::HistoryPage>& histories, Figures& figures) {
  std::vector<std::vector<world::TickCommand>> commands(histories.size());
  Bytes frame;
  double total_ms = 0;
  double awake_count_sum = 0;
  for (int tick_index = 0; tick_index < histories.front().ticks_size(); ++tick_index) {
    for (size_t index = 0; index < histories.size(); ++index) {
      convert_commands(histories[index].ticks(tick_index).commands(), commands[index]);
    }
    total_ms += measure_milliseconds([&] {
      visit_with_prefetch(
          replicas.size(),
          [&](size_t index, PrefetchStage stage) { replicas[index].prefetch(stage); },
          [&](size_t index) {
            replicas[index].run_tick(commands[index % commands.size()], frame);
          });
    });
    for (const FrameProducer& replica : replicas) {
      awake_count_sum +=
          static_cast<double>(replica.get_world().get_engine().get_moved_bodies().size());
    }
  }
  const double tick_count = histories.front().tick_count() * static_cast<double>(replicas.size());
  figures.emplace_back("awake_body_count", awake_count_sum / tick_count);
  figures.emplace_back("tick_us", 1000 * total_ms / tick_count);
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
  std::vector<pb::HistoryPage> histories;
  for (uint64_t seed = 1; seed <= std::min(options.replica_count, kDistinctArenaCountMax); ++seed) {
    const Result<world::Scene> scene =
        scene::generate_scene({options.scene_kind, options.body_count, options.rover_count, seed});
    TICKARENA_RETURN_IF_ERROR(scene);
    histories.push_back(generate_piloted_history(world::encode_scene(*scene), options.rover_count,
                                                 options.tick_count, seed));
  }
  const pb::HistoryPage& history = histories.front();
  Figures figures = {{"scene_bytes", history.scene().size()}};

  const double initial_heap_mib = get_heap_mib();
  std::vector<FrameProducer> replicas;
  const double create_ms = measure_milliseconds([&] {
    while (replicas.size() < options.replica_count) {
      replicas.push_back(
          FrameProducer::create(histories[replicas.size() % histories.size()].scene()).value());
    }
  });
  figures.emplace_back("create_ms", create_ms / options.replica_count);
  measure_ticks(replicas, histories, figures);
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
