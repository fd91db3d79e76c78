#include "dst/sweep.hpp"

#include <fmt/ranges.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <sstream>

#include "base/assert.hpp"
#include "dst/scenario.hpp"

namespace tickarena::dst {
namespace {

/// Ends a run that loops without advancing simulated time.
constexpr unsigned kRunTimeoutSeconds = 120;
/// After this many steps of 10 simulated milliseconds, the timeout no longer starts again.
constexpr int kStepCountMax = 100'000;
constexpr uint64_t kRepeatInterval = 20;

/// Written by a child process into shared memory.
struct RunSummary {
  uint64_t seed;
  uint64_t acknowledged_count;
  uint64_t frame_count;
  /// Separated by spaces and terminated by a zero byte.
  std::array<char, 16384> branch_names;
};

[[noreturn]] void run_child(RunSummary& summary, std::string_view schedule_name) {
  int step_count = 0;
  const auto restart_timeout = [&step_count] {
    if (step_count++ < kStepCountMax) {
      alarm(kRunTimeoutSeconds);
    }
  };
  restart_timeout();
  ScenarioResult result = run_scenario(summary.seed, schedule_name, restart_timeout);
  if (summary.seed % kRepeatInterval == 0 &&
      run_scenario(summary.seed, schedule_name, restart_timeout).trace_hash != result.trace_hash) {
    result.violations.push_back({"determinism", "a second run gave another trace"});
  }
  for (const Violation& violation : result.violations) {
    fmt::print("seed {}: {}: {}\n", summary.seed, violation.checker, violation.description);
  }
  summary.acknowledged_count = result.acknowledged_count;
  summary.frame_count = result.frame_count;
  fmt::format_to_n(summary.branch_names.data(), summary.branch_names.size() - 1, "{}",
                   fmt::join(result.branches, " "));
  std::fflush(stdout);
  _exit(result.violations.empty() ? 0 : 1);
}

void add_run(const RunSummary& summary, int status, SweepResult& result) {
  if (WIFSIGNALED(status)) {
    fmt::print("seed {}: crash: signal {}\n", summary.seed, WTERMSIG(status));
  }
  ++(status == 0 ? result.passed_count : result.failed_count);
  result.acknowledged_count += summary.acknowledged_count;
  result.frame_count += summary.frame_count;
  std::istringstream names(summary.branch_names.data());
  for (std::string name; names >> name;) {
    ++result.branch_counts[name];
  }
}

}  // namespace

SweepResult run_sweep(const SweepOptions& options) {
  SweepResult result;
  std::map<pid_t, RunSummary*> running;
  auto next_seed = options.seeds.begin();
  while (true) {
    while (running.size() < options.job_count && next_seed != options.seeds.end() &&
           result.failed_count < options.failure_count_max) {
      void* memory = mmap(nullptr, sizeof(RunSummary), PROT_READ | PROT_WRITE,
                          MAP_SHARED | MAP_ANONYMOUS, -1, 0);
      TICKARENA_ASSERT(memory != MAP_FAILED);
      auto* summary = new (memory) RunSummary{.seed = *next_seed++};
      std::fflush(stdout);
      const pid_t process_id = fork();
      TICKARENA_ASSERT(process_id >= 0);
      if (process_id == 0) {
        run_child(*summary, options.schedule_name);
      }
      running[process_id] = summary;
    }
    if (running.empty()) {
      return result;
    }
    int status = 0;
    RunSummary* summary = running.extract(wait(&status)).mapped();
    add_run(*summary, status, result);
    munmap(summary, sizeof(RunSummary));
  }
}

}  // namespace tickarena::dst
