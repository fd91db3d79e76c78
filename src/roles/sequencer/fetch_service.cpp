#include "roles/sequencer/fetch_service.hpp"

#include <algorithm>

#include "base/wire_fields.hpp"
#include "history/records/history_chunk.hpp"
#include "roles/sequencer/state/history_reader.hpp"

namespace tickarena {
namespace {

/// A `last_tick` beyond the committed tick asks for a recent state, for a new replica.
void serve_base_state(PartitionBlobs& blobs, const pb::ArenaRecord& arena, LiveArena* live_arena,
                      Tick last_tick, const std::function<void(Result<pb::BaseState>)>& respond) {
  if (last_tick > get_committed_tick(arena)) {
    if (live_arena != nullptr && live_arena->request_recent_checkpoint()) {
      // The simulator repeats the request.
      respond(make_error(ErrorCode::kUnavailable, "a checkpoint of arena_id={} is in progress",
                         arena.arena_id()));
      return;
    }
    // A replica cannot report the ticks up to its base state, so no later leader may need them.
    last_tick = get_verified_tick(arena);
  }
  if (const pb::BaseState* cached_state =
          live_arena == nullptr ? nullptr
                                : live_arena->get_checkpointer().find_cached_state(last_tick)) {
    respond(*cached_state);
  } else {
    read_base_state(blobs, arena, last_tick, respond);
  }
}

}  // namespace

void serve_fetch(PeerNetwork& network, NodeId node_id, const pb::FetchRequest& request,
                 PartitionBlobs& blobs, const pb::ArenaRecord& arena, LiveArena* live_arena) {
  const Lane lane = request.tick_range().is_urgent() ? Lane::kLive : Lane::kBulk;
  auto respond = [&network, node_id, lane, incarnation = network.get_incarnation(node_id),
                  request_id = request.request_id()](int field_number, const Result<Bytes>& body) {
    // A restarted simulator reuses request ids.
    if (network.get_incarnation(node_id) != incarnation) {
      return;
    }
    if (!body) {
      send_fetch_error(network, node_id, request_id, body.error());
      return;
    }
    pb::FetchResponse header;
    header.set_request_id(request_id);
    Bytes response = header.SerializeAsString();
    append_wire_field(response, field_number, *body);
    Bytes message;
    append_wire_field(message, pb::LeaderMessage::kFetchResponseFieldNumber, response);
    network.send_bytes(node_id, Channel::kReplica, message, lane);
  };

  if (request.has_base_state()) {
    serve_base_state(blobs, arena, live_arena, {request.base_state().last_tick()},
                     [respond](const Result<pb::BaseState>& state) {
                       respond(
                           pb::FetchResponse::kBaseStateFieldNumber,
                           state.map([](const auto& value) { return value.SerializeAsString(); }));
                     });
  } else {
    read_history_page(blobs, arena,
                      {.first_tick = {std::max<uint64_t>(request.tick_range().first_tick(), 1)},
                       .last_tick = {request.tick_range().last_tick()}},
                      [respond](const Result<Bytes>& page) {
                        respond(pb::FetchResponse::kPageFieldNumber, page);
                      });
  }
}

void send_fetch_error(PeerNetwork& network, NodeId node_id, uint64_t request_id,
                      const Error& error) {
  pb::LeaderMessage message;
  message.mutable_fetch_response()->set_request_id(request_id);
  message.mutable_fetch_response()->set_error(error.message);
  network.send(node_id, Channel::kReplica, message);
}

}  // namespace tickarena
