#include "roles/sequencer/fetch_service.hpp"

#include <algorithm>

#include "base/wire_fields.hpp"
#include "roles/sequencer/state/history_reader.hpp"

namespace tickarena {

void serve_fetch(PeerNetwork& network, NodeId node_id, const pb::FetchRequest& request,
                 PartitionBlobs& blobs, const pb::ArenaRecord& arena,
                 const pb::BaseState* cached_state) {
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

  if (request.has_base_state() && cached_state != nullptr) {
    respond(pb::FetchResponse::kBaseStateFieldNumber, cached_state->SerializeAsString());
  } else if (request.has_base_state()) {
    read_base_state(blobs, arena, {request.base_state().last_tick()},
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
