#pragma once

#include "net/peer_network.hpp"
#include "proto/replica.pb.h"
#include "roles/sequencer/storage/partition_blobs.hpp"

namespace tickarena {

/// Answers a simulator's request for a base state or for committed ticks of `arena`.
/// `cached_state`, unless null, answers a request for a base state.
void serve_fetch(PeerNetwork& network, NodeId node_id, const pb::FetchRequest& request,
                 PartitionBlobs& blobs, const pb::ArenaRecord& arena,
                 const pb::BaseState* cached_state);

void send_fetch_error(PeerNetwork& network, NodeId node_id, uint64_t request_id,
                      const Error& error);

}  // namespace tickarena
