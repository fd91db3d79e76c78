#include "roles/simulator/checkpoint_uploader.hpp"

#include "base/compression.hpp"
#include "base/hash.hpp"

namespace tickarena {
namespace {

constexpr size_t kWaitingCopyCountMax = 128;
constexpr Duration kRetentionTime = 3s;
/// Places this work behind the rebuilds that were requested up to this much later.
constexpr Duration kTaskSlack = 500ms;

}  // namespace

bool CheckpointUploader::has_capacity() const {
  return waiting_copy_count_ < kWaitingCopyCountMax;
}

void CheckpointUploader::add_state(const ReplicaKey& key,
                                   std::shared_ptr<const FrameProducer> state) {
  ++waiting_copy_count_;
  const auto checkpoint =
      std::make_shared<Checkpoint>(Checkpoint{.key = key, .tick = state->get_world().get_tick()});
  environment_.run_task(
      TaskQueue::kBackground, environment_.get_time() + kTaskSlack,
      [checkpoint, state = std::move(state)]() mutable {
        checkpoint->data = state->save();
        checkpoint->digest = hash_bytes(checkpoint->data);
        state.reset();
      },
      [this, checkpoint, discard_count = discard_count_] {
        --waiting_copy_count_;
        if (discard_count == discard_count_) {
          report_checkpoint(checkpoint->key.arena_id, checkpoint);
        }
      });
}

void CheckpointUploader::discard_checkpoints() {
  ++discard_count_;
  checkpoints_.clear();
}

void CheckpointUploader::report_checkpoint(ArenaId arena_id,
                                           const std::shared_ptr<Checkpoint>& checkpoint) {
  std::shared_ptr<Checkpoint>& newest = checkpoints_[arena_id];
  if (newest && std::pair(newest->key.generation, newest->tick) >
                    std::pair(checkpoint->key.generation, checkpoint->tick)) {
    return;
  }
  newest = checkpoint;
  checkpoint->expiry_time = environment_.get_time() + kRetentionTime;
  expiry_queue_.emplace_back(checkpoint->expiry_time, arena_id);
  pb::SimulatorMessage message;
  pb::CheckpointDigest& digest = *message.mutable_checkpoint_digest();
  write_replica_key(checkpoint->key, digest);
  digest.set_tick(checkpoint->tick.value);
  digest.set_digest(checkpoint->digest);
  leaders_.send_message(arena_id, message);
}

void CheckpointUploader::handle_upload_request(const pb::CheckpointUploadRequest& request) {
  const ArenaId arena_id{request.arena_id()};
  const auto entry = checkpoints_.find(arena_id);
  if (entry == checkpoints_.end() || entry->second->tick.value != request.tick() ||
      entry->second->key.generation.value != request.log_generation()) {
    return;
  }
  const auto message = std::make_shared<pb::SimulatorMessage>();
  environment_.run_task(
      TaskQueue::kBackground, environment_.get_time(),
      [message, checkpoint = std::move(entry->second)] {
        pb::CheckpointUpload& upload = *message->mutable_checkpoint_upload();
        write_replica_key(checkpoint->key, upload);
        upload.set_tick(checkpoint->tick.value);
        upload.set_data(compress_blob(checkpoint->data));
      },
      [this, arena_id, message, discard_count = discard_count_] {
        if (discard_count == discard_count_) {
          leaders_.send_message(arena_id, *message, Lane::kBulk);
        }
      });
  checkpoints_.erase(entry);
}

Instant CheckpointUploader::poll(Instant now) {
  for (; !expiry_queue_.empty() && expiry_queue_.front().first <= now; expiry_queue_.pop_front()) {
    const auto entry = checkpoints_.find(expiry_queue_.front().second);
    if (entry != checkpoints_.end() && entry->second->expiry_time <= now) {
      checkpoints_.erase(entry);
    }
  }
  return expiry_queue_.empty() ? kNever : expiry_queue_.front().first;
}

}  // namespace tickarena
