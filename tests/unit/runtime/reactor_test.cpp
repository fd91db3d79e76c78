#include "runtime/reactor.hpp"

#include <gtest/gtest.h>
#include <pthread.h>
#include <sys/eventfd.h>

#include <atomic>
#include <csignal>
#include <thread>

namespace tickarena {
namespace {

class ReactorTest : public testing::Test {
 protected:
  int expiry_count = 0;
  Reactor reactor{[this](Duration) { ++expiry_count; }};
  Instant start = std::chrono::steady_clock::now();
};

TEST_F(ReactorTest, SkipsTheEventsOfSocketsThatAHandlerDestroyed) {
  std::array<std::unique_ptr<Reactor::Socket>, 3> sockets;
  int call_count = 0;
  for (auto& socket : sockets) {
    socket = std::make_unique<Reactor::Socket>(reactor, eventfd(1, 0), [&](Reactor::Events) {
      sockets = {};
      ++call_count;
    });
    socket->select_events({.input = true});
  }
  EXPECT_TRUE(reactor.dispatch_batch(/*may_wait=*/false));
  EXPECT_FALSE(reactor.dispatch_batch(/*may_wait=*/false));
  EXPECT_EQ(call_count, 1);
}

TEST_F(ReactorTest, InterruptedWaitDispatchesTheInputThatArrivedMeanwhile) {
  static std::atomic<int> descriptor;
  descriptor = eventfd(0, 0);
  int call_count = 0;
  Reactor::Socket socket(reactor, descriptor, [&](Reactor::Events) { ++call_count; });
  socket.select_events({.input = true});
  // As between SIGSTOP and SIGCONT, the input arrives after the wait has failed with EINTR.
  struct sigaction action{};
  struct sigaction previous_action{};
  action.sa_handler = [](int /*signal*/) { eventfd_write(descriptor, 1); };
  ASSERT_EQ(sigaction(SIGUSR1, &action, &previous_action), 0);
  std::jthread sender([thread = pthread_self()] {
    std::this_thread::sleep_for(50ms);
    pthread_kill(thread, SIGUSR1);
  });
  reactor.dispatch_batch(/*may_wait=*/true);
  sender.join();
  EXPECT_EQ(call_count, 1);
  sigaction(SIGUSR1, &previous_action, nullptr);
}

TEST_F(ReactorTest, LosesNoWakeUpFromAnotherThread) {
  constexpr int kTaskCount = 2000;
  reactor.set_timer(start + 60s);
  std::atomic<int> run_count = 0;
  const std::jthread poster([&] {
    for (int index = 0; index < kTaskCount; ++index) {
      reactor.post([&] {
        ++run_count;
        run_count.notify_one();
      });
      run_count.wait(index);
    }
  });
  while (run_count < kTaskCount) {
    reactor.dispatch_batch(/*may_wait=*/expiry_count == 0);
  }
  EXPECT_EQ(expiry_count, 0);
}

TEST_F(ReactorTest, TaskPostedByATaskRunsInTheNextBatchWithoutAWait) {
  std::string order;
  reactor.post([&] { reactor.post([&] { order += "2"; }); });
  reactor.post([&] { order += "1"; });
  reactor.dispatch_batch(/*may_wait=*/true);
  EXPECT_EQ(order, "1");
  reactor.dispatch_batch(/*may_wait=*/true);
  EXPECT_EQ(order, "12");
}

TEST_F(ReactorTest, AnotherThreadEndsAWaitAtItsDeadline) {
  for (const Duration delay : {-1ms, 5ms}) {
    const Instant deadline = std::chrono::steady_clock::now() + delay;
    const std::jthread thread([&] { reactor.wake_at(deadline); });
    EXPECT_TRUE(reactor.dispatch_batch(/*may_wait=*/true));
    EXPECT_GE(std::chrono::steady_clock::now(), deadline);
  }
}

TEST_F(ReactorTest, TimedTasksSurviveAnEarlierExpiry) {
  std::string order;
  reactor.post_at(start + 20ms, [&] { order += "2"; });
  reactor.post_at(start + 10ms, [&] { order += "1"; });
  reactor.set_timer(Instant{});
  while (order.size() < 2) {
    reactor.dispatch_batch(/*may_wait=*/true);
  }
  EXPECT_EQ(order, "12");
  EXPECT_GE(std::chrono::steady_clock::now(), start + 20ms);
  EXPECT_FALSE(reactor.dispatch_batch(/*may_wait=*/false));
}

}  // namespace
}  // namespace tickarena
