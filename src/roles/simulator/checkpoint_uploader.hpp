#pragma once

#include <deque>
#include <map>
#include <memory>

#include "base/environment.hpp"
#include "roles/simulator/leader_links.hpp"
#include "simulation/world/frame_producer.hpp"

namespace tickarena {

/// Turns copies of replica states into checkpoints on TaskQueue::kBackground, reports their
/// digests, and uploads those that a leader asks for.
class CheckpointUploader {
 public:
  CheckpointUploader(Environment& environment, LeaderLinks& leaders)
      : environment_(environment), leaders_(leaders) {}

  /// Returns false while too many copies wait. The replica then ignores a checkpoint request, and
  /// the leader asks again later.
  [[nodiscard]] bool has_capacity() const;
  void add_state(const ReplicaKey& key, std::shared_ptr<const FrameProducer> state);
  void handle_upload_request(const pb::CheckpointUploadRequest& request);
  /// Drops all checkpoints, including those that are being made or compressed.
  void discard_checkpoints();
  /// Drops expired checkpoints, and returns the next deadline.
  Instant poll(Instant now);

 private:
  struct Checkpoint {
    ReplicaKey key;
    Tick tick;
    Bytes data;
    uint64_t digest = 0;
    Instant expiry_time;
  };

  void report_checkpoint(ArenaId arena_id, const std::shared_ptr<Checkpoint>& checkpoint);

  Environment& environment_;
  LeaderLinks& leaders_;
  size_t waiting_copy_count_ = 0;
  /// Increases to void the results of running tasks.
  uint64_t discard_count_ = 0;
  std::map<ArenaId, std::shared_ptr<Checkpoint>> checkpoints_;
  std::deque<std::pair<Instant, ArenaId>> expiry_queue_;
};

}  // namespace tickarena
