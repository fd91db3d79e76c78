#include "roles/sequencer/administration/wake_prefetcher.hpp"

#include <algorithm>

#include "history/records/blob_names.hpp"
#include "history/records/stored_blobs.hpp"

namespace tickarena {
namespace {

/// Per partition. A further request is refused.
constexpr size_t kPrefetchRequestCountMax = 65'536;
/// Of one round of reads. The replicas fetch any further blobs themselves.
constexpr size_t kPrefetchedBlobCountMax = 16;
constexpr Duration kPrefetchRetryDelay = 500ms;
constexpr Duration kPrefetchValidity = 5s;

/// Returns the newest stored blobs of `arena` that are, or are not, among its WakeBlobs.
std::vector<uint64_t> list_stored_blobs(const pb::ArenaRecord& arena, bool are_wake_blobs) {
  const WakeBlobs wake_blobs(arena);
  std::vector<uint64_t> blob_ids;
  for (const pb::Pack& pack : arena.packs()) {
    std::ranges::copy_if(pack.blob_ids(), std::back_inserter(blob_ids), [&](uint64_t blob_id) {
      return wake_blobs.contains(blob_id) == are_wake_blobs;
    });
  }
  std::ranges::sort(blob_ids, std::greater());
  blob_ids.resize(std::min(blob_ids.size(), kPrefetchedBlobCountMax));
  return blob_ids;
}

}  // namespace

bool WakePrefetcher::is_ready(ArenaId arena_id) const {
  const pb::ArenaRecord* arena = context_.state.find_arena(arena_id);
  if (arena == nullptr || arena->packs().empty() || arena->is_awake() || arena->is_suspended()) {
    return true;
  }
  const auto prefetch = prefetches_.find(arena_id);
  return prefetch != prefetches_.end()
             ? prefetch->second.running_count == 0 && !prefetch->second.store_error
             : list_stored_blobs(*arena, /*are_wake_blobs=*/true).empty();
}

bool WakePrefetcher::prepare_wake(ArenaId arena_id) {
  if (is_ready(arena_id)) {
    return true;
  }
  if (prefetches_.try_emplace(arena_id).second) {
    read_wake_blobs(arena_id);
  }
  return false;
}

bool WakePrefetcher::defer_request(ArenaId arena_id, Request request) {
  if (request_count_ >= kPrefetchRequestCountMax) {
    return false;
  }
  const auto [entry, is_new] = prefetches_.try_emplace(arena_id);
  if (Prefetch& prefetch = entry->second; prefetch.store_error && request.on_failed) {
    request.on_failed(*prefetch.store_error);
  } else {
    ++request_count_;
    prefetch.requests.push_back(std::move(request));
  }
  if (is_new) {
    read_wake_blobs(arena_id);
  }
  return true;
}

void WakePrefetcher::read_wake_blobs(ArenaId arena_id) {
  read_blobs(arena_id,
             list_stored_blobs(*context_.state.find_arena(arena_id), /*are_wake_blobs=*/true));
}

void WakePrefetcher::read_blobs(ArenaId arena_id, const std::vector<uint64_t>& blob_ids) {
  prefetches_.at(arena_id).running_count = blob_ids.size();
  for (const uint64_t blob_id : blob_ids) {
    context_.blobs.read_frame(
        get_blob_name(arena_id, blob_id),
        [this, token = lifetime_.get_token(), arena_id, blob_id](const Result<Bytes>& frame) {
          if (token.expired()) {
            return;
          }
          Prefetch& prefetch = prefetches_.at(arena_id);
          if (!frame && frame.error().code == ErrorCode::kCorruptData) {
            prefetch.has_lost_checkpoint |= get_blob_kind(blob_id) == BlobKind::kCheckpoint;
          } else if (!frame && is_object_store_error(frame.error().message)) {
            prefetch.store_error = frame.error();
          }
          if (--prefetch.running_count == 0) {
            finish_reads(arena_id);
          }
        });
  }
}

void WakePrefetcher::finish_reads(ArenaId arena_id) {
  Prefetch& prefetch = prefetches_.at(arena_id);
  const Instant now = context_.node.environment.get_time();
  if (prefetch.store_error) {
    prefetch.end_time = now + kPrefetchRetryDelay;
    request_count_ -= std::erase_if(prefetch.requests, [&](const Request& request) {
      if (request.on_failed) {
        request.on_failed(*prefetch.store_error);
      }
      return request.on_failed != nullptr;
    });
    return;
  }
  if (const pb::ArenaRecord* arena = context_.state.find_arena(arena_id);
      arena != nullptr && prefetch.has_lost_checkpoint &&
      !std::exchange(prefetch.has_read_fallbacks, true)) {
    // The replicas then begin at an earlier state, at worst the arena's start.
    std::vector<uint64_t> blob_ids = list_stored_blobs(*arena, /*are_wake_blobs=*/false);
    blob_ids.push_back(make_blob_id(BlobKind::kStart, arena->first_tick()));
    read_blobs(arena_id, blob_ids);
    return;
  }
  prefetch.end_time = now + kPrefetchValidity;
  run_requests(std::exchange(prefetch.requests, {}));
}

void WakePrefetcher::run_requests(const std::vector<Request>& requests) {
  request_count_ -= requests.size();
  for (const Request& request : requests) {
    request.run();
  }
  context_.node.flush();
}

void WakePrefetcher::run_maintenance() {
  std::vector<Request> requests;
  for (auto entry = prefetches_.begin(); entry != prefetches_.end();) {
    if (context_.node.environment.get_time() < entry->second.end_time) {
      ++entry;
      continue;
    }
    std::ranges::move(entry->second.requests, std::back_inserter(requests));
    entry = prefetches_.erase(entry);
  }
  if (!requests.empty()) {
    run_requests(requests);
  }
}

}  // namespace tickarena
