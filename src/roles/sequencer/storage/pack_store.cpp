#include "roles/sequencer/storage/pack_store.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/coverage.hpp"
#include "base/hash.hpp"

namespace tickarena {
namespace {

/// Beyond this, the least recently read blobs leave the cache.
constexpr size_t kCacheBytesMax = size_t{64} << 20;
/// An estimate of the keys and nodes of one cached blob.
constexpr size_t kCacheEntryOverheadBytes = 512;
/// Of distinct blobs. A further read fails with kUnavailable.
constexpr size_t kRunningReadCountMax = 1024;
/// A pack ends with its arena's record and newest blobs, which are read first. So a read that ends
/// within this many bytes also fetches what precedes it, which saves a request for each such blob.
constexpr size_t kPrefixBytesMax = size_t{256} << 10;
constexpr size_t kReadAttemptCount = 3;
/// A blob that was unavailable is not requested again during this time.
constexpr Duration kReadRetryDelay = 400ms;
constexpr Duration kProblemRetention = 60s;
constexpr Duration kProblemLogInterval = 10s;

}  // namespace

void PackStore::read_blob(const StoredBlob& blob, ObjectStore::ReadCallback on_read) {
  const auto respond = [&](Result<Bytes> frame) {
    environment_.post([frame = std::move(frame), on_read = std::move(on_read)]() mutable {
      on_read(std::move(frame));
    });
  };
  for (; !failure_times_.empty() &&
         environment_.get_time() - failure_times_.front().first >= kReadRetryDelay;
       failure_times_.pop_front()) {
    failed_reads_.erase(failure_times_.front().second);
  }
  if (std::optional<Bytes> frame = find_cached_frame(blob)) {
    respond(std::move(*frame));
  } else if (store_ == nullptr) {
    const auto error = make_store_error(
        ErrorCode::kUnavailable,
        "this sequencer needs the object {}, but has no [object_store] table", blob.range.key);
    record_result(kRead, error);
    respond(error);
  } else if (const auto failure = failed_reads_.find(blob); failure != failed_reads_.end()) {
    respond(tl::unexpected(failure->second));
  } else if (const auto read = reads_.find(blob); read != reads_.end()) {
    read->second.callbacks.push_back(std::move(on_read));
  } else if (reads_.size() >= kRunningReadCountMax) {
    respond(make_store_error(ErrorCode::kUnavailable, "{} reads are in progress",
                             kRunningReadCountMax));
  } else {
    reads_[blob].callbacks.push_back(std::move(on_read));
    attempt_read(blob);
  }
}

std::optional<Bytes> PackStore::find_cached_frame(const StoredBlob& blob) {
  if (const auto cached = cache_index_.find(blob); cached != cache_index_.end()) {
    cache_entries_.splice(cache_entries_.begin(), cache_entries_, cached->second);
    return cached->second->second;
  }
  const auto prefix = cache_index_.find({.range = {blob.range.key}});
  if (prefix == cache_index_.end() ||
      prefix->second->second.size() < blob.range.offset + blob.range.size) {
    return std::nullopt;
  }
  Bytes frame = prefix->second->second.substr(blob.range.offset, blob.range.size);
  return hash_bytes(frame) == blob.digest ? std::optional(std::move(frame)) : std::nullopt;
}

void PackStore::add_to_cache(const StoredBlob& blob, Bytes content) {
  const auto erase_entry = [this](CacheEntries::iterator entry) {
    cache_bytes_ -= entry->second.size() + kCacheEntryOverheadBytes;
    cache_index_.erase(entry->first);
    cache_entries_.erase(entry);
  };
  if (const auto cached = cache_index_.find(blob); cached != cache_index_.end()) {
    erase_entry(cached->second);
  }
  cache_bytes_ += content.size() + kCacheEntryOverheadBytes;
  cache_entries_.emplace_front(blob, std::move(content));
  cache_index_[blob] = cache_entries_.begin();
  while (cache_bytes_ > kCacheBytesMax) {
    erase_entry(std::prev(cache_entries_.end()));
  }
}

void PackStore::read_with_digest(const ObjectRange& range, size_t skipped_bytes, bool is_urgent,
                                 DigestCallback on_read) {
  store_->read_range(
      range, is_urgent, [this, skipped_bytes, on_read = std::move(on_read)](Result<Bytes> content) {
        if (!content) {
          on_read(std::move(content), 0);
          return;
        }
        const auto result = std::make_shared<std::pair<Bytes, uint64_t>>(std::move(*content), 0);
        environment_.run_task(
            TaskQueue::kBackground, environment_.get_time(),
            [result, skipped_bytes] {
              const ByteView bytes = result->first;
              result->second = hash_bytes(bytes.substr(std::min(skipped_bytes, bytes.size())));
            },
            [result, on_read] { on_read(std::move(result->first), result->second); });
      });
}

void PackStore::attempt_read(const StoredBlob& blob) {
  const uint64_t end_offset = blob.range.offset + blob.range.size;
  const size_t prefix_bytes = end_offset <= kPrefixBytesMax ? blob.range.offset : 0;
  const ObjectRange range{blob.range.key, blob.range.offset - prefix_bytes,
                          blob.range.size + prefix_bytes};
  read_with_digest(
      range, prefix_bytes, true, [this, blob, prefix_bytes](Result<Bytes> frame, uint64_t digest) {
        if (frame && digest == blob.digest && prefix_bytes != 0) {
          add_to_cache({.range = {blob.range.key}}, frame->substr(0, prefix_bytes));
          frame->erase(0, prefix_bytes);
        }
        if (!frame && frame.error().code == ErrorCode::kNotFound) {
          const Result<void> loss = store_ids_.confirm_loss(blob.range.key);
          frame.error() =
              loss ? Error{ErrorCode::kCorruptData, frame.error().message} : loss.error();
        }
        if (!frame || digest == blob.digest) {
          finish_read(blob, std::move(frame));
          return;
        }
        record_coverage("store.wrong_bytes");
        std::vector<uint64_t>& digests = reads_.at(blob).wrong_digests;
        digests.push_back(digest);
        if (digests.size() < kReadAttemptCount) {
          attempt_read(blob);
          return;
        }
        // Bytes that vary between attempts were damaged in transit.
        const bool is_stable = std::cmp_equal(std::ranges::count(digests, digest), digests.size());
        finish_read(
            blob,
            make_store_error(is_stable ? ErrorCode::kCorruptData : ErrorCode::kUnavailable,
                             "{} has wrong bytes at offset={}", blob.range.key, blob.range.offset));
      });
}

void PackStore::finish_read(const StoredBlob& blob, Result<Bytes> frame) {
  // The partition reports a lost blob.
  if (frame || frame.error().code != ErrorCode::kCorruptData) {
    record_result(kRead, frame.map([](const Bytes& /*frame*/) {}));
  }
  if (frame) {
    record_coverage("store.blob_read");
    store_ids_.record_read(blob.range.key);
    add_to_cache(blob, *frame);
  } else if (frame.error().code == ErrorCode::kUnavailable) {
    failed_reads_.emplace(blob, frame.error());
    failure_times_.emplace_back(environment_.get_time(), blob);
  }
  const Read read = std::move(reads_.extract(blob).mapped());
  for (const ObjectStore::ReadCallback& callback : read.callbacks) {
    callback(frame);
  }
}

void PackStore::upload_pack(const std::string& key, const std::shared_ptr<const Bytes>& content,
                            uint64_t digest, ObjectStore::Callback on_finished) {
  const auto finish = [this, on_finished = std::move(on_finished)](const Result<void>& result) {
    record_result(kUpload, result);
    on_finished(result);
  };
  const auto verify = [=](const Result<Bytes>& copy, uint64_t copy_digest) {
    if (copy && copy_digest != digest) {
      record_coverage("store.upload_differs");
      finish(make_store_error(ErrorCode::kUnavailable, "{} differs from its upload", key));
    } else {
      finish(copy.map([](const Bytes& /*copy*/) {}));
    }
  };
  store_->put_object(key, content, [=, this, size = content->size()](const Result<void>& result) {
    if (result) {
      read_with_digest({key, 0, size}, 0, false, verify);
    } else {
      finish(result);
    }
  });
}

void PackStore::probe_pack(const std::string& key, ObjectStore::Callback on_finished) {
  store_->read_range(
      {key, 0, 1}, /*is_urgent=*/false,
      [this, key, on_finished = std::move(on_finished)](const Result<Bytes>& content) {
        Result<void> result;
        if (content) {
          store_ids_.record_read(key);
        } else if (content.error().code != ErrorCode::kNotFound) {
          result = tl::unexpected(content.error());
        } else if (const Result<void> loss = store_ids_.confirm_loss(key); !loss) {
          // No problem for `status`: an interrupted upload or deletion also leaves no object.
          spdlog::warn("a deletion is postponed: {}", loss.error().message);
        }
        record_result(kDeletion, result);
        on_finished(result);
      });
}

void PackStore::delete_pack(const std::string& key, ObjectStore::Callback on_finished) {
  store_->delete_object(key,
                        [this, on_finished = std::move(on_finished)](const Result<void>& result) {
                          record_result(kDeletion, result);
                          on_finished(result);
                        });
}

void PackStore::record_result(Operation operation, const Result<void>& result) {
  const Instant now = environment_.get_time();
  failures_[operation] = {result ? "" : result.error().message, now};
  if (result) {
    return;
  }
  record_coverage("store.request_failed");
  if (now >= next_log_time_) {
    next_log_time_ = now + kProblemLogInterval;
    spdlog::error("{}", result.error().message);
  }
}

std::string PackStore::find_problem() const {
  for (const Failure& failure : failures_) {
    if (!failure.message.empty() && environment_.get_time() - failure.time < kProblemRetention) {
      return failure.message;
    }
  }
  return {};
}

}  // namespace tickarena
