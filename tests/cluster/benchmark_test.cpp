#include <gmock/gmock.h>

#include <csignal>
#include <fstream>

#include "base/text_file.hpp"
#include "test_tools.hpp"

namespace tickarena {
namespace {

using ::testing::HasSubstr;

constexpr const char* kExecutable = "tickarena-bench";

class Benchmark : public ::testing::Test {
 protected:
  std::string get_path(const char* name) const { return directory_.get_path() / name; }

  std::string write_workload(int duration_s, const Json& faults = Json::array()) const {
    Json workload = Json::parse(R"({"name": "test", "seed": 1, "warmup_s": 1, "arena_groups": [
        {"name": "g", "count": 2, "scene": {"kind": "field", "bodies": 20}, "students": 2,
         "spectators": 2, "commands_per_s": 10, "replays_per_s": 1},
        {"name": "h", "count": 2, "scene": {"kind": "empty", "bodies": 0}, "students": 1,
         "spectators": 1, "commands_per_s": 10}]})");
    workload["duration_s"] = duration_s;
    workload["faults"] = faults;
    std::ofstream(get_path("workload.json")) << workload;
    return get_path("workload.json");
  }

  std::vector<std::string> make_run_arguments(const std::string& workload_file) const {
    return {"run",
            workload_file,
            "--report",
            get_path("report.json"),
            "--work-directory",
            directory_.get_path()};
  }

  Json read_report() const { return Json::parse(std::ifstream(get_path("report.json"))); }

  static uint64_t count_offered_commands(const Json& report) {
    uint64_t count = 0;
    for (const Json& group : report["groups"]) {
      count += group["commands"]["offered"].get<uint64_t>();
    }
    return count;
  }

  /// Returns the processes whose command line has `text` and names this test's directory.
  std::vector<pid_t> find_processes(const std::string& text) const {
    std::vector<pid_t> process_ids;
    for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
      const std::string command = read_text_file(entry.path() / "cmdline", 1 << 20).value_or("");
      if (command.find(directory_.get_path()) != std::string::npos &&
          command.find(text) != std::string::npos) {
        process_ids.push_back(std::stoi(entry.path().filename()));
      }
    }
    return process_ids;
  }

  static void expect_success(CommandProcess process) {
    const CommandResult result = process.wait_for_exit();
    EXPECT_EQ(result.exit_cause, "exit code 0") << result.output;
  }

  TemporaryDirectory directory_;
};

TEST_F(Benchmark, InjectsFaultsOverTlsAndChecksEveryCommand) {
  std::vector<std::string> arguments = make_run_arguments(write_workload(4, Json::parse(R"([
      {"at_s": 1.5, "duration_s": 0.5, "action": "stale_disk", "role": "sequencer", "target": "busiest"},
      {"at_s": 2, "action": "kill", "role": "router", "target": "busiest"}])")));
  arguments.insert(arguments.end(), {"--tls", "--history", get_path("history")});
  expect_success(CommandProcess(arguments, kExecutable));
  const Json report = read_report();
  EXPECT_EQ(report["faults"].size(), 2);
  EXPECT_GE(report["checked"]["commands"], 4 * 10 * 2);
  EXPECT_EQ(report["checked"]["commands"], count_offered_commands(report));
  EXPECT_FALSE(std::filesystem::is_empty(get_path("history")));
}

TEST_F(Benchmark, ReportsGapsAcrossReconnectsOnLossyLinksAndFindsTheFence) {
  const std::string path = write_workload(6, Json::parse(R"([
      {"at_s": 2, "duration_s": 0.1, "action": "diverge", "role": "simulator", "target": "busiest"},
      {"at_s": 2, "duration_s": 0.5, "action": "slow", "cpu_share": 0.5, "role": "sequencer", "target": "busiest"},
      {"at_s": 3, "duration_s": 1.5, "action": "kill", "role": "router", "target": "busiest", "scope": {"viewers": 100}}])"));
  Json workload = Json::parse(std::ifstream(path));
  workload["warmup_s"] = 2;
  workload["arena_groups"][0]["link"] = {
      {"round_trip_ms", 40}, {"loss_percent", 1}, {"bits_per_s", 1e6}};
  std::ofstream(path) << workload;
  expect_success(CommandProcess(make_run_arguments(path), kExecutable));
  const Json report = read_report();
  EXPECT_GE(report["groups"]["g"]["ack_latency_ms"]["p50"], 40);
  EXPECT_GE(report["faults"][2]["student_tick_gap_ms_max"], 1000);
}

TEST_F(Benchmark, NodeThatDiesByItselfFailsTheRun) {
  CommandProcess benchmark(make_run_arguments(write_workload(5)), kExecutable);
  wait_until("a generator runs", [&] { return !find_processes("--start-at").empty(); });
  kill(find_processes("simulator-1").at(0), SIGKILL);
  EXPECT_EQ(benchmark.wait_for_exit().exit_cause, "exit code 1");
  EXPECT_THAT(read_report()["failures"].dump(), HasSubstr("simulator-1 ended with signal 9"));
}

TEST_F(Benchmark, LeavesNoProcessWhenKilled) {
  CommandProcess benchmark(
      make_run_arguments(write_workload(
          1000, Json::parse(
                    R"([{"at_s": 0, "action": "pause", "role": "router", "target": "random"}])"))),
      kExecutable);
  wait_until("a node is paused",
             [&] { return benchmark.read_output().find("pause router") != std::string::npos; });
  EXPECT_GT(find_processes("").size(), 10);
  benchmark.send_signal(SIGKILL);
  wait_until("every process has ended", [&] { return find_processes("").empty(); });
}

TEST_F(Benchmark, MergesTheRecordsOfTwoHostsOnAnExistingCluster) {
  CommandProcess up({"up", "--port", "0", "--json", "--data-directory", get_path("data")});
  const std::string link = up.wait_for_json().at("links").at("student");
  const std::string token = run_json_command({"token", "--role", "admin", "--subject", "test",
                                              "--data-directory", get_path("data")})
                                .at("token");
  expect_success(
      CommandProcess({"prepare", write_workload(3), "--url", link.substr(0, link.find("/#")),
                      "--token", token, "--hosts", "2", "--plan", get_path("plan")},
                     kExecutable));

  const auto start = std::chrono::system_clock::now().time_since_epoch() + 3s;
  const auto start_host = [&](const char* host_index) {
    return CommandProcess({"generate", get_path("plan"), "--records", get_path("records"),
                           "--start-at", std::to_string(start / 1s), "--host-index", host_index},
                          kExecutable);
  };
  CommandProcess first_host = start_host("0");
  expect_success(start_host("1"));
  EXPECT_EQ(first_host.wait_for_exit().exit_cause, "exit code 0");

  const std::vector<std::string> report_arguments = {"report",    get_path("plan"),
                                                     "--records", get_path("records"),
                                                     "--report",  get_path("report.json")};
  expect_success(CommandProcess(report_arguments, kExecutable));
  // Host 0 replays the arenas of group g, so one of them is checked by `report`.
  const Json report = read_report();
  EXPECT_TRUE(report["groups"]["g"].contains("spectator_latency_ms"));
  EXPECT_TRUE(report["groups"]["h"].contains("spectator_latency_ms"));
  EXPECT_EQ(report["checked"]["commands"], count_offered_commands(report));

  std::filesystem::remove(get_path("records/host-1.record"));
  EXPECT_THAT(CommandProcess(report_arguments, kExecutable).wait_for_exit().output,
              HasSubstr("host-1.record"));
}

}  // namespace
}  // namespace tickarena
