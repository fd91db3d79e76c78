#include "roles/sequencer/offload/offloader.hpp"

#include <algorithm>
#include <ranges>

#include "cluster/store_buckets.hpp"
#include "history/records/stored_blobs.hpp"

namespace tickarena {
namespace {

/// Per sweep, of the resident and of the archived arenas.
constexpr int kSweptArenaCountMax = 256;
/// The sweeps pause while this many arenas wait for an upload.
constexpr size_t kQueuedArenaCountMax = 256;
/// Per partition. Each one holds a pack, or a blob, in memory.
constexpr size_t kUploadJobCountMax = 4;
constexpr size_t kRecallCountMax = 4;
/// Of one job for a resident arena, which may be archived before a long job ends.
constexpr size_t kJobBlobCountMax = 256;
constexpr Duration kUnreadableBlobRetryDelay = 10s;

/// Returns the first tick of the newest stored segment, or 0. Older segments are uploaded first and
/// recalled last.
uint64_t find_newest_stored_segment(const pb::ArenaRecord& arena) {
  for (const pb::Pack& pack : std::views::reverse(arena.packs())) {
    for (const uint64_t blob_id : std::views::reverse(pack.blob_ids())) {
      if (get_blob_kind(blob_id) == BlobKind::kSegment) {
        return get_blob_number(blob_id);
      }
    }
  }
  return 0;
}

/// Returns 0 if all wake blobs are local.
uint64_t find_newest_stored_wake_blob(const pb::ArenaRecord& arena) {
  const WakeBlobs wake_blobs(arena);
  uint64_t newest_id = 0;
  for (const pb::Pack& pack : arena.packs()) {
    for (const uint64_t blob_id : pack.blob_ids()) {
      newest_id = wake_blobs.contains(blob_id) ? std::max(newest_id, blob_id) : newest_id;
    }
  }
  return newest_id;
}

}  // namespace

void Offloader::run_maintenance() {
  proposer_.retry_proposals();
  deleter_.continue_deletions();
  loss_recorder_.update_losses();
  for (auto& [arena_id, job] : uploads_) {
    job.retry_upload();
  }
  const Instant now = context_.node.environment.get_time();
  std::erase_if(retry_times_, [&](const auto& entry) { return now >= entry.second; });
  sweep_resident_arenas();
  sweep_archived_arenas();
  start_uploads();
}

bool Offloader::register_origin() {
  if (origin_index_ || has_proposed_origin_) {
    return origin_index_.has_value();
  }
  const LogHost& log_host = context_.node.log_host;
  const std::optional<PartitionStatus> status = log_host.get_status(context_.partition_id);
  if (!status || log_host.get_history_id() == kNoHistory) {
    return false;
  }
  pb::PackChange change;
  pb::PackOrigin& origin = *change.mutable_added_origin();
  origin.set_log_generation(raft::get_generation(context_.term));
  origin.set_instance_digest(context_.node.options.offload.instance_digest);
  origin.set_key_prefix(
      fmt::format("{:016x}/{:016x}/{}/{}-{:x}{}/", log_host.get_history_id().value,
                  origin.instance_digest(), context_.partition_id, origin.log_generation(),
                  status->log_id.value, context_.blobs.get_pack_store().format_key_tag()));
  const auto find_index = [this, key_prefix = origin.key_prefix()] {
    origin_index_ = context_.state.get_table().get_pack_registry().find_origin_index(key_prefix);
  };
  find_index();
  if (!origin_index_) {
    has_proposed_origin_ = true;
    proposer_.propose_change({}, std::move(change), find_index);
  }
  return origin_index_.has_value();
}

void Offloader::sweep_resident_arenas() {
  const auto& arenas = context_.state.get_arenas();
  auto position = arenas.upper_bound(swept_resident_id_);
  for (int count = 0; count < kSweptArenaCountMax && position != arenas.end();
       ++count, ++position) {
    const auto& [arena_id, arena] = *position;
    swept_resident_id_ = arena_id;
    if (queued_arena_ids_.size() < kQueuedArenaCountMax && has_enough_old_segments(arena)) {
      queued_arena_ids_.insert(arena_id);
    }
    if (!arena.packs().empty() && recalled_arena_ids_.size() < kRecallCountMax &&
        !recalled_arena_ids_.contains(arena_id) && !retry_times_.contains(arena_id)) {
      recall_wake_blob(arena_id);
    }
  }
  if (position == arenas.end()) {
    swept_resident_id_ = {};
    std::erase_if(local_archival_counts_,
                  [&](const auto& entry) { return !arenas.contains(entry.first); });
  }
}

void Offloader::sweep_archived_arenas() {
  if (queued_arena_ids_.size() >= kQueuedArenaCountMax) {
    return;
  }
  int count = 0;
  const ArenaId after_arena_id = std::exchange(swept_archived_id_, {});
  context_.state.get_catalog().visit_arenas(after_arena_id, "", [&](const auto& arena) {
    const ArenaId arena_id{arena.description().arena_id()};
    if (is_eviction_due(arena)) {
      queued_arena_ids_.insert(arena_id);
    }
    const bool continues = ++count < kSweptArenaCountMax;
    swept_archived_id_ = continues ? ArenaId{} : arena_id;
    return continues;
  });
}

bool Offloader::has_enough_old_segments(const pb::ArenaRecord& arena) const {
  const int count_min = context_.node.options.offload.segment_count_min;
  if (arena.missing_blob_count() != 0 || arena.segment_first_ticks_size() < count_min) {
    return false;
  }
  const int index = WakeBlobs(arena).get_first_segment_index() - count_min;
  return index >= 0 && arena.segment_first_ticks(index) > find_newest_stored_segment(arena);
}

bool Offloader::is_eviction_due(const pb::ArchivedArena& arena) const {
  // One clock suffices, because an early eviction loses nothing.
  const auto period = context_.node.options.offload.local_period;
  const auto unix_time = context_.node.environment.get_wall_time().time_since_epoch();
  return !arena.has_stored_record() &&
         (period == 0s || (unix_time - period).count() >= arena.used_at_unix_s());
}

void Offloader::start_uploads() {
  if (const ClusterClient& cluster = context_.node.cluster;
      queued_arena_ids_.empty() ||
      is_bucket_refused(cluster.get_description().object_store_bucket(),
                        group_by_bucket(cluster.get_map()))) {
    return;
  }
  while (!queued_arena_ids_.empty() && uploads_.size() < kUploadJobCountMax && register_origin()) {
    const ArenaId arena_id = queued_arena_ids_.extract(queued_arena_ids_.begin()).value();
    if (!uploads_.contains(arena_id) && !retry_times_.contains(arena_id)) {
      start_upload(arena_id);
    }
  }
}

void Offloader::start_upload(ArenaId arena_id) {
  const auto add_job = [&]() -> UploadJob& {
    const auto on_finished = [this, arena_id](bool has_read_blobs) {
      uploads_.erase(arena_id);
      if (!has_read_blobs) {
        retry_times_[arena_id] = context_.node.environment.get_time() + kUnreadableBlobRetryDelay;
      }
      start_uploads();
    };
    return uploads_
        .try_emplace(arena_id, context_, proposer_, origin_index_.value(), arena_id, on_finished)
        .first->second;
  };
  if (const pb::ArenaRecord* arena = context_.state.find_arena(arena_id);
      arena != nullptr && has_enough_old_segments(*arena)) {
    std::vector<std::string> names = list_local_blobs(*arena);
    const WakeBlobs wake_blobs(*arena);
    // A job that cannot read a lost blob would be repeated forever, and never reach the later ones.
    const std::set<std::string>& lost_names = context_.blobs.get_lost_names();
    std::erase_if(names, [&](const std::string& name) {
      return wake_blobs.contains(get_blob_id(name)) || lost_names.contains(name);
    });
    names.resize(std::min(names.size(), kJobBlobCountMax));
    if (!names.empty()) {
      add_job().upload_blobs(std::move(names));
    }
  } else if (const auto archived = context_.state.get_catalog().find_arena(arena_id);
             archived && is_eviction_due(*archived)) {
    add_job().upload_archived_arena(archived->archival_count());
  }
}

void Offloader::recall_wake_blob(ArenaId arena_id) {
  recalled_arena_ids_.erase(arena_id);
  const pb::ArenaRecord* arena = context_.state.find_arena(arena_id);
  if (arena == nullptr || !arena->is_awake() ||
      local_archival_counts_[arena_id] == arena->archival_count()) {
    return;
  }
  const uint64_t blob_id = find_newest_stored_wake_blob(*arena);
  if (blob_id == 0) {
    local_archival_counts_[arena_id] = arena->archival_count();
    return;
  }
  recalled_arena_ids_.insert(arena_id);
  context_.blobs.read_frame(
      get_blob_name(arena_id, blob_id),
      [this, token = lifetime_.get_token(), arena_id, blob_id](Result<Bytes> frame) {
        if (token.expired()) {
          return;
        }
        if (!frame) {
          recalled_arena_ids_.erase(arena_id);
          retry_times_[arena_id] = context_.node.environment.get_time() + kUnreadableBlobRetryDelay;
          return;
        }
        pb::PackChange change;
        change.mutable_recall()->set_blob_id(blob_id);
        change.mutable_recall()->set_frame(std::move(*frame));
        proposer_.propose_change(arena_id, std::move(change),
                                 [this, arena_id] { recall_wake_blob(arena_id); });
      });
}

}  // namespace tickarena
