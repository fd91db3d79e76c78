#include "bench/generator.hpp"

#include <google/protobuf/arena.h>
#include <sys/resource.h>
#include <unistd.h>

#include <future>
#include <thread>
#include <utility>

#include "base/text_file.hpp"
#include "bench/client_block.hpp"
#include "bench/cluster_access.hpp"
#include "bench/process_usage.hpp"
#include "simulation/replay/replayer.hpp"

namespace tickarena::bench {
namespace {

constexpr Duration kJoinTimeout = 3s;
constexpr Duration kLatenessSampleInterval = 20ms;
/// A process with this many clients polls its sockets instead of sleeping on them. Otherwise it and
/// the router would pay for a wake-up per frame, which a router does not do for a remote viewer.
constexpr uint32_t kPollingClientCountMin = 120;
/// These bound the delay that polling adds to a read or a command (docs/benchmark.md).
constexpr Duration kStudentPollInterval = 300us;
constexpr Duration kSpectatorPollInterval = 1ms;
/// Real spectators have their own machines, so they must not take CPU time from nodes or students.
constexpr int kSpectatorNiceValue = 10;
constexpr size_t kHandshakeThreadCount = 2;
constexpr size_t kReplayThreadCount = 8;

RuntimeOptions make_runtime_options(const Plan& plan, size_t shard_index) {
  RuntimeOptions options{
      .live_thread_count = kHandshakeThreadCount,
      .reserves_descriptor_table = true,
      .tls = {.trusted_certificate_file = plan.message.trusted_certificate_file()}};
  const auto& blocks = plan.message.shards(static_cast<int>(shard_index)).blocks();
  uint32_t client_count = 0;
  for (const pb::PlannedBlock& block : blocks) {
    client_count += block.client_count();
  }
  if (client_count >= kPollingClientCountMin) {
    options.input_poll_interval =
        blocks[0].has_students() ? kStudentPollInterval : kSpectatorPollInterval;
  }
  if (plan.message.is_cluster_local()) {
    options.source_ip_address =
        fmt::format("127.1.{}.{}", shard_index / 250, shard_index % 250 + 1);
  }
  return options;
}

void sample_timer_lateness(ShardContext& shard, Duration due) {
  if (due < shard.workload.duration) {
    shard.clock.schedule_task(due, [&shard, due] {
      shard.record.add_timer_lateness_us(to_microseconds(shard.clock.get_elapsed() - due));
      sample_timer_lateness(shard, due + kLatenessSampleInterval);
    });
  }
}

Result<void> run_clients(const Plan& plan, size_t shard_index, const GeneratorOptions& options,
                         Instant start, pb::ShardRecord& record) {
  const auto& planned_blocks = plan.message.shards(static_cast<int>(shard_index)).blocks();
  Result<std::unique_ptr<LinkEmulator>> links;
  if (std::ranges::any_of(planned_blocks, [&](const pb::PlannedBlock& block) {
        return plan.workload.get_group(block.arena_index()).link.has_value();
      })) {
    links = LinkEmulator::create(shard_index, options.record_directory);
    TICKARENA_RETURN_IF_ERROR(links);
  }
  if (!planned_blocks[0].has_students()) {
    setpriority(PRIO_PROCESS, 0, kSpectatorNiceValue);
  }
  const auto runtime = Runtime::create(make_runtime_options(plan, shard_index));
  TICKARENA_RETURN_IF_ERROR(runtime);
  Environment& environment = (*runtime)->get_environment();
  ClientHost host(environment);
  const auto& urls = plan.message.gateway_urls();
  GatewayApi api(environment, {urls.begin(), urls.end()}, kJoinTimeout);
  RunClock clock(environment, start);
  ShardContext shard{plan.workload, host, api, clock, record, options.router_urls, links->get()};

  size_t finished_count = 0;
  std::vector<std::unique_ptr<ClientBlock>> blocks;
  for (const pb::PlannedBlock& block : planned_blocks) {
    blocks.push_back(std::make_unique<ClientBlock>(shard, plan, block, [&] { ++finished_count; }));
  }
  sample_timer_lateness(shard, plan.workload.warmup);
  while (!(*runtime)->run_until([&] { return finished_count == blocks.size(); }, 1h)) {
  }
  (*runtime)->shut_down();
  return {};
}

std::vector<pb::ReplayRecord> schedule_replays(const Workload& workload) {
  Random random(mix_bits(workload.seed));
  std::vector<pb::ReplayRecord> replays;
  for (size_t group_index = 0; group_index < workload.groups.size(); ++group_index) {
    const ArenaGroup& group = workload.groups[group_index];
    const auto arenas =
        std::ranges::equal_range(workload.arenas, group_index, {}, &ArenaLoad::group_index);
    const auto count =
        static_cast<size_t>(group.replays_per_s * to_seconds(group.stop - group.start));
    for (size_t number = 1; number <= count; ++number) {
      pb::ReplayRecord& replay = replays.emplace_back();
      replay.set_due_us(to_record_time(group.start + to_duration(number / group.replays_per_s)));
      replay.set_arena_index(arenas.begin() - workload.arenas.begin() +
                             random.draw_below(arenas.size()));
    }
  }
  std::ranges::sort(replays, {}, &pb::ReplayRecord::due_us);
  return replays;
}

void replay_arena(ClusterAccess& access, const pb::PlannedArena& arena, pb::ReplayRecord& record) {
  Replayer replayer;
  const Result<void> result = access.read_history(arena, [&](const pb::HistoryPage& page) {
    if (record.mismatch().empty()) {
      if (const Result<void> replayed = replayer.replay_page(page); !replayed) {
        record.set_mismatch(replayed.error().message);
      }
    }
  });
  if (!result) {
    record.set_error(result.error().message);
  }
  if (const world::World* world = replayer.find_world()) {
    record.set_tick(world->get_tick().value);
    record.set_state_hash(world->get_hash());
  }
}

Result<void> run_replays(const Plan& plan, Instant start, pb::ShardRecord& record) {
  std::vector<pb::ReplayRecord> replays = schedule_replays(plan.workload);
  const auto run_replay = [&](ClusterAccess& access, size_t index) -> Result<void> {
    pb::ReplayRecord& replay = replays[index];
    std::this_thread::sleep_until(start + replay.due_us() * 1us);
    // A replay that cannot start before the drain timeout is reported as a miss.
    if (std::chrono::steady_clock::now() < start + plan.workload.duration + kDrainTimeout) {
      replay_arena(access, plan.message.arenas(static_cast<int>(replay.arena_index())), replay);
      replay.set_finished_us(to_record_time(std::chrono::steady_clock::now() - start));
    }
    return {};
  };
  TICKARENA_RETURN_IF_ERROR(
      run_cluster_tasks(plan.message, replays.size(), kReplayThreadCount, run_replay));
  record.mutable_replays()->Add(replays.begin(), replays.end());
  return {};
}

/// Returns this process's CPU use from the end of warm-up to the end of the load, and its memory.
ResourceUse measure_own_use(const Workload& workload, Instant start) {
  std::this_thread::sleep_until(start + workload.warmup);
  const ProcessSample first = sample_process(getpid()).value_or(ProcessSample{});
  std::this_thread::sleep_until(start + workload.duration);
  const ProcessSample last = sample_process(getpid()).value_or(first);
  return {(last.cpu_s - first.cpu_s) / to_seconds(workload.duration - workload.warmup),
          last.rss_mib};
}

}  // namespace

Result<void> run_shard(const GeneratorOptions& options, size_t shard_index) {
  const Result<Plan> plan = load_plan(options.plan_file);
  TICKARENA_RETURN_IF_ERROR(plan);
  if (std::cmp_greater_equal(shard_index, plan->message.shards_size())) {
    return make_error(ErrorCode::kInvalidArgument, "shard_index={} must be below {}", shard_index,
                      plan->message.shards_size());
  }
  const Instant start = convert_unix_time(options.start_unix_time_s);
  std::future<ResourceUse> own_use =
      std::async(std::launch::async, measure_own_use, std::cref(plan->workload), start);
  // Millions of small records, which are never freed.
  google::protobuf::ArenaOptions memory_options;
  memory_options.max_block_size = 1 << 20;
  google::protobuf::Arena memory(memory_options);
  auto& record = *google::protobuf::Arena::CreateMessage<pb::ShardRecord>(&memory);
  TICKARENA_RETURN_IF_ERROR(plan->message.shards(static_cast<int>(shard_index)).runs_replays()
                                ? run_replays(*plan, start, record)
                                : run_clients(*plan, shard_index, options, start, record));
  const ResourceUse use = own_use.get();
  record.set_cpu_cores(use.cpu_cores);
  record.set_rss_mib(use.rss_mib);
  record.set_plan_checksum(plan->checksum);
  return write_private_file(get_record_path(options.record_directory, shard_index),
                            record.SerializeAsString());
}

Result<GeneratorProcesses> GeneratorProcesses::start(const Plan& plan,
                                                     const GeneratorOptions& options,
                                                     uint32_t host_index,
                                                     const std::vector<int>& cpu_affinity) {
  GeneratorProcesses generators;
  std::vector<std::string> arguments = {get_executable_directory() / "tickarena-bench",
                                        "shard",
                                        options.plan_file,
                                        "--records",
                                        options.record_directory,
                                        "--start-at",
                                        fmt::format("{:.6f}", options.start_unix_time_s)};
  for (const std::string& url : options.router_urls) {
    arguments.push_back("--router-url=" + url);
  }
  arguments.emplace_back();
  for (int index = 0; index < plan.message.shards_size(); ++index) {
    if (plan.message.shards(index).host_index() != host_index) {
      continue;
    }
    arguments.back() = fmt::format("--index={}", index);
    const auto log_file = get_record_path(options.record_directory, index).replace_extension("log");
    auto child = ChildProcess::spawn(
        {.arguments = arguments, .output_file = log_file, .cpu_affinity = cpu_affinity});
    TICKARENA_RETURN_IF_ERROR(child);
    generators.processes_.push_back({std::move(*child), log_file});
  }
  return generators;
}

Result<bool> GeneratorProcesses::poll_completion() {
  bool is_complete = true;
  for (const Process& process : processes_) {
    const std::optional<std::string> exit_cause = process.child->poll_exit();
    if (exit_cause && *exit_cause != "exit code 0") {
      return make_error(ErrorCode::kUnavailable, "a generator ended with {}; see {}", *exit_cause,
                        process.log_file.string());
    }
    is_complete = is_complete && exit_cause;
  }
  return is_complete;
}

}  // namespace tickarena::bench
