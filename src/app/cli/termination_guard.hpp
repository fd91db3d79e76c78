#pragma once

#include <list>
#include <mutex>
#include <stop_token>
#include <tuple>

#include "app/cli/signal_listener.hpp"

namespace tickarena::cli {

/// Runs the callbacks of its stop token before SIGINT, SIGTERM or SIGHUP ends the process. Create
/// it before any other thread.
class TerminationGuard {
 public:
  TerminationGuard() {
    std::list<int> signal_numbers{SIGINT, SIGTERM, SIGHUP};
    // A blocked signal is delivered even if it is ignored, as SIGHUP is under nohup.
    signal_numbers.remove_if([](int signal_number) {
      struct sigaction action{};
      sigaction(signal_number, nullptr, &action);
      return action.sa_handler == SIG_IGN;
    });
    for (const int signal_number : signal_numbers) {
      block_signal(signal_number);
    }
    for (const int signal_number : signal_numbers) {
      listeners_.emplace_back(signal_number,
                              [this](const siginfo_t& info) { terminate_process(info.si_signo); });
    }
  }

  [[nodiscard]] std::stop_token get_stop_token() const { return stop_source_.get_token(); }

 private:
  void terminate_process(int signal_number) {
    // A second kind of signal also waits for the callbacks.
    const std::lock_guard lock(mutex_);
    stop_source_.request_stop();
    const sigset_t signals = make_signal_set(signal_number);
    pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);
    std::ignore = std::raise(signal_number);
    // Process 1 of a container survives the signal.
    block_signal(signal_number);
  }

  std::mutex mutex_;
  std::stop_source stop_source_;
  std::list<SignalListener> listeners_;
};

}  // namespace tickarena::cli
