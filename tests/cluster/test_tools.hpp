#pragma once

#include <nlohmann/json.hpp>

#include <filesystem>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "app/local_cluster/child_process.hpp"
#include "base/time.hpp"

namespace tickarena {

using Json = nlohmann::json;

/// Generous, because the tests also run on two loaded cores under sanitizers.
inline constexpr Duration kTestTimeout = 90s;

/// Returns the value of `result`, or throws its error, which fails the test with the message.
template <typename Value>
Value get_value(Result<Value> result) {
  if (!result) {
    throw std::runtime_error(result.error().message);
  }
  if constexpr (!std::is_void_v<Value>) {
    return std::move(*result);
  }
}

/// Polls `condition`, and throws if it is still false after kTestTimeout.
void wait_until(const std::string& description, const std::function<bool()>& condition);

/// Removed when destroyed, unless the test failed: its logs are then of interest.
class TemporaryDirectory {
 public:
  TemporaryDirectory();
  ~TemporaryDirectory();

  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }

 private:
  std::filesystem::path path_;
};

struct CommandResult {
  /// As ChildProcess::poll_exit().
  std::string exit_cause;
  /// Standard output and standard error.
  std::string output;
};

/// A process of one of the project's executables.
class CommandProcess {
 public:
  explicit CommandProcess(std::vector<std::string> arguments, const char* executable = "tickarena");

  void send_signal(int signal_number) { process_->send_signal(signal_number); }
  [[nodiscard]] std::string read_output() const;
  /// Waits for the first line of output, and parses it.
  Json wait_for_json();
  CommandResult wait_for_exit();

 private:
  TemporaryDirectory directory_;
  std::unique_ptr<ChildProcess> process_;
};

CommandResult run_command(std::vector<std::string> arguments);

/// Runs `tickarena` with `arguments` and --json. Throws unless it succeeds.
Json run_json_command(std::vector<std::string> arguments);

}  // namespace tickarena
