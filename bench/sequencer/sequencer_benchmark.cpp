#include "sequencer_bench/sequencer_benchmark.hpp"

#include <pthread.h>
#include <spdlog/spdlog.h>

#include <cstdlib>
#include <ctime>
#include <filesystem>
#include <list>
#include <optional>
#include <thread>

#include "controller/controller.hpp"
#include "runtime/process_usage.hpp"
#include "runtime/runtime.hpp"
#include "sequencer/sequencer.hpp"
#include "sequencer_bench/mock_gateway.hpp"
#include "sequencer_bench/mock_simulator.hpp"

namespace tickarena::bench {
namespace {

constexpr uint32_t kSequencerCount = 3;
constexpr uint32_t kSimulatorCount = 3;
/// The last node is the gateway, which runs on the main thread.
constexpr uint32_t kNodeCount = kSequencerCount + kSimulatorCount + 1;
constexpr Duration kStepTimeout = 30s;

/// One node on its own runtime. Only the members of its role are set.
struct BenchmarkNode {
  std::unique_ptr<Runtime> runtime;
  std::optional<PeerNetwork> network;
  std::optional<ClusterClient> cluster;
  std::unique_ptr<LogHost> log_host;
  std::optional<BlobStore> blob_store;
  std::optional<Controller> controller;
  std::optional<Sequencer> sequencer;
  std::optional<MockSimulator> simulator;
  std::optional<MockGateway> gateway;
  std::thread thread;

