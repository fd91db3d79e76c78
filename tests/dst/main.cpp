#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <fstream>
#include <thread>

#include "dst/scenario.hpp"
#include "dst/sweep.hpp"

namespace {

/// Returns the first word of each line of the file at `path`, except for lines that start with #.
std::vector<std::string> read_first_words(const std::string& path) {
  std::vector<std::string> words;
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);) {
    if (!line.empty() && line.front() != '#') {
      words.push_back(line.substr(0, line.find(' ')));
    }
  }
  return words;
}

}  // namespace

int main(int argument_count, char** arguments) {
  tickarena::dst::SweepOptions options{.job_count = std::thread::hardware_concurrency()};
  uint64_t first_seed = 1;
  uint64_t seed_count = 1;
  std::string seeds_path;
  std::string branches_path;
  std::string log_level = "off";
  bool prints_branches = false;

  CLI::App app("Runs the whole system under seeded faults and checks its promises.");
  app.add_option("--seed", first_seed, "The first seed")->capture_default_str();
  app.add_option("--count", seed_count, "Number of consecutive seeds")->capture_default_str();
  app.add_option("--schedule", options.schedule_name, "Begin every run with this fault sequence")
      ->check(CLI::IsMember(tickarena::dst::list_schedule_names()));
  app.add_option("--seeds-file", seeds_path, "Further seeds, one per line")
      ->check(CLI::ExistingFile);
  app.add_option("--jobs", options.job_count, "Concurrent runs")->check(CLI::PositiveNumber);
  app.add_option("--max-failures", options.failure_count_max, "Stop after this many failed seeds")
      ->capture_default_str();
  app.add_option("--require-branches", branches_path,
                 "Fail unless some run reaches each branch that this file lists")
      ->check(CLI::ExistingFile);
  app.add_flag("--print-branches", prints_branches, "Print how many runs reached each branch");
  app.add_option("--log-level", log_level)->check(CLI::IsMember({"off", "info", "debug"}));
  CLI11_PARSE(app, argument_count, arguments);

  spdlog::set_level(spdlog::level::from_str(log_level));
  for (const std::string& word : read_first_words(seeds_path)) {
    options.seeds.push_back(std::stoull(word));
  }
  for (uint64_t index = 0; index < seed_count; ++index) {
    options.seeds.push_back(first_seed + index);
  }
  tickarena::dst::SweepResult result = run_sweep(options);

  for (const std::string& name : read_first_words(branches_path)) {
    if (!result.branch_counts.contains(name)) {
      fmt::print("no run reached the branch {}\n", name);
      ++result.failed_count;
    }
  }
  if (prints_branches) {
    for (const auto& [name, count] : result.branch_counts) {
      fmt::print("{:8} {}\n", count, name);
    }
  }
  fmt::print("checked {} acknowledged commands and {} frames\n{} passed, {} failed\n",
             result.acknowledged_count, result.frame_count, result.passed_count,
             result.failed_count);
  return result.failed_count == 0 ? 0 : 1;
}
