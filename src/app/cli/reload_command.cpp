#include "app/cli/reload_command.hpp"

#include "app/cli/signal_listener.hpp"
#include "base/text_file.hpp"

namespace tickarena::cli {
namespace {

/// Ignored by default, so an answer after the timeout harms no process.
constexpr int kReloadAnswerSignal = SIGURG;
constexpr timespec kReloadTimeout{.tv_sec = 30};
constexpr int kCertificateFailureBit = 1;
constexpr int kTokenKeyFailureBit = 2;

}  // namespace

Result<void> reload_node(pid_t process_id) {
  block_signal(kReloadAnswerSignal);
  if (sigqueue(process_id, SIGHUP, {}) != 0) {
    return make_system_error("signal", fmt::format("process_id={}", process_id));
  }
  const sigset_t signals = make_signal_set(kReloadAnswerSignal);
  siginfo_t answer{};
  while (answer.si_pid != process_id) {
    if (sigtimedwait(&signals, &answer, &kReloadTimeout) < 0) {
      return make_error(ErrorCode::kTimeout, "process_id={} confirmed no reload within {} s",
                        process_id, kReloadTimeout.tv_sec);
    }
  }
  if (const int failures = answer.si_value.sival_int; failures != 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "process_id={} failed to reload its {}; its log names the file and the cause",
                      process_id,
                      (failures & kCertificateFailureBit) != 0 ? "certificates" : "token keys");
  }
  fmt::print("Reloaded process {}\n", process_id);
  return {};
}

void answer_reload(const siginfo_t& request, ReloadResult result) {
  if (request.si_code == SI_QUEUE) {
    sigqueue(request.si_pid, kReloadAnswerSignal,
             {.sival_int = (result.has_certificates ? 0 : kCertificateFailureBit) |
                           (result.has_token_keys ? 0 : kTokenKeyFailureBit)});
  }
}

}  // namespace tickarena::cli
