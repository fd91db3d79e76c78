#pragma once

#include <array>
#include <deque>
#include <list>
#include <map>
#include <optional>
#include <vector>

#include "base/environment.hpp"
#include "base/object_store.hpp"
#include "base/store_ids.hpp"
#include "roles/sequencer/storage/upload_pacer.hpp"

namespace tickarena {

/// A blob's frame within a pack.
struct StoredBlob {
  ObjectRange range;
  uint64_t digest = 0;

  auto operator<=>(const StoredBlob&) const = default;
};

/// A sequencer's access to the object store: it verifies all bytes, caches the recently read blobs
/// and remembers what fails. Callbacks never run inline.
class PackStore {
 public:
  /// `store` is null if the configuration has none. For `store_id`, see OffloadOptions.
  PackStore(Environment& environment, ObjectStore* store, std::string store_id = {})
      : environment_(environment),
        store_(store),
        store_ids_(std::move(store_id)),
        upload_pacer_(environment) {}

  [[nodiscard]] bool is_configured() const { return store_ != nullptr; }
  [[nodiscard]] UploadPacer& get_upload_pacer() { return upload_pacer_; }
  /// Returns the text that names this store in a key, where a '/' must follow it.
  [[nodiscard]] std::string format_key_tag() const { return store_ids_.format_key_tag(); }

  /// Fails with kCorruptData if the object is absent or keeps returning the same wrong bytes, and
  /// otherwise with kUnavailable, as it does for an absent object that another store may have.
  void read_blob(const StoredBlob& blob, ObjectStore::ReadCallback on_read);
  /// Succeeds once the store has returned content with `digest` for `key`. Needs is_configured().
  void upload_pack(const std::string& key, const std::shared_ptr<const Bytes>& content,
                   uint64_t digest, ObjectStore::Callback on_finished);
  /// False if `key` may be in another store, where delete_pack() would miss it.
  [[nodiscard]] bool is_store_confirmed(const std::string& key) const {
    return store_ids_.is_confirmed(key);
  }
  /// Confirms the store of `key` if the object exists. Succeeds in either case, once the store has
  /// answered. Needs is_configured().
  void probe_pack(const std::string& key, ObjectStore::Callback on_finished);
  /// Needs is_configured().
  void delete_pack(const std::string& key, ObjectStore::Callback on_finished);

  /// Returns a recent error that no success of the same operation has followed, or an empty string.
  [[nodiscard]] std::string find_problem() const;

 private:
  enum Operation : uint8_t { kRead, kUpload, kDeletion, kOperationCount };

  struct Failure {
    std::string message;
    Instant time;
  };
  struct Read {
    std::vector<ObjectStore::ReadCallback> callbacks;
    /// Of the wrong bytes of the earlier attempts.
    std::vector<uint64_t> wrong_digests;
  };
  using DigestCallback = std::function<void(Result<Bytes> content, uint64_t digest)>;
  using CacheEntries = std::list<std::pair<StoredBlob, Bytes>>;

  [[nodiscard]] std::optional<Bytes> find_cached_frame(const StoredBlob& blob);
  void add_to_cache(const StoredBlob& blob, Bytes content);
  /// Computes the digest, without the first `skipped_bytes`, on a background thread.
  void read_with_digest(const ObjectRange& range, size_t skipped_bytes, bool is_urgent,
                        DigestCallback on_read);
  void attempt_read(const StoredBlob& blob);
  void finish_read(const StoredBlob& blob, Result<Bytes> frame);
  void record_result(Operation operation, const Result<void>& result);

  Environment& environment_;
  ObjectStore* store_;
  StoreIds store_ids_;
  UploadPacer upload_pacer_;
  std::map<StoredBlob, Read> reads_;
  /// The recent ones, and their times in ascending order.
  std::map<StoredBlob, Error> failed_reads_;
  std::deque<std::pair<Instant, StoredBlob>> failure_times_;
  /// The most recently read one first. An empty range stands for the unverified start of a pack.
  CacheEntries cache_entries_;
  std::map<StoredBlob, CacheEntries::iterator> cache_index_;
  size_t cache_bytes_ = 0;
  std::array<Failure, kOperationCount> failures_;
  Instant next_log_time_{};
};

}  // namespace tickarena
