#include "fake_gateway.hpp"

#include <gtest/gtest.h>

namespace tickarena {

FakeGateway::FakeGateway(PeerNetwork& network, ClusterClient& cluster)
    : network_(network), cluster_(cluster) {
  for (const Channel channel : {Channel::kSession, Channel::kArena, Channel::kWatch}) {
    network.add_handler(channel, *this);
  }
}

FakeGateway::Handle& FakeGateway::open_session(NodeId leader_id, pb::OpenSession request) {
  request.set_handle(++last_id_);
  pb::SessionRequestBatch batch;
  *batch.add_opens() = std::move(request);
  network_.send(leader_id, Channel::kSession, batch);
  return handles_[last_id_] = {.value = last_id_, .leader_id = leader_id};
}

void FakeGateway::close_session(const Handle& handle) {
  pb::SessionRequestBatch batch;
  batch.add_closed_handles(handle.value);
  network_.send(handle.leader_id, Channel::kSession, batch);
}

void FakeGateway::submit_command(const Handle& handle, uint64_t sequence, const Bytes& payload,
                                 uint64_t target_tick, uint64_t expiry_tick,
                                 uint32_t lifetime_ticks) {
  pb::SessionRequestBatch batch;
  pb::SubmitCommand& command = *batch.add_commands();
  command.set_handle(handle.value);
  command.set_sequence(sequence);
  command.set_payload(payload);
  command.set_target_tick(target_tick);
  command.set_expiry_tick(expiry_tick);
  command.set_lifetime_ticks(lifetime_ticks);
  network_.send(handle.leader_id, Channel::kSession, batch);
}

uint64_t FakeGateway::send_request(NodeId leader_id, pb::ArenaRequest request) {
  request.set_request_id(++last_id_);
  network_.send(leader_id, Channel::kArena, request);
  return last_id_;
}

void FakeGateway::set_watched(NodeId leader_id, ArenaId arena_id, bool is_watched) {
  pb::WatchRequest request;
  (is_watched ? request.mutable_watched_arena_ids() : request.mutable_unwatched_arena_ids())
      ->Add(arena_id.value);
  network_.send(leader_id, Channel::kWatch, request);
}

void FakeGateway::report_backlog(NodeId leader_id, ArenaId arena_id, uint64_t released_tick) {
  pb::WatchRequest request;
  pb::RouterBacklog& backlog = *request.add_backlogs();
  backlog.set_arena_id(arena_id.value);
  backlog.set_released_tick(released_tick);
  network_.send(leader_id, Channel::kWatch, request);
}

void FakeGateway::on_peer_message(NodeId /*node_id*/, Channel channel, ByteView message) {
  if (channel == Channel::kArena) {
    pb::ArenaResponse response;
    ASSERT_TRUE(response.ParseFromString(Bytes(message)));
    EXPECT_TRUE(responses.emplace(response.request_id(), response).second);
  } else if (channel == Channel::kWatch) {
    pb::WatchUpdate update;
    ASSERT_TRUE(update.ParseFromString(Bytes(message)));
    statuses.insert(statuses.end(), update.arenas().begin(), update.arenas().end());
    for (const pb::ArenaRevocations& revocations : update.revocations()) {
      last_revocations = revocations;
    }
  } else {
    pb::SessionResponseBatch batch;
    ASSERT_TRUE(batch.ParseFromString(Bytes(message)));
    for (const pb::SessionOpened& opened : batch.opened()) {
      handles_.at(opened.handle()).opened = opened;
    }
    for (const pb::CommandOutcome& outcome : batch.outcomes()) {
      EXPECT_TRUE(
          handles_.at(outcome.handle()).outcomes.emplace(outcome.sequence(), outcome).second)
          << "second outcome for sequence " << outcome.sequence();
    }
    for (const pb::SessionClosed& closed : batch.closed()) {
      Handle& handle = handles_.at(closed.handle());
      handle.closed = handle.closed.value_or(closed);
    }
  }
}

}  // namespace tickarena
