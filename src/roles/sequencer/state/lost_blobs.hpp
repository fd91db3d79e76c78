#pragma once

#include "proto/blob.pb.h"
#include "roles/sequencer/state/partition_state.hpp"

/// What the loss of a blob on every member means for its arena.
namespace tickarena {

using LostBlobs = google::protobuf::RepeatedPtrField<pb::LostBlob>;

/// A report has at most this many elements. The log names every lost blob.
inline constexpr int kReportedLostBlobCountMax = 32;

/// Reports the lost blobs of all arenas, or of one.
[[nodiscard]] LostBlobs describe_lost_blobs(const PartitionState& state,
                                            const PartitionBlobs& blobs,
                                            std::optional<ArenaId> arena_id = {});

/// Fails with kCorruptData if the arena is stopped and its replicas would need a lost blob.
Result<void> check_can_wake(const PartitionState& state, const PartitionBlobs& blobs,
                            ArenaId arena_id);

/// Wraps the callback of a read of the blob `name`, so that a loss names the arena and the ticks.
[[nodiscard]] PartitionBlobs::Callback explain_loss(const pb::ArenaRecord& arena,
                                                    std::string_view name,
                                                    PartitionBlobs::Callback on_read);

}  // namespace tickarena
