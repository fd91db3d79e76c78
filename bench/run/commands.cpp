#include "bench/commands.hpp"

#include <spdlog/spdlog.h>

#include <cstdlib>
#include <fstream>
#include <thread>

#include "base/text_file.hpp"
#include "bench/cluster_access.hpp"
#include "bench/cluster_sizing.hpp"
#include "bench/fault_injector.hpp"
#include "bench/fence_check.hpp"
#include "bench/host_record.hpp"
#include "bench/link_emulator.hpp"
#include "bench/network_namespace.hpp"
#include "bench/resource_trend.hpp"
#include "bench/stage_monitor.hpp"
#include "bench/stall_injector.hpp"

namespace tickarena::bench {
namespace {

namespace fs = std::filesystem;

constexpr size_t kWorkloadBytesMax = size_t{1} << 20;
constexpr size_t kSetupThreadCount = 16;
/// Time for the generators to start and build their clients.
constexpr double kStartDelayS = 1;
constexpr Duration kSupervisionInterval = 100ms;
constexpr Duration kHostEndSkew = 1s;
constexpr Duration kLoadPollTimeout = 500ms;

struct WorkloadFile {
  std::string text;
  Workload workload;
};

Result<WorkloadFile> load_workload(const fs::path& path, bool is_cluster_local) {
  Result<std::string> text = read_text_file(path, kWorkloadBytesMax);
  TICKARENA_RETURN_IF_ERROR(text);
  Result<Workload> workload = parse_workload(*text);
  TICKARENA_RETURN_IF_ERROR(workload);
  if (!is_cluster_local && (workload->has_links() || workload->noisy_hosts)) {
    return make_error(ErrorCode::kInvalidArgument, "link and noisy_hosts need a local cluster");
  }
  if (!is_cluster_local && !workload->faults.empty()) {
    spdlog::warn("faults are not injected into an existing cluster; cause them on schedule");
  }
  return WorkloadFile{std::move(*text), std::move(*workload)};
}

Result<void> create_plan(const WorkloadFile& file, const ExistingCluster& cluster,
                         const GeneratorCapacity& capacity, bool is_cluster_local,
                         const fs::path& plan_file) {
  pb::BenchmarkPlan plan;
  plan.set_workload(file.text);
  plan.mutable_gateway_urls()->Add(cluster.gateway_urls.begin(), cluster.gateway_urls.end());
  plan.set_trusted_certificate_file(cluster.trusted_certificate_file);
  plan.set_host_count(capacity.host_count);
  plan.set_is_cluster_local(is_cluster_local);

  spdlog::info("creating {} arenas", file.workload.arenas.size());
  std::vector<pb::PlannedArena> arenas(file.workload.arenas.size());
  const auto create_arena = [&](ClusterAccess& access, size_t index) {
    return access.create_arena(cluster.admin_token, file.workload, index)
        .map([&](pb::PlannedArena arena) { arenas[index] = std::move(arena); });
  };
  TICKARENA_RETURN_IF_ERROR(
      run_cluster_tasks(plan, arenas.size(), kSetupThreadCount, create_arena));
  plan.mutable_arenas()->Add(arenas.begin(), arenas.end());

  std::vector<ArenaId> arena_ids(arenas.size());
  std::ranges::transform(arenas, arena_ids.begin(),
                         [](const pb::PlannedArena& arena) { return ArenaId{arena.arena_id()}; });
  const std::vector<pb::PlannedShard> shards = assign_shards(file.workload, arena_ids, capacity);
  plan.mutable_shards()->Add(shards.begin(), shards.end());
  return save_plan(std::move(plan), plan_file);
}

/// Runs the event loop until every generator has finished.
Result<void> await_generators(Runtime& runtime, GeneratorProcesses& generators) {
  while (true) {
    const Result<bool> is_complete = generators.poll_completion();
    TICKARENA_RETURN_IF_ERROR(is_complete);
    if (*is_complete) {
      return {};
    }
    runtime.run_until([] { return false; }, kSupervisionInterval);
  }
}

/// One invocation of `run`.
class BenchmarkRun {
 public:
  BenchmarkRun(const RunOptions& options, WorkloadFile file, fs::path directory)
      : options_(options), file_(std::move(file)), directory_(std::move(directory)) {}

