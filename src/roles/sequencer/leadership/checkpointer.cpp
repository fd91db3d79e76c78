#include "roles/sequencer/leadership/checkpointer.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "base/compression.hpp"
#include "base/coverage.hpp"
#include "base/hash.hpp"
#include "base/random.hpp"
#include "cluster/simulator_load.hpp"
#include "history/records/history_chunk.hpp"

namespace tickarena {
namespace {

/// The computation that a rebuild replays after loading the newest checkpoint.
constexpr Duration kReplayCostTarget = 1s;
/// A costly arena stores a checkpoint only per kCostlyIntervalTickCount ticks, which saves disk
/// space, as long as those take at most kReplayCostMax.
constexpr uint64_t kCostlyIntervalTickCount = 5 * kTicksPerSecond;
constexpr Duration kReplayCostMax = 1500ms;
/// The target for a hot arena while its leader stays. A round costs about 1% of it.
constexpr Duration kCachedReplayCostTarget = 300ms;
constexpr uint64_t kIntervalTickCountMin = 10;
/// A new replica replays up to this many ticks without a round of its own.
constexpr uint64_t kRecentTickCountMax = kTicksPerSecond;
/// It waits this long for that round, and then starts from an older checkpoint.
constexpr uint64_t kRequestTimeoutTickCount = 2 * kTicksPerSecond;
constexpr uint64_t kRoundTimeoutTickCountMin = 3 * kTicksPerSecond;
constexpr uint64_t kRoundTimeoutTickCountMax = 60 * kTicksPerSecond;
/// Orders the check of an upload behind reads in the background queue.
constexpr Duration kUploadCheckDelay = 500ms;

}  // namespace

Checkpointer::Checkpointer(LeaderContext& context, const pb::ArenaRecord& arena,
                           HashVerifier& verifier)
    : context_(context),
      arena_(arena),
      verifier_(verifier),
      round_timeout_tick_count_(kRoundTimeoutTickCountMin) {}

uint64_t Checkpointer::get_interval_tick_count(Duration tick_cost) const {
  tick_cost = std::max<Duration>(tick_cost, 1us);
  const auto affordable_count = std::clamp<uint64_t>(
      kCostlyIntervalTickCount, kReplayCostTarget / tick_cost, kReplayCostMax / tick_cost);
  const uint64_t mean_count = std::min<uint64_t>(std::max(affordable_count, kIntervalTickCountMin),
                                                 context_.node.options.checkpoint_interval_ticks);
  // Between 0.5 and 1.5 times the mean, so that arenas that started together do not stay in step.
  const uint64_t fraction = mix_bits(arena_.arena_id() ^ get_checkpoint_tick(arena_).value) % 1024;
  return mean_count / 2 + mean_count * fraction / 1024;
}

bool Checkpointer::start_round_if_due(Tick tick, Duration tick_cost, Tick minimum_tick) {
  if (std::optional<pb::CheckpointUpload> upload =
          std::exchange(round_.early_upload, std::nullopt)) {
    add_upload(*upload);
  }
  const Tick checkpoint_tick = get_checkpoint_tick(arena_);
  if (cached_states_.back().tick() != 0 && Tick{cached_states_.back().tick()} <= checkpoint_tick) {
    cached_states_ = {};
  }
  const Tick newest_tick = std::max(checkpoint_tick, Tick{cached_states_.back().tick()});
  const auto is_stored_round_due = [&] {
    return (checkpoint_tick < minimum_tick && tick >= minimum_tick) ||
           tick.value - checkpoint_tick.value >= get_interval_tick_count(tick_cost);
  };
  bool is_stored = false;
  if (round_.tick > newest_tick) {
    if (tick.value - round_.tick.value < round_timeout_tick_count_) {
      return false;
    }
    record_coverage("sequencer.checkpoint_retry");
    round_timeout_tick_count_ = std::min(2 * round_timeout_tick_count_, kRoundTimeoutTickCountMax);
    is_stored = round_.is_stored || is_stored_round_due();
  } else {
    is_stored = is_stored_round_due();
    if (!is_stored && newest_tick >= requested_tick_ &&
        (tick_cost < kHotTickCost ||
         tick.value - newest_tick.value <
             std::max<uint64_t>(kCachedReplayCostTarget / tick_cost, kIntervalTickCountMin))) {
      return false;
    }
    round_timeout_tick_count_ = kRoundTimeoutTickCountMin;
  }
  round_ = {.tick = tick, .is_stored = is_stored};
  return true;
}

bool Checkpointer::request_recent_checkpoint(uint32_t memory_kib) {
  // Only a replay of a disputed tick can show that the majority was wrong.
  if (verifier_.has_diverged_replica() || verifier_.is_tied() ||
      std::ranges::any_of(arena_.fences(), [&](const pb::FencedReplica& fence) {
        return Tick{fence.tick()} > get_checkpoint_tick(arena_);
      })) {
    return false;
  }
  const Tick committed_tick = get_committed_tick(arena_);
  const pb::BaseState* cached_state = find_cached_state(get_verified_tick(arena_));
  const Tick newest_tick =
      cached_state != nullptr ? Tick{cached_state->tick()} : get_checkpoint_tick(arena_);
  // A request that has timed out is not renewed before some round has finished.
  if (newest_tick >= requested_tick_ &&
      committed_tick.value > std::max(newest_tick.value + kRecentTickCountMax,
                                      requested_tick_.value + kRequestTimeoutTickCount) &&
      context_.node.admissions.try_reserve_checkpoint(memory_kib,
                                                      context_.node.environment.get_time())) {
    record_coverage("sequencer.checkpoint_requested");
    requested_tick_ = committed_tick;
  }
  return newest_tick < requested_tick_ &&
         committed_tick.value < requested_tick_.value + kRequestTimeoutTickCount;
}

const pb::BaseState* Checkpointer::find_cached_state(Tick last_tick) const {
  for (const pb::BaseState& state : cached_states_ | std::views::reverse) {
    if (Tick{state.tick()} <= last_tick && Tick{state.tick()} > get_checkpoint_tick(arena_)) {
      return &state;
    }
  }
  return nullptr;
}

void Checkpointer::add_digest(NodeId node_id, const pb::CheckpointDigest& digest) {
  if (Tick{digest.tick()} != round_.tick) {
    return;
  }
  const auto outcome = round_.digests.add_vote(round_.tick, {digest.replica_id()}, digest.digest());
  if (!round_.verified_digest && outcome.match != nullptr) {
    round_.verified_digest = digest.digest();
    pb::LeaderMessage message;
    message.mutable_upload_request()->set_arena_id(digest.arena_id());
    message.mutable_upload_request()->set_log_generation(context_.get_generation().value);
    message.mutable_upload_request()->set_tick(digest.tick());
    context_.node.network.send(node_id, Channel::kReplica, message);
  }
  for (const auto& vote : round_.digests.get_votes()) {
    if (round_.verified_digest && vote.value != *round_.verified_digest) {
      record_coverage("sequencer.checkpoint_digest_differs");
      verifier_.mark_diverged(vote.replica_id, round_.tick);
    }
  }
}

void Checkpointer::add_upload(pb::CheckpointUpload& upload) {
  if (Tick{upload.tick()} != round_.tick || !round_.verified_digest || round_.has_upload) {
    return;
  }
  if (verifier_.get_verified_tick() < round_.tick) {
    round_.early_upload = std::move(upload);
    return;
  }
  round_.has_upload = true;
  pb::CheckpointRecord checkpoint;
  checkpoint.set_tick(round_.tick.value);
  checkpoint.set_digest(*round_.verified_digest);
  auto data = std::make_shared<Bytes>(std::move(*upload.mutable_data()));
  auto is_valid = std::make_shared<bool>();
  Environment& environment = context_.node.environment;
  environment.run_task(
      TaskQueue::kBackground, environment.get_time() + kUploadCheckDelay,
      [data, is_valid, digest = checkpoint.digest()] {
        const Result<Bytes> content = decompress_blob(*data);
        *is_valid = content && hash_bytes(*content) == digest;
      },
      [this, token = lifetime_.get_token(), data, is_valid, checkpoint,
       is_stored = round_.is_stored] {
        if (token.expired()) {
          return;
        }
        if (*is_valid && is_stored) {
          store_checkpoint(checkpoint, *data);
        } else if (*is_valid) {
          cache_checkpoint(checkpoint, std::move(*data));
        } else {
          record_coverage("sequencer.checkpoint_upload_invalid");
          spdlog::warn("arena {}: the uploaded checkpoint of tick {} lacks the verified digest",
                       arena_.arena_id(), checkpoint.tick());
        }
      });
}

void Checkpointer::cache_checkpoint(const pb::CheckpointRecord& checkpoint, Bytes data) {
  if (round_.tick.value == checkpoint.tick() && verifier_.get_verified_tick() >= round_.tick) {
    record_coverage("sequencer.checkpoint_cached");
    std::swap(cached_states_.front(), cached_states_.back());
    cached_states_.back().set_tick(checkpoint.tick());
    cached_states_.back().set_digest(checkpoint.digest());
    cached_states_.back().set_data(std::move(data));
  }
}

void Checkpointer::store_checkpoint(const pb::CheckpointRecord& checkpoint, ByteView data) {
  const ArenaId arena_id{arena_.arena_id()};
  const std::string name = get_checkpoint_name(arena_id, {checkpoint.tick()});
  context_.blobs.store_checkpoint(
      name, data,
      [this, token = lifetime_.get_token(), blobs = context_.blobs.shared_from_this(), arena_id,
       name, checkpoint](const Result<void>& result) {
        // Logging only the current round keeps the logged ticks in ascending order. A replica that
        // starts from the checkpoint cannot report earlier hashes, so they must be verified.
        if (result && !token.expired() && round_.tick.value == checkpoint.tick() &&
            verifier_.get_verified_tick() >= round_.tick) {
          *context_.add_record(arena_id).mutable_checkpoint() = checkpoint;
        } else {
          blobs->remove(name);
        }
      });
}

}  // namespace tickarena
