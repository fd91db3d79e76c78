// Separate from tls.cpp, which the Python package links without the reactor.

#include <thread>

#include "runtime/reactor.hpp"
#include "runtime/tls.hpp"

namespace tickarena {
namespace {

/// On a saturated core, a thread of low priority that yields runs only a few steps per second.
constexpr Duration kLowPriorityWaitMax = 20ms;

}  // namespace

void TlsContext::run_handshake_step(bool has_low_priority, Instant order, Task step,
                                    Reactor& reactor) const {
  if (!has_low_priority) {
    handshake_pool_.submit(order, std::move(step));
    return;
  }
  const TaskPool::TaskKey key = public_handshake_pool_.submit(order, [step] {
    step();
    // A thread that waits for this core would otherwise wait for the rest of a time slice.
    std::this_thread::yield();
  });
  reactor.post_at(std::chrono::steady_clock::now() + kLowPriorityWaitMax,
                  [this, key, order, step = std::move(step)] {
                    if (public_handshake_pool_.cancel_task(key)) {
                      handshake_pool_.submit(order, step);
                    }
                  });
}

}  // namespace tickarena