  Result<bool> run() {
    const MachineResources machine{get_available_cpus(), get_open_file_limit()};
    ExistingCluster endpoint = options_.existing_cluster;
    if (endpoint.gateway_urls.empty()) {
      TICKARENA_RETURN_IF_ERROR(start_cluster(machine));
      endpoint = {cluster_->get_gateway_urls(), cluster_->issue_admin_token(),
                  options_.uses_tls ? cluster_->get_certificate_file().string() : ""};
    }
    const GeneratorCapacity capacity{.core_count = static_cast<uint32_t>(machine.cpus.size()),
                                     .open_file_limit = machine.open_file_limit};
    const fs::path plan_file = directory_ / "plan";
    TICKARENA_RETURN_IF_ERROR(
        create_plan(file_, endpoint, capacity, cluster_ != nullptr, plan_file));
    const Result<Plan> plan = load_plan(plan_file);
    TICKARENA_RETURN_IF_ERROR(plan);
    TICKARENA_RETURN_IF_ERROR(
        drive_cluster(*plan, endpoint, {plan_file, directory_, get_unix_time_s() + kStartDelayS}));
    spdlog::info("checking the records against the logs");
    const auto shards = load_records(*plan, 0, directory_);
    TICKARENA_RETURN_IF_ERROR(shards);
    RunSummary summary =
        summarize_shards(plan->workload, *shards,
                         cluster_ ? observations_.faults : get_planned_faults(plan->workload));
    summarize_arenas(
        *plan, *shards, [](size_t) { return true; }, options_.report.history_directory, summary);
    return write_report(plan->workload, summary, std::move(observations_),
                        options_.report.report_file);
  }

 private:
  Result<void> start_cluster(const MachineResources& machine) {
    const Workload& workload = file_.workload;
    Result<ClusterLayout> layout =
        choose_cluster_layout(workload, machine, options_.router_core_count);
    TICKARENA_RETURN_IF_ERROR(layout);
    generator_cpus_ = layout->generator_cpus;
    if (workload.has_links() ||
        std::ranges::count(workload.faults, FaultAction::kPartition, &Fault::action) != 0) {
      TICKARENA_RETURN_IF_ERROR(enter_network_namespace());
      // A missing tool or kernel module is reported before the run instead of during it.
      TICKARENA_RETURN_IF_ERROR(set_isolated_addresses({}, directory_));
    }
    if (workload.has_links()) {
      TICKARENA_RETURN_IF_ERROR(LinkEmulator::prepare_namespace(directory_));
    }
    layout->cluster.data_directory = directory_;
    layout->cluster.uses_tls = options_.uses_tls;
    layout->cluster.uses_peer_tls = options_.uses_peer_tls;
    spdlog::info("starting a cluster in {}", directory_.string());
    auto cluster = LocalCluster::start(layout->cluster);
    TICKARENA_RETURN_IF_ERROR(cluster);
    cluster_ = std::move(*cluster);
    return cluster_->wait_until_ready();
  }

  Result<void> drive_cluster(const Plan& plan, const ExistingCluster& endpoint,
                             const GeneratorOptions& generator_options) {
    spdlog::info("running {} for {} s", plan.workload.name, to_seconds(plan.workload.duration));
    auto generators = GeneratorProcesses::start(plan, generator_options, 0, generator_cpus_);
    TICKARENA_RETURN_IF_ERROR(generators);
    const auto runtime =
        Runtime::create({.tls = {.trusted_certificate_file = endpoint.trusted_certificate_file}});
    TICKARENA_RETURN_IF_ERROR(runtime);
    if (!cluster_) {
      return await_generators(**runtime, *generators);
    }
    Environment& environment = (*runtime)->get_environment();
    GatewayApi api(environment, endpoint.gateway_urls, kLoadPollTimeout);
    RunClock clock(environment, convert_unix_time(generator_options.start_unix_time_s));
    const ResourceMonitor monitor(plan.workload, *cluster_, clock);
    StageMonitor stages(environment, plan.workload, *cluster_, clock);
    const ResourceTrend trend(plan.workload, *cluster_, clock);
    const FaultInjector injector(plan, *cluster_, directory_, monitor, api, clock);
    const StallInjector stalls(plan.workload, *cluster_, clock);
    TICKARENA_RETURN_IF_ERROR(await_generators(**runtime, *generators));
    // The generators can finish before the timers at the end of the load have run.
    bool has_load_ended = false;
    clock.schedule_task(std::max(plan.workload.duration, clock.get_elapsed()) + 1us,
                        [&] { has_load_ended = true; });
    (*runtime)->run_until([&] { return has_load_ended && !stages.is_scraping(); },
                          2 * plan.workload.duration);
    monitor.add_observations(observations_);
    observations_.stages = stages.get_histograms();
    observations_.resource_peaks = trend.get_peaks();
    injector.add_observations(observations_);
    if (const Result<void> result = check_fences(plan, observations_.faults); !result) {
      observations_.failures.push_back(result.error().message);
    }
    for (const NodeExit& exit : cluster_->collect_exits()) {
      const LocalNode& node = cluster_->get_node(exit.node_id);
      observations_.failures.push_back(
          fmt::format("{} ended with {}; see {}", node.name, exit.cause, node.log_file.string()));
    }
    return {};
  }

