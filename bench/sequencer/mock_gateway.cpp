#include "sequencer_bench/mock_gateway.hpp"

#include <algorithm>

#include "base/assert.hpp"
#include "proto/arena.pb.h"

namespace tickarena::bench {
namespace {

constexpr Duration kSendInterval = 1ms;
constexpr size_t kSceneBytes = 2000;
/// The size of a force command, of which 8 bytes are random.
constexpr size_t kCommandBytes = 18;

}  // namespace

MockGateway::MockGateway(Environment& environment, PeerNetwork& network, ClusterClient& cluster,
                         const SequencerBenchmarkOptions& options)
    : environment_(environment), network_(network), cluster_(cluster), options_(options) {
  network.add_handler(Channel::kSession, *this);
  network.add_handler(Channel::kArena, *this);
  environment.add_poller(*this);
}

bool MockGateway::has_stable_leaders() const {
  const auto& partitions = cluster_.get_map().partitions();
  return !partitions.empty() && std::ranges::all_of(partitions, [&](const auto& partition) {
    return cluster_.find_leader({partition.partition_id()}) ==
           NodeId{partition.desired_node_ids(0)};
  });
}

void MockGateway::create_arenas() {
  const auto& partitions = cluster_.get_map().partitions();
  for (uint32_t index = 0; index < options_.arena_count; ++index) {
    const pb::PartitionEntry& partition = partitions[static_cast<int>(index % partitions.size())];
    pb::ArenaRequest request;
    request.set_partition_id(partition.partition_id());
    request.mutable_create()->set_idempotency_key(std::to_string(index));
    request.mutable_create()->set_scene(Bytes(kSceneBytes, 's'));
    network_.send({partition.desired_node_ids(0)}, Channel::kArena, request);
  }
}

void MockGateway::open_sessions(NodeId leader_id, ArenaId arena_id) {
  for (uint32_t index = 0; index < options_.student_count; ++index) {
    pb::OpenSession& request = *requests_.get_message(leader_id).add_opens();
    request.set_handle(sessions_.size());
    request.set_arena_id(arena_id.value);
    request.set_subject(std::to_string(random_.draw()));
    request.set_session_id(random_.draw());
    request.set_epoch(1);
    sessions_.push_back({leader_id});
  }
}

bool MockGateway::has_opened_all_sessions() const {
  return opened_count_ == uint64_t{options_.arena_count} * options_.student_count;
}

void MockGateway::start_commands() {
  started_at_ = environment_.get_time();
}

void MockGateway::record_failure(const std::string& message) {
  if (failure_.empty()) {
    failure_ = message;
  }
}

void MockGateway::on_peer_message(NodeId node_id, Channel channel, ByteView message) {
  const auto size = static_cast<int>(message.size());
  if (channel == Channel::kArena) {
    pb::ArenaResponse response;
    TICKARENA_ASSERT(response.ParseFromArray(message.data(), size));
    record_failure(response.error_message());
    open_sessions(node_id, {response.arena().arena_id()});
    return;
  }
  pb::SessionResponseBatch batch;
  TICKARENA_ASSERT(batch.ParseFromArray(message.data(), size));
  opened_count_ += batch.opened_size();
  for (const pb::CommandOutcome& outcome : batch.outcomes()) {
    if (outcome.error_code() == 0) {
      ++acknowledged_count_;
      commit_latencies_us_.add_sample(outcome.commit_latency_us());
    } else {
      record_failure(outcome.error_message());
    }
  }
  for (const pb::SessionClosed& closed : batch.closed()) {
    record_failure(closed.error_message());
  }
}

Instant MockGateway::poll() {
  const Instant now = environment_.get_time();
  if (now < next_send_time_) {
    return next_send_time_;
  }
  const uint64_t due_count = now < started_at_ ? 0
                                               : (now - started_at_) / 1us * sessions_.size() *
                                                     options_.commands_per_s / 1'000'000;
  for (; sent_count_ < due_count; ++sent_count_) {
    const uint64_t handle = random_.draw_below(sessions_.size());
    pb::SubmitCommand& command = *requests_.get_message(sessions_[handle].leader_id).add_commands();
    command.set_handle(handle);
    command.set_sequence(++sessions_[handle].last_sequence);
    ByteWriter(*command.mutable_payload()).write(random_.draw());
    command.mutable_payload()->resize(kCommandBytes);
  }
  requests_.flush();
  return next_send_time_ = now + kSendInterval;
}

}  // namespace tickarena::bench
