#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <CLI/CLI.hpp>

#include <functional>

#include "bench/commands.hpp"
#include "physics_bench/physics_benchmark.hpp"
#include "replica_bench/replica_benchmark.hpp"
#include "runtime/heap/heap.hpp"

namespace tickarena::bench {
namespace {

constexpr int kExitCodeViolation = 1;
constexpr int kExitCodeError = 2;

/// Declares the commands and holds the values of their options.
class CommandLine {
 public:
  CommandLine() {
    app_.require_subcommand(1);
    app_.footer(
        "Exits with 1 if a run broke a promise, and with 2 on any other error. "
        "See docs/benchmark.md.");
    add_run_command();
    add_prepare_command();
    add_generator_commands();
    add_report_command();
    add_physics_command();
    add_replica_command();
  }

  int run(int argument_count, char** arguments) {
    try {
      app_.parse(argument_count, arguments);
    } catch (const CLI::ParseError& error) {
      return app_.exit(error) == 0 ? 0 : kExitCodeError;
    }
    const Result<bool> has_passed = action_();
    if (!has_passed) {
      fmt::print(stderr, "tickarena-bench: {}\n", has_passed.error().message);
      return kExitCodeError;
    }
    return *has_passed ? 0 : kExitCodeViolation;
  }

 private:
  using Action = std::function<Result<bool>()>;

  static Result<bool> to_verdict(const Result<void>& result) {
    return result.map([] { return true; });
  }

  CLI::App& add_command(const char* name, const char* summary, Action action) {
    return *app_.add_subcommand(name, summary)->callback([this, action = std::move(action)] {
      action_ = action;
    });
  }

  /// Returns the option `--url`.
  CLI::Option* add_cluster_options(CLI::App& command) {
    ExistingCluster& cluster = run_.existing_cluster;
    command.add_option("workload", run_.workload_file, "Workload file (JSON)")->required();
    CLI::Option* token = command.add_option("--token", cluster.admin_token, "Its admin token")
                             ->envname("TICKARENA_TOKEN");
    command.add_option("--ca-file", cluster.trusted_certificate_file, "PEM certificates to trust");
    return command
        .add_option("--url", cluster.gateway_urls, "Gateways of an existing cluster; repeatable")
        ->allow_extra_args(false)
        ->needs(token);
  }

  void add_report_options(CLI::App& command) {
    command.add_option("--report", run_.report.report_file, "Output file (JSON)")->required();
    add_history_option(command);
  }

  void add_history_option(CLI::App& command) {
    command.add_option("--history", run_.report.history_directory,
                       "Directory for each arena's log and what its clients sent and received");
  }

  void add_plan_options(CLI::App& command) {
    command.add_option("plan", generator_.plan_file, "File from `prepare`")->required();
    command.add_option("--records", generator_.record_directory, "Directory of the records")
        ->required();
  }

  void add_run_command() {
    CLI::App& command =
        add_command("run", "Run a workload on a new local cluster and check the promises",
                    [this] { return run_workload(run_); });
    add_report_options(command);
    CLI::Option* url = add_cluster_options(command);
    command.add_flag("--tls", run_.uses_tls, "Serve clients over TLS")->excludes(url);
    command.add_flag("--peer-tls", run_.uses_peer_tls, "Link the nodes with mutual TLS")
        ->excludes(url);
    command.add_option("--router-cores", run_.router_core_count, "Confine all routers to N cores")
        ->check(CLI::PositiveNumber)
        ->excludes(url);
    command.add_option("--work-directory", run_.work_directory, "Where the nodes keep their data")
        ->capture_default_str();
    command.add_flag("--keep-files", run_.keeps_files,
                     "Keep logs and data after a run that passes");
  }