  const RunOptions& options_;
  WorkloadFile file_;
  fs::path directory_;
  std::unique_ptr<LocalCluster> cluster_;
  std::vector<int> generator_cpus_;
  ClusterObservations observations_;
};

}  // namespace

Result<bool> run_workload(const RunOptions& options) {
  Result<WorkloadFile> file =
      load_workload(options.workload_file, options.existing_cluster.gateway_urls.empty());
  TICKARENA_RETURN_IF_ERROR(file);
  // Also removes the report of an earlier run, which must not pass for that of this one.
  if (!std::ofstream(options.report.report_file)) {
    return make_system_error("write report", options.report.report_file);
  }
  std::string directory = fs::absolute(options.work_directory / "tickarena-bench-XXXXXX");
  if (mkdtemp(directory.data()) == nullptr) {
    return make_system_error("create a directory in", options.work_directory);
  }
  Result<bool> has_passed = BenchmarkRun(options, std::move(*file), directory).run();
  std::error_code error;
  if ((has_passed.value_or(false) && !options.keeps_files) || fs::is_empty(directory, error)) {
    fs::remove_all(directory, error);
  } else {
    spdlog::info("the logs and data of this run are in {}", directory);
  }
  return has_passed;
}

Result<void> prepare_plan(const fs::path& workload_file, const ExistingCluster& cluster,
                          const GeneratorCapacity& capacity, const fs::path& plan_file) {
  if (capacity.audience_host_count >= capacity.host_count) {
    return make_error(ErrorCode::kInvalidArgument, "--audience-hosts={} must be below --hosts={}",
                      capacity.audience_host_count, capacity.host_count);
  }
  const Result<WorkloadFile> file = load_workload(workload_file, /*is_cluster_local=*/false);
  TICKARENA_RETURN_IF_ERROR(file);
  return create_plan(*file, cluster, capacity, /*is_cluster_local=*/false, plan_file);
}

Result<void> generate_load(const GeneratorOptions& options, uint32_t host_index,
                           const fs::path& history_directory) {
  const Result<Plan> plan = load_plan(options.plan_file);
  TICKARENA_RETURN_IF_ERROR(plan);
  if (host_index >= plan->message.host_count()) {
    return make_error(ErrorCode::kInvalidArgument, "--host-index={} must be below {}", host_index,
                      plan->message.host_count());
  }
  if (options.start_unix_time_s < get_unix_time_s()) {
    return make_error(ErrorCode::kInvalidArgument, "--start-at={:.0f} is in the past",
                      options.start_unix_time_s);
  }
  TICKARENA_RETURN_IF_ERROR(make_directory(options.record_directory));
  auto generators = GeneratorProcesses::start(*plan, options, host_index, {});
  TICKARENA_RETURN_IF_ERROR(generators);
  const auto runtime = Runtime::create({});
  TICKARENA_RETURN_IF_ERROR(runtime);
  TICKARENA_RETURN_IF_ERROR(await_generators(**runtime, *generators));
  // The checks load the cluster, so they wait for clients of other hosts that are still draining.
  std::this_thread::sleep_for(kHostEndSkew);
  return write_host_record(*plan, host_index, options.record_directory, history_directory);
}

Result<bool> report_hosts(const GeneratorOptions& options, const ReportOptions& report_options) {
  const Result<Plan> plan = load_plan(options.plan_file);
  TICKARENA_RETURN_IF_ERROR(plan);
  const Result<RunSummary> summary =
      merge_host_records(*plan, options.record_directory, report_options.history_directory);
  TICKARENA_RETURN_IF_ERROR(summary);
  return write_report(plan->workload, *summary, {}, report_options.report_file);
}

}  // namespace tickarena::bench
