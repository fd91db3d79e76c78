#pragma once

#include "net/peer_network.hpp"
#include "proto/replica.pb.h"
#include "roles/sequencer/leadership/live_arena.hpp"
#include "roles/sequencer/storage/partition_blobs.hpp"

namespace tickarena {

/// Answers a simulator's request for a base state or for committed ticks of `arena`.
/// `live_arena` is null for an arena that is not in use.
void serve_fetch(PeerNetwork& network, NodeId node_id, const pb::FetchRequest& request,
                 PartitionBlobs& blobs, const pb::ArenaRecord& arena, LiveArena* live_arena);

void send_fetch_error(PeerNetwork& network, NodeId node_id, uint64_t request_id,
                      const Error& error);

}  // namespace tickarena
