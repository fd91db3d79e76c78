#include "cluster/relay/session_batcher.hpp"

#include <gtest/gtest.h>

#include "cluster/relay/session_links.hpp"
#include "support/simulation.hpp"

namespace tickarena {
namespace {

constexpr NodeId kLeaderId{1};

/// Records when each command arrives, by sequence. Its tick deadlines are multiples of the period.
struct Leader final : PeerHandler {
  explicit Leader(Environment& leader_environment)
      : environment(leader_environment), network(environment, kLeaderId, "test") {
    network.add_handler(Channel::kSession, *this);
    EXPECT_TRUE(network.listen("leader:1"));
  }

  void on_peer_message(NodeId /*node_id*/, Channel /*channel*/, ByteView message) override {
    pb::SessionRequestBatch batch;
    ASSERT_TRUE(batch.ParseFromString(Bytes(message)));
    ++message_count;
    for (const pb::SubmitCommand& command : batch.commands()) {
      EXPECT_EQ(command.sequence(), arrival_times.size());
      arrival_times.push_back(environment.get_time());
    }
  }

  Environment& environment;
  PeerNetwork network;
  size_t message_count = 0;
  std::vector<Instant> arrival_times;
};

struct Sender final : Poller {
  explicit Sender(Environment& environment)
      : network(environment, NodeId{2}, "test"),
        batcher(environment, [this](NodeId leader_id, ByteView message) {
          network.send_bytes(leader_id, Channel::kSession, message);
        }) {
    environment.add_poller(*this);
    network.connect(kLeaderId, "leader:1");
  }

  Instant poll() override { return batcher.flush(); }

  PeerNetwork network;
  SessionBatcher batcher;
};

TEST(SessionBatcher, SharesWritesWithoutDelayingAnyCommandToALaterTick) {
  for (const Duration latency : {100us, 1'300us, 20'000us}) {
    SCOPED_TRACE(latency.count());
    Simulation simulation({.network_latency = {latency, latency}, .poll_latency = {1us, 1us}});
    SimulatedMachine& leader_machine = simulation.add_machine("leader");
    SimulatedMachine& sender_machine = simulation.add_machine("sender");
    auto& leader = leader_machine.emplace<Leader>(leader_machine.start_process());
    Environment& sender_environment = sender_machine.start_process();
    auto& sender = sender_machine.emplace<Sender>(sender_environment);
    simulation.run_for(1s);

    std::vector<Instant> undelayed_arrival_times;
    for (uint64_t sequence = 0; sequence < 10'000; ++sequence) {
      sender.batcher.set_clock_offset(
          kLeaderId,
          compute_clock_offset(sender.network, kLeaderId, sender_environment.get_time()));
      // As old as the leader's uptime.
      Instant tick_deadline{};
      pb::SubmitCommand command;
      command.set_sequence(sequence);
      sender.batcher.add_command(sender_environment, kLeaderId, tick_deadline, command);
      undelayed_arrival_times.push_back(leader.environment.get_time() + latency + 10us);
      simulation.run_for(simulation.get_random().draw_duration(20us, 400us));
    }
    simulation.run_for(100ms);

    ASSERT_EQ(leader.arrival_times.size(), undelayed_arrival_times.size());
    for (size_t index = 0; index < leader.arrival_times.size(); ++index) {
      ASSERT_LE(leader.arrival_times[index].time_since_epoch() / kTickPeriod,
                undelayed_arrival_times[index].time_since_epoch() / kTickPeriod);
      ASSERT_LE(leader.arrival_times[index],
                undelayed_arrival_times[index] + SessionBatcher::kDelayMax);
    }
    EXPECT_LT(leader.message_count, leader.arrival_times.size() / 2);
  }
}

TEST(SessionBatcher, BurstFromOtherLoopsLeavesInOrderInBoundedMessages) {
  Simulation simulation({.network_latency = {100us, 100us}});
  SimulatedMachine& leader_machine = simulation.add_machine("leader");
  SimulatedMachine& sender_machine = simulation.add_machine("sender");
  auto& leader = leader_machine.emplace<Leader>(leader_machine.start_process());
  auto& sender = sender_machine.emplace<Sender>(sender_machine.start_process());
  const std::array<Environment*, 2> loops = {&sender_machine.add_event_loop(),
                                             &sender_machine.add_event_loop()};
  simulation.run_for(1s);

  pb::SubmitCommand command;
  command.set_payload(Bytes(100, 'x'));
  for (uint64_t sequence = 0; sequence < 1'000; ++sequence) {
    command.set_sequence(sequence);
    sender.batcher.add_command(*loops.at(sequence % 2), kLeaderId, Instant{}, command);
  }
  simulation.run_for(20ms);
  EXPECT_EQ(leader.arrival_times.size(), 1'000);
  EXPECT_EQ(leader.message_count, 2);
}

}  // namespace
}  // namespace tickarena
