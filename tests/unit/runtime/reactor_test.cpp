#include "runtime/reactor.hpp"

#include <gtest/gtest.h>
#include <sys/eventfd.h>

#include <atomic>
#include <optional>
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

TEST_F(ReactorTest, PostAndRunOnlyPostsUnlessAThreadWaits) {
  bool has_run = false;
  reactor.post_and_run([&] { reactor.post([&] { has_run = true; }); },
                       [] {
                         ADD_FAILURE() << "poll was called";
                         return kNever;
                       });
  EXPECT_FALSE(has_run);
  reactor.dispatch_batch(/*may_wait=*/true);
  EXPECT_TRUE(has_run);
}

/// Another thread calls dispatch_batch() once.
class WaitingReactorTest : public ReactorTest {
 protected:
  /// Runs `task` on this thread while the other one waits, and returns once that has finished.
  void run_inline(const Task& task, Instant deadline) {
    reactor.set_timer(start + 60s);
    std::jthread waiter([this] { reactor.dispatch_batch(/*may_wait=*/true); });
    for (bool is_waiting = false; !is_waiting; std::this_thread::yield()) {
      reactor.post_and_run([] {},
                           [&] {
                             is_waiting = true;
                             return kNever;
                           });
    }
    std::thread::id thread_id;
    const Task record_thread = [&] {
      thread_id = std::this_thread::get_id();
      task();
    };
    reactor.post_and_run([&] { reactor.post(record_thread); }, [&] { return deadline; });
    waiter.join();
    EXPECT_EQ(thread_id, std::this_thread::get_id());
    EXPECT_LT(std::chrono::steady_clock::now(), start + 60s);
  }
};

TEST_F(WaitingReactorTest, WaitEndsAtTheDeadlineOfTheInlineRun) {
  for (const Duration delay : {-1ms, 20ms}) {
    const Instant deadline = std::chrono::steady_clock::now() + delay;
    run_inline([] {}, deadline);
    EXPECT_GE(std::chrono::steady_clock::now(), deadline);
  }
}

TEST_F(WaitingReactorTest, TaskPostedDuringAnInlineRunEndsTheWait) {
  std::thread::id thread_id = std::this_thread::get_id();
  run_inline([&] { reactor.post([&] { thread_id = std::this_thread::get_id(); }); }, kNever);
  EXPECT_NE(thread_id, std::this_thread::get_id());
}

TEST_F(WaitingReactorTest, CollectedEventOfASocketThatAnInlineRunReplacedIsSkipped) {
  int call_count = 0;
  std::optional<Reactor::Socket> socket;
  const auto open_socket = [&] {
    socket.emplace(reactor, eventfd(0, 0), [&](Reactor::Events) { ++call_count; });
    socket->select_events({.input = true});
  };
  open_socket();
  run_inline(
      [&] {
        eventfd_write(socket->get_descriptor(), 1);
        // Lets the waiting thread collect the event.
        std::this_thread::sleep_for(50ms);
        open_socket();
      },
      Instant{});
  EXPECT_EQ(call_count, 0);
}

TEST_F(WaitingReactorTest, EdgeOfASocketAtTheAddressOfAReleasedOneIsReported) {
  int call_count = 0;
  std::optional<Reactor::Socket> socket(std::in_place, reactor, eventfd(0, 0), nullptr);
  run_inline(
      [&] {
        socket.emplace(reactor, eventfd(1, 0), [&](Reactor::Events) { ++call_count; });
        socket->select_events({.input = true, .is_edge_triggered = true});
      },
      kNever);
  EXPECT_EQ(call_count, 1);
}

}  // namespace
}  // namespace tickarena
