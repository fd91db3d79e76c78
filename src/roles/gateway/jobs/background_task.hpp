#pragma once

#include <functional>
#include <memory>

#include "base/environment.hpp"
#include "base/result_callback.hpp"

namespace tickarena {

/// Returns a function that is true once a background task that starts now should let others run.
[[nodiscard]] inline std::function<bool()> start_slice_timer(const Environment& environment) {
  return [&environment, end_time = environment.get_time() + 10ms] {
    return environment.get_time() >= end_time;
  };
}

/// Runs `work` on a low-priority thread, then passes its result to `callback` on the event loop.
/// Tasks that are submitted within `slack` go first.
template <typename Value>
void run_in_background(Environment& environment, std::function<Result<Value>()> work,
                       ResultCallback<Value> callback, Duration slack = {}) {
  const auto result = std::make_shared<Result<Value>>();
  environment.run_task(
      TaskQueue::kBackground, environment.get_time() + slack,
      [result, work = std::move(work)] { *result = work(); },
      [result, callback = std::move(callback)] { callback(std::move(*result)); });
}

}  // namespace tickarena
