#pragma once

#include <csignal>
#include <functional>
#include <thread>

namespace tickarena::cli {

inline sigset_t make_signal_set(int signal_number) {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, signal_number);
  return signals;
}

/// Threads that start later inherit the mask.
inline void block_signal(int signal_number) {
  const sigset_t signals = make_signal_set(signal_number);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

/// Runs `handler` on its own thread for each `signal_number`, which all threads must have blocked.
class SignalListener {
 public:
  SignalListener(int signal_number, std::function<void(const siginfo_t&)> handler)
      : signal_number_(signal_number),
        thread_([signal_number, handler = std::move(handler)](const std::stop_token& stop_token) {
          const sigset_t signals = make_signal_set(signal_number);
          while (!stop_token.stop_requested()) {
            // After SIGSTOP and SIGCONT, the wait fails with EINTR.
            if (siginfo_t info{};
                sigwaitinfo(&signals, &info) > 0 && !stop_token.stop_requested()) {
              handler(info);
            }
          }
        }) {}
  ~SignalListener() {
    thread_.request_stop();
    pthread_kill(thread_.native_handle(), signal_number_);
  }

 private:
  int signal_number_;
  std::jthread thread_;
};

}  // namespace tickarena::cli
