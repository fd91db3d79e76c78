// Prints the students' latency under stalls, in virtual time. See journal/commit-under-stalls.md.

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <algorithm>

#include "stall_experiment.hpp"

namespace tickarena::dst {
namespace {

struct Arguments {
  StallOptions options;
  uint64_t seed_count = 10;
  std::string target = "leader";
  StallKind kind = StallKind::kProcess;
  std::vector<int> durations_ms = {0, 30, 70, 100, 150, 250, 400};
  int warmup_s = 60;
  int duration_s = 60;
  bool prints_branches = false;
};

void start_fault(StallExperiment& experiment, const Arguments& arguments, Duration duration) {
  SimulatedNode& leader = experiment.get_leader();
  std::vector<SimulatedNode*> nodes = {&leader};
  if (arguments.target == "kill") {
    leader.machine->kill_process();
    return;
  }
  if (arguments.target == "transfer") {
    leader.node->get_cluster().announce_stop();
    return;
  }
  if (arguments.target == "simulators") {
    nodes = experiment.get_harness().cluster.select_nodes(NodeRole::kSimulator);
  } else if (arguments.target != "leader") {
    nodes = experiment.get_followers();
    nodes.resize(arguments.target == "minority" ? nodes.size() / 2 : nodes.size());
  }
  for (const SimulatedNode* node : nodes) {
    experiment.stall_node(*node, arguments.kind, duration);
  }
}

/// Prints means over the seeds. The second window holds the return of the leadership.
void measure_single_stalls(const Arguments& arguments) {
  fmt::print("stall_ms mean_ms slowest_ms slowest_later_ms leader_changes\n");
  for (const int duration_ms : arguments.durations_ms) {
    double mean_ms = 0;
    double slowest_ms = 0;
    double slowest_later_ms = 0;
    double change_count = 0;
    StallOptions options = arguments.options;
    for (uint64_t index = 0; index < arguments.seed_count; ++index, ++options.seed) {
      StallExperiment experiment(options);
      experiment.get_harness().simulation.schedule(
          100ms, [&] { start_fault(experiment, arguments, duration_ms * 1ms); });
      const std::vector<Duration> latencies = experiment.measure_latencies(500ms);
      for (const Duration latency : latencies) {
        mean_ms += to_milliseconds(latency) / static_cast<double>(latencies.size());
      }
      slowest_ms += to_milliseconds(latencies.back());
      slowest_later_ms += to_milliseconds(experiment.measure_latencies(3s).back());
      change_count += static_cast<double>(experiment.get_leader_change_count());
    }
    const auto count = static_cast<double>(arguments.seed_count);
    fmt::print("{:8} {:7.1f} {:10.1f} {:16.1f} {:14.1f}\n", duration_ms, mean_ms / count,
               slowest_ms / count, slowest_later_ms / count, change_count / count);
  }
}

/// Of ten sequencers, one stalls 10 times per second, two 4 times, and the others once in 2 s.
void measure_random_stalls(const Arguments& arguments) {
  StallOptions options = arguments.options;
  options.sequencer_count = options.arena_count = 10;
  options.students_per_arena = 1;
  std::vector<Duration> latencies;
  std::map<std::string, uint64_t> counts;
  for (uint64_t index = 0; index < arguments.seed_count; ++index, ++options.seed) {
    StallExperiment experiment(options);
    Harness& harness = experiment.get_harness();
    Random random(options.seed);
    const std::vector<SimulatedNode*> nodes =
        draw_permutation(random, harness.cluster.select_nodes(NodeRole::kSequencer));
    for (size_t rank = 0; rank < nodes.size(); ++rank) {
      experiment.start_random_stalls(*nodes[rank], rank == 0 ? 100ms : (rank < 3 ? 250ms : 2s));
    }
    harness.run_for(arguments.warmup_s * 1s);
    experiment.branch_counts.clear();
    counts["leader_changes"] -= experiment.get_leader_change_count();
    const uint64_t write_count = harness.simulation.get_network().get_write_count();
    std::ranges::copy(experiment.measure_latencies(arguments.duration_s * 1s),
                      std::back_inserter(latencies));
    counts["leader_changes"] += experiment.get_leader_change_count();
    counts["writes"] += harness.simulation.get_network().get_write_count() - write_count;
    for (const auto& [name, count] : experiment.branch_counts) {
      if (arguments.prints_branches || name == "client.epoch_ended" ||
          name == "log.leadership_transferred") {
        counts[name] += count;
      }
    }
  }
  std::ranges::sort(latencies);
  for (const size_t permille : {500, 900, 990, 999}) {
    fmt::print("p{}_ms={:.1f} ", static_cast<double>(permille) / 10,
               to_milliseconds(latencies[latencies.size() * permille / 1000]));
  }
  for (const Duration limit : {50ms, 100ms, 200ms}) {
    const auto late_count = latencies.end() - std::ranges::upper_bound(latencies, limit);
    fmt::print("over_{}_ms={:.2f}% ", limit / 1ms,
               100 * static_cast<double>(late_count) / static_cast<double>(latencies.size()));
  }
  fmt::print("{}\n", counts);
}

}  // namespace
}  // namespace tickarena::dst

int main(int argument_count, char** argument_values) {
  using tickarena::dst::StallKind;
  tickarena::dst::Arguments arguments;
  int client_round_trip_ms = 0;
  std::string log_level = "off";
  CLI::App app("Measures the students' latency while simulated nodes stall.");
  app.add_option("target", arguments.target)
      ->check(CLI::IsMember(
          {"leader", "minority", "followers", "simulators", "kill", "transfer", "random"}));
  app.add_option("--kind", arguments.kind)
      ->transform(
          CLI::CheckedTransformer(std::map<std::string, StallKind>{{"process", StallKind::kProcess},
                                                                   {"network", StallKind::kNetwork},
                                                                   {"disk", StallKind::kDisk}}));
  app.add_option("--stall-ms", arguments.durations_ms);
  app.add_option("--warmup-s", arguments.warmup_s, "Of each run with random stalls");
  app.add_option("--duration-s", arguments.duration_s, "Of each run with random stalls");
  app.add_option("--seed", arguments.options.seed);
  app.add_option("--count", arguments.seed_count)->check(CLI::PositiveNumber);
  app.add_option("--members", arguments.options.replication_factor)->check(CLI::IsMember({3, 5}));
  app.add_option("--client-round-trip-ms", client_round_trip_ms);
  app.add_flag("--print-branches", arguments.prints_branches);
  app.add_option("--log-level", log_level)->check(CLI::IsMember({"off", "info", "debug"}));
  CLI11_PARSE(app, argument_count, argument_values);

  spdlog::set_level(spdlog::level::from_str(log_level));
  arguments.options.sequencer_count = arguments.options.replication_factor;
  arguments.options.client_round_trip_time = std::chrono::milliseconds(client_round_trip_ms);
  if (arguments.target == "random") {
    tickarena::dst::measure_random_stalls(arguments);
  } else {
    tickarena::dst::measure_single_stalls(arguments);
  }
  return 0;
}
