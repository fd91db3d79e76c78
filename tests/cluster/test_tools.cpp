#include "test_tools.hpp"

#include <gtest/gtest.h>

#include <thread>

#include "base/text_file.hpp"

namespace tickarena {

void wait_until(const std::string& description, const std::function<bool()>& condition) {
  const auto deadline = std::chrono::steady_clock::now() + kTestTimeout;
  while (!condition()) {
    if (std::chrono::steady_clock::now() > deadline) {
      throw std::runtime_error("timeout while waiting for " + description);
    }
    std::this_thread::sleep_for(10ms);
  }
}

TemporaryDirectory::TemporaryDirectory() {
  std::string pattern = std::filesystem::temp_directory_path() / "tickarena-test-XXXXXX";
  if (mkdtemp(pattern.data()) == nullptr) {
    get_value<void>(make_system_error("create", pattern));
  }
  path_ = pattern;
}

TemporaryDirectory::~TemporaryDirectory() {
  if (::testing::Test::HasFailure() || std::uncaught_exceptions() > 0) {
    fmt::print(stderr, "keeping {}\n", path_.string());
  } else {
    std::error_code ignored_error;
    std::filesystem::remove_all(path_, ignored_error);
  }
}

CommandProcess::CommandProcess(std::vector<std::string> arguments, const char* executable) {
  arguments.insert(arguments.begin(), get_executable_directory() / executable);
  process_ = get_value(ChildProcess::spawn(
      {.arguments = std::move(arguments), .output_file = directory_.get_path() / "output"}));
}

std::string CommandProcess::read_output() const {
  return get_value(read_text_file(directory_.get_path() / "output", SIZE_MAX));
}

Json CommandProcess::wait_for_json() {
  wait_until("a line of output", [&] {
    return process_->poll_exit() || read_output().find('\n') != std::string::npos;
  });
  const std::string output = read_output();
  Json json = Json::parse(output.substr(0, output.find('\n')), nullptr, false);
  if (json.is_discarded() || json.contains("error")) {
    throw std::runtime_error("unexpected output: " + output);
  }
  return json;
}

CommandResult CommandProcess::wait_for_exit() {
  wait_until("the exit of tickarena", [&] { return process_->poll_exit().has_value(); });
  return {*process_->poll_exit(), read_output()};
}

CommandResult run_command(std::vector<std::string> arguments) {
  return CommandProcess(std::move(arguments)).wait_for_exit();
}

Json run_json_command(std::vector<std::string> arguments) {
  arguments.emplace_back("--json");
  const CommandResult result = run_command(std::move(arguments));
  if (result.exit_cause != "exit code 0") {
    throw std::runtime_error(result.exit_cause + ": " + result.output);
  }
  return Json::parse(result.output);
}

}  // namespace tickarena
