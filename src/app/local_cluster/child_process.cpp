#include "app/local_cluster/child_process.hpp"

#include <fcntl.h>
#include <poll.h>
#include <sched.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <csignal>
#include <cstring>
#include <tuple>

#include "base/text_file.hpp"

namespace tickarena {
namespace {

constexpr int kExitCodeExecFailed = 127;

/// Makes the kernel send SIGKILL to this process when the write end of the pipe on its standard
/// input closes. PR_SET_PDEATHSIG would also fire when only the spawning thread ends.
bool request_kill_on_hangup() {
  pollfd input{.fd = STDIN_FILENO};
  return fcntl(STDIN_FILENO, F_SETOWN, getpid()) == 0 &&
         fcntl(STDIN_FILENO, F_SETSIG, SIGKILL) == 0 &&
         fcntl(STDIN_FILENO, F_SETFL, O_ASYNC) == 0 && poll(&input, 1, 0) == 0;
}

/// Runs between fork() and exec(), so it makes only async-signal-safe calls.
[[noreturn]] void execute_child(char* const* arguments, int input, int output,
                                const cpu_set_t* cpus, int nice_increment) {
  std::ignore = nice(nice_increment);
  sigset_t no_signals;
  sigemptyset(&no_signals);
  if (dup2(input, STDIN_FILENO) >= 0 && dup2(output, STDOUT_FILENO) >= 0 &&
      dup2(output, STDERR_FILENO) >= 0 && setpgid(0, 0) == 0 &&
      sigprocmask(SIG_SETMASK, &no_signals, nullptr) == 0 &&
      (cpus == nullptr || sched_setaffinity(0, sizeof(*cpus), cpus) == 0) &&
      request_kill_on_hangup()) {
    // An inherited client socket would keep its connection open after the parent closes it.
    closefrom(STDERR_FILENO + 1);
    execv(arguments[0], arguments);
  }
  _exit(kExitCodeExecFailed);
}

}  // namespace

Result<std::unique_ptr<ChildProcess>> ChildProcess::spawn(const ChildProcessOptions& options) {
  if (access(options.arguments.front().c_str(), X_OK) != 0) {
    return make_system_error("execute", options.arguments.front());
  }
  const FileDescriptor output(
      open(options.output_file.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600));
  if (!output.is_open()) {
    return make_system_error("open", options.output_file);
  }
  std::array<int, 2> pipe_ends{};
  if (pipe2(pipe_ends.data(), O_CLOEXEC) != 0) {
    return make_system_error("create a pipe for", options.arguments.front());
  }
  const FileDescriptor read_end(pipe_ends[0]);
  FileDescriptor write_end(pipe_ends[1]);

  std::vector<char*> arguments;
  arguments.reserve(options.arguments.size() + 1);
  for (const std::string& argument : options.arguments) {
    arguments.push_back(const_cast<char*>(argument.c_str()));
  }
  arguments.push_back(nullptr);
  cpu_set_t cpus;
  CPU_ZERO(&cpus);
  for (const int cpu : options.cpu_affinity) {
    CPU_SET(cpu, &cpus);
  }

  const pid_t process_id = fork();
  if (process_id < 0) {
    return make_system_error("fork for", options.arguments.front());
  }
  if (process_id == 0) {
    execute_child(arguments.data(), read_end.get(), output.get(),
                  options.cpu_affinity.empty() ? nullptr : &cpus, options.nice_increment);
  }
  return std::unique_ptr<ChildProcess>(new ChildProcess(process_id, std::move(write_end)));
}

ChildProcess::ChildProcess(pid_t process_id, FileDescriptor parent_pipe)
    : process_id_(process_id), parent_pipe_(std::move(parent_pipe)) {}

ChildProcess::~ChildProcess() {
  send_signal(SIGKILL);
  while (!exit_cause_ && waitpid(process_id_, nullptr, 0) < 0 && errno == EINTR) {
  }
}

void ChildProcess::send_signal(int signal_number) {
  if (!exit_cause_) {
    kill(process_id_, signal_number);
  }
}

std::optional<std::string> ChildProcess::poll_exit() {
  if (int status = 0; !exit_cause_ && waitpid(process_id_, &status, WNOHANG) == process_id_) {
    exit_cause_ = WIFEXITED(status) ? fmt::format("exit code {}", WEXITSTATUS(status))
                                    : fmt::format("signal {} ({})", WTERMSIG(status),
                                                  strsignal(WTERMSIG(status)));
  }
  return exit_cause_;
}

std::filesystem::path get_executable_directory() {
  std::error_code error;
  return std::filesystem::read_symlink("/proc/self/exe", error).parent_path();
}

}  // namespace tickarena
