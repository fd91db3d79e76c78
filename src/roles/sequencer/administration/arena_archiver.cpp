#include "roles/sequencer/administration/arena_archiver.hpp"

#include <spdlog/spdlog.h>

#include "base/coverage.hpp"
#include "cluster/wall_clocks.hpp"
#include "history/records/history_chunk.hpp"
#include "roles/sequencer/state/lost_blobs.hpp"

namespace tickarena {
namespace {

/// Per sweep, of the resident and of the archived arenas.
constexpr int kExaminedArenaCountMax = 256;
/// No archival is proposed while this many arenas are moving or blobs are being written.
constexpr size_t kPendingWriteCountMax = 64;
/// Every member serializes and writes the record, so a leader's node archives at most 8 MiB/s, and
/// at once what it may archive in kArchivalBurst.
constexpr Duration kArchivalTimePerByte = Duration(1s) / (8 << 20);
constexpr Duration kArchivalBurst = 250ms;
/// Per partition. A further request is refused.
constexpr size_t kDeferredRequestCountMax = 65'536;
/// An import or restore that has not uploaded all blobs after this time is deleted.
constexpr std::chrono::seconds kIncompleteArenaRetention = 24h;
/// A checkpoint that could not be read is not used for a trim during this time.
constexpr Duration kTrimRetryDelay = 5min;

}  // namespace

ArenaArchiver::ArenaArchiver(LeaderContext& context, const LiveArenas& live_arenas,
                             BulkProposer& bulk_proposer)
    : context_(context), live_arenas_(live_arenas), bulk_proposer_(bulk_proposer) {}

bool ArenaArchiver::is_record_ready(ArenaId arena_id) const {
  return !moving_arena_ids_.contains(arena_id) && !can_load(arena_id) && !needs_recheck(arena_id);
}

bool ArenaArchiver::use_arena(ArenaId arena_id, bool wakes) {
  if (!is_record_ready(arena_id)) {
    return false;
  }
  // The next sweep that finds the arena unused starts its delay.
  use_times_.erase(arena_id);
  return !wakes || prefetcher_.is_ready(arena_id);
}

bool ArenaArchiver::defer_request(ArenaId arena_id, Task request, FailureHandler on_failed) {
  if (is_record_ready(arena_id)) {
    return prefetcher_.defer_request(arena_id, {std::move(request), std::move(on_failed)});
  }
  if (deferred_request_count_ >= kDeferredRequestCountMax) {
    return false;
  }
  ++deferred_request_count_;
  deferred_requests_[arena_id].push_back({std::move(request), std::move(on_failed)});
  if (!needs_recheck(arena_id)) {
    load_arena(arena_id);
  } else if (moving_arena_ids_.insert(arena_id).second) {
    context_.blobs.recheck_losses(arena_id, [this, token = lifetime_.get_token(), arena_id] {
      if (!token.expired()) {
        finish_change(arena_id);
        context_.node.flush();
      }
    });
  }
  return true;
}

bool ArenaArchiver::needs_recheck(ArenaId arena_id) const {
  return context_.blobs.has_outdated_loss(arena_id) && !live_arenas_.contains(arena_id);
}

bool ArenaArchiver::can_load(ArenaId arena_id) const {
  return context_.state.get_catalog().contains(arena_id) &&
         !context_.state.find_lost_record(arena_id);
}

void ArenaArchiver::load_arena(ArenaId arena_id) {
  if (!can_load(arena_id) || !moving_arena_ids_.insert(arena_id).second) {
    return;
  }
  context_.blobs.read_record(
      arena_id, context_.state.get_catalog().find_arena(arena_id).value().archival_count(),
      [this, token = lifetime_.get_token(), arena_id](Result<pb::ArenaRecord> arena) {
        if (token.expired()) {
          return;
        }
        if (arena) {
          record_coverage("sequencer.arena_loaded");
          pb::ControlRecord record;
          record.set_arena_id(arena_id.value);
          *record.mutable_loaded_record() = std::move(*arena);
          bulk_proposer_.add_record(record);
          return;
        }
        moving_arena_ids_.erase(arena_id);
        if (!is_object_store_error(arena.error().message)) {
          spdlog::warn("arena {}: cannot load its record: {}", arena_id, arena.error().message);
        } else if (arena.error().code == ErrorCode::kUnavailable) {
          fail_deferred_requests(arena_id, arena.error());
        }
      });
}

void ArenaArchiver::fail_deferred_requests(ArenaId arena_id, const Error& error) {
  if (const auto entry = deferred_requests_.find(arena_id); entry != deferred_requests_.end()) {
    deferred_request_count_ -= std::erase_if(entry->second, [&](const DeferredRequest& request) {
      if (request.on_failed) {
        request.on_failed(error);
      }
      return request.on_failed != nullptr;
    });
    if (entry->second.empty()) {
      deferred_requests_.erase(entry);
    }
  }
}

void ArenaArchiver::finish_change(ArenaId arena_id) {
  moving_arena_ids_.erase(arena_id);
  if (!deferred_requests_.contains(arena_id)) {
    return;
  }
  if (can_load(arena_id)) {
    record_coverage("sequencer.request_during_archival");
  }
  // Without the record, those whose clients still wait are deferred again, which starts a load.
  const auto requests = std::move(deferred_requests_.extract(arena_id).mapped());
  deferred_request_count_ -= requests.size();
  for (const DeferredRequest& request : requests) {
    request.run();
  }
}

void ArenaArchiver::sweep_arenas() {
  prefetcher_.run_maintenance();
  const PartitionStatus status =
      context_.node.log_host.get_status(context_.partition_id).value_or(PartitionStatus{});
  // Repeats the loads that failed, and ends the wait for a deleted arena or a lost record.
  for (auto entry = deferred_requests_.begin(); entry != deferred_requests_.end();) {
    if (const ArenaId arena_id = (entry++)->first; !moving_arena_ids_.contains(arena_id)) {
      finish_change(arena_id);
    } else if (status.lacks_majority_with_space) {
      fail_deferred_requests(
          arena_id, {ErrorCode::kOverloaded,
                     fmt::format("arena_id={} cannot be loaded, because partition_id={} has no "
                                 "majority with free disk space; delete arenas or add space",
                                 arena_id, context_.partition_id)});
    }
  }
  // Only the record tells which ticks a lost blob held.
  for (const pb::LostBlob& blob : describe_lost_blobs(context_.state, context_.blobs)) {
    load_arena({blob.arena_id()});
  }
  const Instant now = context_.node.environment.get_time();
  majority_unix_s_ = find_majority_unix_s(context_.node.cluster.get_map(), status.voter_ids);
  majority_unix_s_max_ =
      find_majority_unix_s_max(context_.node.cluster.get_map(), status.voter_ids);
  std::erase_if(trim_retry_times_, [&](const auto& entry) { return now >= entry.second; });
  const ArenaRecords& arenas = context_.state.get_arenas();
  auto position = arenas.upper_bound(swept_resident_id_);
  for (int count = 0;
       count < kExaminedArenaCountMax && position != arenas.end() &&
       moving_arena_ids_.size() + context_.blobs.get_pending_write_count() < kPendingWriteCountMax;
       ++count, ++position) {
    swept_resident_id_ = position->first;
    sweep_resident_arena(position->second, now);
  }
  if (position == arenas.end()) {
    swept_resident_id_ = {};
  }
  sweep_archived_arenas();
}

void ArenaArchiver::sweep_resident_arena(const pb::ArenaRecord& arena, Instant now) {
  const ArenaId arena_id{arena.arena_id()};
  if (moving_arena_ids_.contains(arena_id)) {
    return;
  }
  trim_history(arena);
  if (live_arenas_.contains(arena_id)) {
    use_times_.erase(arena_id);
    return;
  }
  const Instant use_time = use_times_.try_emplace(arena_id, now).first->second;
  // An archival stores the time of last use, which the local clock alone must not decide.
  if (now - use_time < context_.node.options.archival_delay || majority_unix_s_max_ == 0) {
    return;
  }
  const bool lacks_blobs = arena.missing_blob_count() != 0 ||
                           !describe_lost_blobs(context_.state, context_.blobs, arena_id).empty();
  if (lacks_blobs && !is_expired(arena)) {
    if (arena.missing_blob_count() != 0) {
      spdlog::warn("arena {} is an unfinished import or restore; repeat that, or delete the arena",
                   arena_id);
      use_times_.erase(arena_id);
    }
    return;
  }
  Instant& archival_time = context_.node.next_archival_time;
  if (now < archival_time) {
    return;
  }
  archival_time = std::max(archival_time, now - kArchivalBurst) +
                  static_cast<int64_t>(arena.ByteSizeLong()) * kArchivalTimePerByte;
  if (is_expired(arena)) {
    spdlog::info("arena {} is deleted, because it was last used at unix_s={}", arena_id,
                 arena.used_at_unix_s());
  }
  record_coverage("sequencer.archival");
  use_times_.erase(arena_id);
  pb::ArenaArchival archival;
  archival.set_revision(get_revision(arena));
  archival.set_unix_s(get_unix_s_max());
  archival.set_is_expired(is_expired(arena));
  archival.set_retains_blob_digests(archival.is_expired());
  propose_archival(arena_id, archival);
}

void ArenaArchiver::propose_archival(ArenaId arena_id, const pb::ArenaArchival& archival) {
  if (!context_.blobs.get_pack_store().is_configured() ||
      context_.node.options.offload.local_period != 0s) {
    *context_.add_record(arena_id).mutable_archival() = archival;
    moving_arena_ids_.insert(arena_id);
    return;
  }
  // The eviction that follows frees the arena's space, so this must also commit on full disks.
  pb::SequencerEntry entry;
  context_.set_entry_header(entry);
  entry.set_deadline_ns(to_nanoseconds(context_.node.environment.get_time()));
  pb::ControlRecord& record = *entry.add_records();
  record.set_arena_id(arena_id.value);
  *record.mutable_archival() = archival;
  if (context_.node.log_host.propose_deletion(context_.partition_id, entry.SerializeAsString())) {
    moving_arena_ids_.insert(arena_id);
  }
}

void ArenaArchiver::sweep_archived_arenas() {
  const std::chrono::seconds retention = context_.node.options.arena_retention;
  if (retention == 0s && context_.node.options.history_retention_ticks == 0) {
    return;
  }
  int count = 0;
  const ArenaId after_arena_id = std::exchange(swept_archived_id_, {});
  pb::SequencerEntry expiries;
  context_.set_entry_header(expiries);
  context_.state.get_catalog().visit_arenas(after_arena_id, "", [&](const auto& arena) {
    const ArenaId arena_id{arena.description().arena_id()};
    if (retention != 0s && arena.description().experiment_count() == 0 &&
        has_outlived(arena.used_at_unix_s(), retention) && !moving_arena_ids_.contains(arena_id)) {
      pb::ControlRecord& record = *expiries.add_records();
      record.set_arena_id(arena_id.value);
      record.mutable_archival()->set_unix_s(arena.used_at_unix_s());
      record.mutable_archival()->set_expired_archival_count(arena.archival_count());
    } else if (is_trim_due(arena)) {
      // Only the record names the blobs to delete.
      load_arena(arena_id);
    }
    const bool continues =
        ++count < kExaminedArenaCountMax && moving_arena_ids_.size() < kPendingWriteCountMax;
    swept_archived_id_ = continues ? ArenaId{} : arena_id;
    return continues;
  });
  // Unlike a pending record, this entry also commits on full disks.
  if (!expiries.records().empty() && context_.node.log_host.propose_deletion(
                                         context_.partition_id, expiries.SerializeAsString())) {
    for (const pb::ControlRecord& record : expiries.records()) {
      spdlog::info("arena {} is deleted, because it was last used at unix_s={}", record.arena_id(),
                   record.archival().unix_s());
      moving_arena_ids_.insert(ArenaId{record.arena_id()});
    }
  }
}

bool ArenaArchiver::is_expired(const pb::ArenaRecord& arena) const {
  if (arena.missing_blob_count() != 0) {
    return has_outlived(arena.used_at_unix_s(), kIncompleteArenaRetention);
  }
  const std::chrono::seconds retention = context_.node.options.arena_retention;
  return retention != 0s && arena.experiments().empty() && arena.archival_count() != 0 &&
         arena.used_revision() == get_revision(arena) &&
         has_outlived(arena.used_at_unix_s(), retention);
}

bool ArenaArchiver::has_outlived(int64_t used_at_unix_s, std::chrono::seconds period) const {
  return get_unix_s_min() - period.count() > used_at_unix_s;
}

int64_t ArenaArchiver::get_unix_s_min() const {
  return std::min(get_local_unix_s(), majority_unix_s_);
}

int64_t ArenaArchiver::get_unix_s_max() const {
  return std::max(get_local_unix_s(), majority_unix_s_max_);
}

int64_t ArenaArchiver::get_local_unix_s() const {
  return context_.node.environment.get_wall_time().time_since_epoch().count();
}

bool ArenaArchiver::is_trim_due(ArenaId arena_id, Tick tick, Tick verified_tick) const {
  const uint64_t tick_count = context_.node.options.history_retention_ticks;
  return tick_count != 0 && tick.value + tick_count <= verified_tick.value &&
         !trim_retry_times_.contains({arena_id, tick});
}

bool ArenaArchiver::is_trim_due(const pb::ArchivedArena& arena) const {
  const pb::ArenaDescription& description = arena.description();
  return is_trim_due({description.arena_id()},
                     {std::max(arena.next_trim_tick(), description.first_tick())},
                     {description.verified_tick()});
}

void ArenaArchiver::trim_history(const pb::ArenaRecord& arena) {
  if (context_.node.options.history_retention_ticks == 0 || is_trimming_ ||
      arena.missing_blob_count() != 0) {
    return;
  }
  const ArenaId arena_id{arena.arena_id()};
  const auto& checkpoints = arena.kept_checkpoints();
  const auto position =
      std::find_if(checkpoints.rbegin(), checkpoints.rend(), [&](const pb::CheckpointRecord& kept) {
        return is_trim_due(arena_id, {kept.tick()}, get_verified_tick(arena)) &&
               can_trim_at(arena, {kept.tick()});
      });
  // While nothing commits, the same trim stays due.
  if (position == checkpoints.rend() ||
      std::ranges::any_of(context_.pending_records, &pb::ControlRecord::has_history_trim)) {
    return;
  }
  is_trimming_ = true;
  const pb::CheckpointRecord& checkpoint = *position;
  context_.blobs.read_frame(
      get_checkpoint_name(arena_id, {checkpoint.tick()}),
      [this, token = lifetime_.get_token(), arena_id, checkpoint](Result<Bytes> frame) {
        if (token.expired()) {
          return;
        }
        is_trimming_ = false;
        if (frame) {
          pb::HistoryTrim& trim = *context_.add_record(arena_id).mutable_history_trim();
          *trim.mutable_checkpoint() = checkpoint;
          trim.set_frame(std::move(*frame));
        } else {
          trim_retry_times_[{arena_id, {checkpoint.tick()}}] =
              context_.node.environment.get_time() + kTrimRetryDelay;
        }
      });
}

}  // namespace tickarena
