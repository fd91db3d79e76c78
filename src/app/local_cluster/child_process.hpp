#pragma once

#include <sys/types.h>

#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/error.hpp"
#include "base/file_descriptor.hpp"

namespace tickarena {

struct ChildProcessOptions {
  /// The path of the executable, then its arguments.
  std::vector<std::string> arguments;
  /// Standard output and standard error are appended to this file.
  std::filesystem::path output_file;
  /// Empty: the caller's CPUs.
  std::vector<int> cpu_affinity;
  /// Added to the caller's nice value.
  int nice_increment = 0;
};

/// A process in its own process group, so that Ctrl-C in a terminal reaches only its parent. It is
/// killed when this object is destroyed or the parent ends, even by SIGKILL.
class ChildProcess {
 public:
  static Result<std::unique_ptr<ChildProcess>> spawn(const ChildProcessOptions& options);
  ~ChildProcess();

  [[nodiscard]] pid_t get_process_id() const { return process_id_; }
  /// Does nothing once poll_exit() has reported the exit.
  void send_signal(int signal_number);
  /// Returns "exit code N" or "signal N (NAME)" if the process has ended. Does not block.
  std::optional<std::string> poll_exit();

 private:
  ChildProcess(pid_t process_id, FileDescriptor parent_pipe);

  pid_t process_id_;
  /// The kernel kills the child when this end of its standard input closes.
  FileDescriptor parent_pipe_;
  std::optional<std::string> exit_cause_;
};

/// Returns the directory of the running executable.
[[nodiscard]] std::filesystem::path get_executable_directory();

}  // namespace tickarena
