#include "runtime/runtime.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <csignal>
#include <fstream>
#include <latch>
#include <thread>

namespace tickarena {
namespace {

using testing::ElementsAre;

constexpr Duration kTimeout = 60s;

struct FunctionPoller final : Poller {
  explicit FunctionPoller(std::function<Instant()> poll_function)
      : function(std::move(poll_function)) {}
  Instant poll() override { return function(); }

  std::function<Instant()> function;
};

TEST(Runtime, ReservesTheDescriptorTable) {
  const auto runtime = Runtime::create({.reserves_descriptor_table = true}).value();
  std::ifstream status("/proc/self/status");
  for (std::string word; status >> word && word != "FDSize:";) {
  }
  uint32_t entry_count = 0;
  status >> entry_count;
  EXPECT_GE(entry_count,
            std::min(runtime->get_environment().get_process_usage().open_file_limit, 262'144U));
}

TEST(Runtime, PollsInReverseOrderAndAtTheDeadline) {
  for (const Duration input_poll_interval : {0ms, 1ms}) {
    const auto runtime = Runtime::create({.input_poll_interval = input_poll_interval}).value();
    Environment& environment = runtime->get_environment();
    const Instant deadline = environment.get_time() + 20ms;
    std::string order;
    bool is_due = false;
    FunctionPoller first([&] {
      order += "1";
      is_due = environment.get_time() >= deadline;
      return deadline;
    });
    FunctionPoller second([&] {
      order += "2";
      return kNever;
    });
    environment.add_poller(first);
    environment.add_poller(second);
    EXPECT_TRUE(runtime->run_until([&] { return is_due; }, Duration::max()));
    EXPECT_THAT(order, testing::MatchesRegex("(21){1,4}"));
  }
}

TEST(Runtime, RunsAgainAfterATimeout) {
  const auto runtime = Runtime::create({}).value();
  bool has_run = false;
  EXPECT_FALSE(runtime->run_until([&] { return has_run; }, 1ms));
  runtime->get_environment().post([&] { has_run = true; });
  EXPECT_TRUE(runtime->run_until([&] { return has_run; }, kTimeout));
}

TEST(Runtime, LiveTaskRunsWhileEveryHeavyAndBackgroundThreadIsBusy) {
  std::latch release(1);
  const auto runtime = Runtime::create({.live_thread_count = 1}).value();
  Environment& environment = runtime->get_environment();
  for (int index = 0; index < 4; ++index) {
    environment.run_task(TaskQueue::kHeavy, Instant{}, [&] { release.wait(); }, {});
    environment.run_task(TaskQueue::kBackground, Instant{}, [&] { release.wait(); }, {});
  }
  bool has_completed = false;
  environment.run_task(TaskQueue::kLive, kNever, [] {}, [&] { has_completed = true; });
  EXPECT_TRUE(runtime->run_until([&] { return has_completed; }, kTimeout));
  release.count_down();
  runtime->shut_down();
}

TEST(Runtime, OrdersLiveTasksByDeadlineAndLogTasksBySubmission) {
  for (const auto& [queue, expected_order] :
       {std::pair(TaskQueue::kLive, "123"), {TaskQueue::kLog, "312"}}) {
    const auto runtime = Runtime::create({.live_thread_count = 1}).value();
    Environment& environment = runtime->get_environment();
    std::latch is_submitted(1);
    environment.run_task(queue, {}, [&] { is_submitted.wait(); }, {});
    std::string order;
    for (const int deadline : {3, 1, 2}) {
      environment.run_task(
          queue, make_instant(deadline), [] {},
          [&, deadline] { order += std::to_string(deadline); });
    }
    is_submitted.count_down();
    ASSERT_TRUE(runtime->run_until([&] { return order.size() == 3; }, kTimeout));
    EXPECT_EQ(order, expected_order);
  }
}

TEST(Runtime, BlockedDiskQueueDoesNotDelayTheLogQueue) {
  const auto runtime = Runtime::create({}).value();
  std::latch has_logged(1);
  bool is_finished = false;
  runtime->get_environment().run_task(
      TaskQueue::kDisk, {}, [&] { has_logged.wait(); }, [&] { is_finished = true; });
  runtime->get_environment().run_task(TaskQueue::kLog, {}, [&] { has_logged.count_down(); }, {});
  EXPECT_TRUE(runtime->run_until([&] { return is_finished; }, kTimeout));
  runtime->shut_down();
}

TEST(Runtime, CompletesATaskOnTheLoopThatSubmittedIt) {
  const auto runtime = Runtime::create({.event_loop_count = 2}).value();
  Environment& second_loop = runtime->get_environment(1);
  std::vector<std::thread::id> thread_ids;
  const auto record_thread = [&] { thread_ids.push_back(std::this_thread::get_id()); };
  second_loop.post([&] {
    record_thread();
    second_loop.run_task(TaskQueue::kBackground, {}, record_thread, [&] {
      record_thread();
      runtime->stop();
    });
  });
  runtime->run();
  EXPECT_THAT(thread_ids, ElementsAre(testing::Ne(std::this_thread::get_id()),
                                      testing::Ne(thread_ids.at(0)), thread_ids.at(0)));
}

TEST(Runtime, SignalStopsTheLoopAfterTheRunningTask) {
  const auto runtime = Runtime::create({}).value();
  runtime->stop_on_signals();
  bool has_finished = false;
  const auto work = [&] {
    kill(getpid(), SIGTERM);
    std::this_thread::sleep_for(20ms);
    has_finished = true;
  };
  runtime->get_environment().run_task(TaskQueue::kLog, {}, work, {});
  runtime->run();
  EXPECT_TRUE(has_finished);
}

}  // namespace
}  // namespace tickarena