  ~BenchmarkNode() {
    if (thread.joinable()) {
      runtime->stop();
      thread.join();
    }
  }
};

struct Counters {
  Duration sequencer_cpu_time{};
  uint64_t tick_count = 0;
};

Result<void> start_node(BenchmarkNode& node, uint32_t index, const std::vector<uint16_t>& ports,
                        const std::string& directory, const SequencerBenchmarkOptions& options) {
  auto runtime = Runtime::create({.data_directory = fmt::format("{}/{}", directory, index)});
  TICKARENA_RETURN_IF_ERROR(runtime);
  node.runtime = std::move(*runtime);
  Environment& environment = node.runtime->get_environment();

  std::vector<ControllerAddress> controllers;
  controllers.reserve(kSequencerCount);
  for (uint32_t other = 0; other < kSequencerCount; ++other) {
    controllers.push_back({{other + 1}, fmt::format("127.0.0.1:{}", ports[other])});
  }
  pb::NodeDescription description;
  description.set_node_id(index + 1);
  description.set_zone(std::to_string(index));
  description.set_peer_address(fmt::format("127.0.0.1:{}", ports[index]));
  description.set_role(index < kSequencerCount  ? pb::NODE_ROLE_SEQUENCER
                       : index < kNodeCount - 1 ? pb::NODE_ROLE_SIMULATOR
                                                : pb::NODE_ROLE_GATEWAY);
  PeerNetwork& network = node.network.emplace(environment, NodeId{index + 1}, directory);
  ClusterClient& cluster = node.cluster.emplace(environment, network, description, controllers);
  TICKARENA_RETURN_IF_ERROR(network.listen(description.peer_address()));

  if (description.role() == pb::NODE_ROLE_GATEWAY) {
    node.gateway.emplace(environment, network, cluster, options);
    return {};
  }
  if (description.role() == pb::NODE_ROLE_SIMULATOR) {
    node.simulator.emplace(environment, network);
  } else {
    auto log_host = LogHost::open(environment, network);
    TICKARENA_RETURN_IF_ERROR(log_host);
    node.log_host = std::move(*log_host);
    BlobStore& blob_store = node.blob_store.emplace(environment, network);
    node.controller.emplace(environment, network, cluster, *node.log_host);
    node.sequencer.emplace(environment, network, cluster, *node.log_host, blob_store);
  }
  node.thread = std::thread([&node] { node.runtime->run(); });
  return {};
}

Duration get_thread_cpu_time(pthread_t thread) {
  clockid_t clock_id{};
  timespec time{};
  pthread_getcpuclockid(thread, &clock_id);
  clock_gettime(clock_id, &time);
  return time.tv_sec * 1s + Duration(time.tv_nsec);
}

/// The mocks use one thread each, so all other CPU time of the process is the sequencers'.
Counters read_counters(std::list<BenchmarkNode>& nodes) {
  Counters counters{measure_process_usage().cpu_time - get_thread_cpu_time(pthread_self())};
  for (BenchmarkNode& node : nodes) {
    if (node.simulator) {
      counters.sequencer_cpu_time -= get_thread_cpu_time(node.thread.native_handle());
      counters.tick_count += node.simulator->get_tick_count();
    }
  }
  counters.tick_count /= kSimulatorCount;
  return counters;
}

Result<void> drive_load(std::list<BenchmarkNode>& nodes, const SequencerBenchmarkOptions& options) {
  Runtime& runtime = *nodes.back().runtime;
  MockGateway& gateway = *nodes.back().gateway;
  const auto run_for = [&](Duration duration) {
    runtime.run_until([] { return false; }, duration);
  };
  const auto wait_until = [&](bool (MockGateway::*condition)() const,
                              std::string_view goal) -> Result<void> {
    if (!runtime.run_until([&] { return (gateway.*condition)(); }, kStepTimeout)) {
      return make_error(ErrorCode::kTimeout, "timeout while waiting for {}; first error: '{}'",
                        goal, gateway.get_failure());
    }
    return {};
  };
  TICKARENA_RETURN_IF_ERROR(wait_until(&MockGateway::has_stable_leaders, "leaders"));
  gateway.create_arenas();
  TICKARENA_RETURN_IF_ERROR(wait_until(&MockGateway::has_opened_all_sessions, "sessions"));
  // Lets the scenes reach the disk.
  run_for(3s);

  const Counters first = read_counters(nodes);
  gateway.start_commands();
  run_for(options.duration_s * 1s);
  gateway.stop_commands();
  const Counters last = read_counters(nodes);
  TICKARENA_RETURN_IF_ERROR(wait_until(&MockGateway::has_acknowledged_all, "acknowledgements"));

  const auto get_latency_ms = [&](double fraction) {
    return to_milliseconds(gateway.get_commit_latencies_us().get_quantile(fraction).value_or(0) *
                           1us);
  };
  fmt::print(
      R"({{"ticks_per_s": {}, "commands_per_s": {}, "sequencer_cores": {:.2f}, )"
      R"("tick_commit_ms": {{"p50": {:.2f}, "p99": {:.2f}, "p999": {:.2f}, "max": {:.2f}}}}})"
      "\n",
      (last.tick_count - first.tick_count) / options.duration_s,
      gateway.get_acknowledged_count() / options.duration_s,
      (last.sequencer_cpu_time - first.sequencer_cpu_time) / (options.duration_s * 1.0s),
      get_latency_ms(0.5), get_latency_ms(0.99), get_latency_ms(0.999), get_latency_ms(1));
  return {};
}

Result<void> run_cluster(const std::string& directory, const SequencerBenchmarkOptions& options) {
  const Result<std::vector<uint16_t>> ports = find_free_ports(kNodeCount);
  TICKARENA_RETURN_IF_ERROR(ports);
  std::list<BenchmarkNode> nodes;
  for (uint32_t index = 0; index < kNodeCount; ++index) {
    TICKARENA_RETURN_IF_ERROR(start_node(nodes.emplace_back(), index, *ports, directory, options));
  }
  Result<void> result = drive_load(nodes, options);
  // The nodes report each other's shutdown as a failure.
  spdlog::set_level(spdlog::level::err);
  return result;
}

}  // namespace

Result<void> run_sequencer_benchmark(const SequencerBenchmarkOptions& options) {
  std::string directory = options.work_directory + "/tickarena-sequencer-XXXXXX";
  if (mkdtemp(directory.data()) == nullptr) {
    return make_error(ErrorCode::kIoError, "cannot create a directory in work_directory={}",
                      options.work_directory);
  }
  spdlog::set_level(spdlog::level::warn);
  Result<void> result = run_cluster(directory, options);
  std::error_code ignored_error;
  std::filesystem::remove_all(directory, ignored_error);
  return result;
}

}  // namespace tickarena::bench
