#include "roles/gateway/jobs/verification_waiter.hpp"

#include "history/records/suspension_reason.hpp"

namespace tickarena {
namespace {

constexpr Duration kVerificationInterval = 2 * kTickPeriod;
/// Covers the wake-up of a hibernated arena.
constexpr Duration kVerificationTimeout = 5s;

std::string_view explain_delay(pb::ArenaState state) {
  if (state == pb::ARENA_STATE_HIBERNATED) {
    return "; it is hibernated, so open it or keep it running";
  }
  return state == pb::ARENA_STATE_WAITING ? "; it is waiting for capacity" : "";
}

}  // namespace

Tick get_current_tick(const pb::ArenaDescription& arena) {
  if (arena.state() == pb::ARENA_STATE_SUSPENDED) {
    return {arena.verified_tick()};
  }
  if (arena.state() == pb::ARENA_STATE_HIBERNATED ||
      (arena.state() == pb::ARENA_STATE_WAITING && arena.replicas().empty() &&
       !arena.has_scheduled_next_tick())) {
    // Exceeds verified_tick in an arena that release 0.1.0 or 0.2.0 restored and archived.
    return {arena.committed_tick()};
  }
  // An action is acknowledged once it is scheduled for the next tick.
  return {arena.committed_tick() + 1};
}

Result<void> check_suspended_tick(const pb::ArenaDescription& arena, Tick tick) {
  if (arena.state() == pb::ARENA_STATE_SUSPENDED && !arena.is_imported() &&
      arena.suspension_reason().ends_with(kCrashReasonSuffix) &&
      arena.verified_tick() < tick.value && tick.value <= arena.committed_tick()) {
    return make_error(ErrorCode::kUnavailable,
                      "tick={} is not verified until the suspended arena resumes; verified_tick={}",
                      tick, arena.verified_tick());
  }
  return {};
}

VerificationWaiter::VerificationWaiter(Environment& environment, ArenaRequester& requester)
    : environment_(environment), requester_(requester) {
  environment.add_poller(*this);
}

void VerificationWaiter::require_tick(ArenaId arena_id, Tick tick, ArenaCallback callback) {
  check_tick({.arena_id = arena_id,
              .tick = tick,
              .callback = std::move(callback),
              .deadline = environment_.get_time() + kVerificationTimeout});
}

Instant VerificationWaiter::poll() {
  while (!waits_.empty() && environment_.get_time() >= waits_.front().next_check_time) {
    const Wait wait = std::move(waits_.front());
    waits_.pop_front();
    check_tick(wait);
  }
  return waits_.empty() ? kNever : waits_.front().next_check_time;
}

void VerificationWaiter::check_tick(const Wait& wait) {
  pb::ArenaRequest request;
  request.mutable_inspect()->set_arena_id(wait.arena_id.value);
  requester_.send_request(
      get_partition_id(wait.arena_id), std::move(request),
      [this, wait](const Result<pb::ArenaResponse>& response) {
        const Result<Tick> verified_tick = response.map(
            [](const auto& inspected) { return Tick{inspected.arena().verified_tick()}; });
        const Instant now = environment_.get_time();
        if (verified_tick && *verified_tick < wait.tick && now < wait.deadline) {
          waits_.emplace_back(wait).next_check_time = now + kVerificationInterval;
        } else if (verified_tick && *verified_tick < wait.tick &&
                   get_current_tick(response->arena()) > *verified_tick) {
          wait.callback(make_error(ErrorCode::kUnavailable,
                                   "no two simulators have verified tick={} of arena_id={} yet{}",
                                   wait.tick, wait.arena_id,
                                   explain_delay(response->arena().state())));
        } else if (verified_tick) {
          wait.callback(check_suspended_tick(response->arena(), wait.tick).map([&] {
            return response->arena();
          }));
        } else {
          wait.callback(tl::unexpected(response.error()));
        }
      });
}

}  // namespace tickarena
