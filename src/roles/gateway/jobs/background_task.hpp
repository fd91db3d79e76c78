#pragma once

#include <functional>
#include <memory>

#include "base/environment.hpp"
#include "base/result_callback.hpp"

namespace tickarena {

/// Called once.
/// Runs `work` on a low-priority thread, then passes its result to `callback` on the event loop.
template <typename Value>
void run_in_background(Environment& environment, std::function<Result<Value>()> work,
                       ResultCallback<Value> callback) {
  const auto result = std::make_shared<Result<Value>>();
  environment.run_task(
      TaskQueue::kBackground, environment.get_time(),
      [result, work = std::move(work)] { *result = work(); },
      [result, callback = std::move(callback)] { callback(std::move(*result)); });
}

}  // namespace tickarena