  void add_prepare_command() {
    CLI::App& command = add_command(
        "prepare", "Create a workload's arenas on an existing cluster, for several hosts", [this] {
          const GeneratorCapacity capacity{host_count_, audience_host_count_, cores_per_host_,
                                           get_open_file_limit()};
          return to_verdict(prepare_plan(run_.workload_file, run_.existing_cluster, capacity,
                                         generator_.plan_file));
        });
    add_cluster_options(command)->required();
    command.add_option("--plan", generator_.plan_file, "Output file; it holds tokens")->required();
    command.add_option("--hosts", host_count_, "Hosts that will run `generate`")
        ->check(CLI::Range(1, 1000))
        ->required();
    command.add_option(
        "--audience-hosts", audience_host_count_,
        "How many of them, from the last, run only the spectators of large audiences");
    command.add_option("--cores-per-host", cores_per_host_, "Their cores")
        ->check(CLI::Range(1, 1024))
        ->capture_default_str();
  }

  void add_generator_commands() {
    CLI::App& generate = add_command("generate", "Run one host's share of a plan", [this] {
      return to_verdict(generate_load(generator_, index_, run_.report.history_directory));
    });
    generate.add_option("--host-index", index_, "From 0")->required();
    add_history_option(generate);
    CLI::App& shard = add_command("shard", "Run one generator process", [this] {
      configure_heap();
      return to_verdict(run_shard(generator_, index_));
    });
    shard.group("")->add_option("--index", index_)->required();
    for (CLI::App* command : {&generate, &shard}) {
      add_plan_options(*command);
      command
          ->add_option("--start-at", generator_.start_unix_time_s,
                       "Start of the run in seconds since 1970; the same on every host")
          ->check(CLI::Range(0.0, 4e9))
          ->required();
      command
          ->add_option("--router-url", generator_.router_urls,
                       "Use only these view WebSockets; repeatable")
          ->allow_extra_args(false);
    }
  }

  void add_report_command() {
    CLI::App& command =
        add_command("report", "Merge the records of all hosts and check the promises",
                    [this] { return report_hosts(generator_, run_.report); });
    add_plan_options(command);
    add_report_options(command);
  }

  void add_physics_command() {
    CLI::App& command = add_command("physics", "Time the stepper on one scene", [this] {
      configure_heap();
      return to_verdict(run_physics_benchmark(physics_));
    });
    command
        .add_option(
            "--scene", physics_.scene_name,
            "field, scrum, pile, classroom, workshop, asleep, two_rovers, chains or many_chains")
        ->required();
    command.add_option("--report", physics_.report_file, "Output file (JSON)")->required();
    command.add_option("--instruction-set", physics_.instruction_set,
                       "Such as AVX3, AVX2 or SSE4; the default is the best of this CPU");
  }

  void add_replica_command() {
    CLI::App& command =
        add_command("replica", "Time a replica's ticks, checkpoints and replay", [this] {
          configure_heap();
          return to_verdict(run_replica_benchmark(replica_));
        });
    command.option_defaults()->always_capture_default();
    command.add_option("--kind", replica_.scene_kind, "Scene kind");
    command.add_option("--bodies", replica_.body_count, "Dynamic bodies, without rovers");
    command.add_option("--rovers", replica_.rover_count, "Driven rovers");
    command.add_option("--replicas", replica_.replica_count, "Copies that tick in turn")
        ->check(CLI::Range(1, 10'000));
    command.add_option("--ticks", replica_.tick_count, "Ticks to run")
        ->check(CLI::Range(1, 1'000'000));
  }

  CLI::App app_{"Benchmarks of tickarena.", "tickarena-bench"};
  Action action_;
  RunOptions run_;
  GeneratorOptions generator_;
  PhysicsOptions physics_;
  ReplicaOptions replica_;
  uint32_t host_count_ = 1;
  uint32_t audience_host_count_ = 0;
  uint32_t cores_per_host_ = get_available_cpus().size();
  uint32_t index_ = 0;
};

}  // namespace
}  // namespace tickarena::bench

int main(int argument_count, char** arguments) {
  spdlog::set_default_logger(spdlog::stderr_logger_mt("bench"));
  return tickarena::bench::CommandLine().run(argument_count, arguments);
}
