#include "storage/blob_store.hpp"

#include <spdlog/spdlog.h>

#include <deque>

#include "base/coverage.hpp"
#include "storage/blob_exchange.hpp"

namespace tickarena {
namespace {

/// Concurrent backfill fetches; further blobs wait their turn.
constexpr size_t kFetchCountMax = 16;
/// Writes per disk task, which share a directory sync. Reads can run between two tasks.
constexpr size_t kWriteBatchSizeMax = 16;
constexpr Duration kRetryDelay = 250ms;
/// The scrub reads one blob at a time, at no more than these rates.
constexpr Duration kScrubInterval = 50ms;
constexpr size_t kScrubBytesPerSecond = size_t{4} << 20;

struct Blob {
  /// Set while the replicated state refers to the blob.
  std::optional<BlobKind> required_kind;
  bool is_durable = false;
  /// The durable file could not be read. The error may be transient, so reads keep trying it.
  bool has_read_error = false;
  bool is_stored_by_this_process = false;
  /// True while the blob is in the backfill queue or being fetched.
  bool is_backfilling = false;
  /// The file while it is being written. Reads are served from it.
  std::shared_ptr<const Bytes> unwritten_file;

  [[nodiscard]] bool is_missing() const {
    return required_kind == BlobKind::kIrreplaceable && !is_durable;
  }
  [[nodiscard]] bool needs_fetch() const { return required_kind && !is_durable && !unwritten_file; }

  void record_read(const Result<Bytes>& file) {
    // A file of a newer release is left untouched.
    if (file || file.error().code == ErrorCode::kUnsupportedVersion) {
      is_durable |= std::exchange(has_read_error, false);
    } else if (std::exchange(is_durable, false)) {
      mark_branch("blob.damage_detected");
      spdlog::error("repairing a blob from peers: {}", file.error().message);
      has_read_error = file.error().code == ErrorCode::kIoError && !unwritten_file;
    }
  }
};

struct Partition {
  std::vector<NodeId> peer_ids;
  size_t missing_count = 0;
};

/// Writes a file or, without one, removes it.
struct DiskOperation {
  BlobKey key;
  std::shared_ptr<const Bytes> file;
  std::function<void(Result<void>)> callback;
  Result<void> result;
};

void run_operations(FileSystem& file_system, std::vector<DiskOperation>& operations) {
  for (DiskOperation& operation : operations) {
    operation.result = operation.file ? write_blob_file(file_system, operation.key, *operation.file)
                                      : remove_blob_file(file_system, operation.key);
  }
  std::map<PartitionId, Result<void>> sync_results;
  for (DiskOperation& operation : operations) {
    if (operation.result) {
      const auto [entry, is_new] = sync_results.try_emplace(operation.key.partition_id);
      if (is_new) {
        entry->second = sync_blob_directory(file_system, operation.key.partition_id);
      }
      operation.result = entry->second;
    }
  }
}

}  // namespace

class BlobStore::Implementation final : private Poller {
 public:
  Implementation(Environment& environment, PeerNetwork& network)
      : environment_(environment),
        exchange_(environment, network, [this](const BlobKey& key, auto callback) {
          read_local_file(key, std::move(callback));
        }) {
    environment_.add_poller(*this);
    const auto keys = list_blob_files(environment_.get_file_system());
    if (!keys) {
      spdlog::error("cannot list the stored blobs; fetching them from peers: {}",
                    keys.error().message);
      return;
    }
    for (const BlobKey& key : *keys) {
      blobs_[key].is_durable = true;
    }
  }

  void store_file(const BlobKey& key, Bytes file, std::function<void(Result<void>)> on_stored) {
    auto shared_file = std::make_shared<const Bytes>(std::move(file));
    update_blob(key, [&](Blob& blob) {
      blob.is_stored_by_this_process = true;
      blob.has_read_error = false;
      blob.unwritten_file = shared_file;
    });
    operations_.push_back({key, std::move(shared_file), std::move(on_stored)});
  }

  void load(const BlobKey& key, std::function<void(Result<Bytes>)> on_loaded) {
    auto decode = [key, on_loaded = std::move(on_loaded)](const Result<Bytes>& file) {
      on_loaded(file.and_then([&](const Bytes& bytes) { return decode_blob_file(key, bytes); })
                    .map([](ByteView content) { return Bytes(content); }));
    };
    read_local_file(key, [this, key, decode = std::move(decode)](const Result<Bytes>& file) {
      if (file || file.error().code == ErrorCode::kUnsupportedVersion) {
        decode(file);
      } else {
        exchange_.fetch_file(key, partitions_[key.partition_id].peer_ids, decode);
      }
    });
  }

  /// Applies `change` and keeps the missing count and the backfill queue in step with it.
  template <typename Change>
  void update_blob(const BlobKey& key, Change change) {
    Blob& blob = blobs_[key];
    size_t& missing_count = partitions_[key.partition_id].missing_count;
    missing_count -= blob.is_missing() ? 1 : 0;
    change(blob);
    missing_count += blob.is_missing() ? 1 : 0;
    if (blob.needs_fetch() && !std::exchange(blob.is_backfilling, true)) {
      backfill_queue_.push_back(key);
    }
  }

  void remove(const BlobKey& key) {
    update_blob(key, [](Blob& blob) { blob = {}; });
    blobs_.erase(key);
    operations_.push_back({key});
  }

  /// Returns the blobs of `partition_id` for which `predicate` holds.
  template <typename Predicate>
  std::vector<BlobKey> select_blobs(PartitionId partition_id, Predicate predicate) const {
    std::vector<BlobKey> keys;
    for (auto entry = blobs_.lower_bound({partition_id});
         entry != blobs_.end() && entry->first.partition_id == partition_id; ++entry) {
      if (predicate(entry->second)) {
        keys.push_back(entry->first);
      }
    }
    return keys;
  }

  Partition& get_partition(PartitionId partition_id) { return partitions_[partition_id]; }

 private:
  Instant poll() override {
    const Instant now = environment_.get_time();
    start_disk_operations();
    while (!retries_.empty() && retries_.front().first <= now) {
      backfill_queue_.push_back(std::move(retries_.front().second));
      retries_.pop_front();
    }
    start_fetches();
    if (now >= next_scrub_time_ && !blobs_.empty()) {
      scrub_next_blob();
    }
    return std::min(retries_.empty() ? kNever : retries_.front().first,
                    blobs_.empty() ? kNever : next_scrub_time_);
  }

  void start_disk_operations() {
    if (is_writing_ || operations_.empty()) {
      return;
    }
    is_writing_ = true;
    const auto batch = std::make_shared<std::vector<DiskOperation>>();
    for (; !operations_.empty() && batch->size() < kWriteBatchSizeMax; operations_.pop_front()) {
      batch->push_back(std::move(operations_.front()));
    }
    environment_.run_task(
        TaskQueue::kDisk, kNever,
        [this, batch] { run_operations(environment_.get_file_system(), *batch); },
        [this, batch] {
          is_writing_ = false;
          for (const DiskOperation& operation : *batch) {
            finish_operation(operation);
          }
        });
  }

  void finish_operation(const DiskOperation& operation) {
    const auto entry = blobs_.find(operation.key);
    if (operation.file && entry != blobs_.end() && entry->second.unwritten_file == operation.file) {
      if (!operation.result) {
        mark_branch("blob.write_failed");
        spdlog::error("cannot store a blob: {}", operation.result.error().message);
        entry->second.is_backfilling = true;
        schedule_retry(operation.key);
      }
      update_blob(operation.key, [&](Blob& blob) {
        blob.unwritten_file.reset();
        blob.is_durable |= operation.result.has_value();
      });
    }
    if (operation.callback) {
      operation.callback(operation.result);
    }
  }

  void read_local_file(const BlobKey& key, BlobExchange::FileCallback callback) {
    const auto entry = blobs_.find(key);
    const auto file = std::make_shared<Result<Bytes>>(
        make_error(ErrorCode::kNotFound, "the blob {} is not stored", key.name));
    const bool is_in_memory = entry != blobs_.end() && entry->second.unwritten_file;
    if (is_in_memory) {
      *file = *entry->second.unwritten_file;
    }
    if (is_in_memory || entry == blobs_.end() ||
        (!entry->second.is_durable && !entry->second.has_read_error)) {
      environment_.post([file, callback = std::move(callback)] { callback(std::move(*file)); });
      return;
    }
    environment_.run_task(
        TaskQueue::kDisk, kNever,
        [this, key, file] { *file = read_blob_file(environment_.get_file_system(), key); },
        [this, key, file, callback = std::move(callback)] {
          if (blobs_.contains(key)) {
            update_blob(key, [&](Blob& blob) { blob.record_read(*file); });
          }
          callback(std::move(*file));
        });
  }

  void start_fetches() {
    for (; fetch_count_ < kFetchCountMax && !backfill_queue_.empty(); backfill_queue_.pop_front()) {
      const BlobKey& key = backfill_queue_.front();
      const auto entry = blobs_.find(key);
      if (entry == blobs_.end()) {
        continue;
      }
      entry->second.is_backfilling = entry->second.needs_fetch();
      if (entry->second.is_backfilling) {
        ++fetch_count_;
        exchange_.fetch_file(
            key, partitions_[key.partition_id].peer_ids,
            [this, key](Result<Bytes> file) { finish_fetch(key, std::move(file)); });
      }
    }
  }

  void finish_fetch(const BlobKey& key, Result<Bytes> file) {
    const auto entry = blobs_.find(key);
    if (!file || entry == blobs_.end() || !entry->second.needs_fetch()) {
      --fetch_count_;
      schedule_retry(key);
      return;
    }
    mark_branch("blob.backfilled");
    entry->second.is_backfilling = false;
    // The fetch counts until its write ends, which bounds the memory of a backfill.
    store_file(key, std::move(*file), [this](const Result<void>& /*result*/) { --fetch_count_; });
  }

  void schedule_retry(const BlobKey& key) {
    retries_.emplace_back(environment_.get_time() + kRetryDelay, key);
  }

  void scrub_next_blob() {
    const auto next = blobs_.upper_bound(scrub_position_);
    scrub_position_ = (next == blobs_.end() ? blobs_.begin() : next)->first;
    next_scrub_time_ = kNever;
    read_local_file(scrub_position_, [this](const Result<Bytes>& file) {
      const Duration read_delay = Duration(1s) * (file ? file->size() : 0) / kScrubBytesPerSecond;
      next_scrub_time_ = environment_.get_time() + kScrubInterval + read_delay;
    });
  }

  Environment& environment_;
  BlobExchange exchange_;
  std::map<BlobKey, Blob> blobs_;
  std::map<PartitionId, Partition> partitions_;
  /// Removals are queued with the writes, so that neither overtakes the other.
  std::deque<DiskOperation> operations_;
  bool is_writing_ = false;
  std::deque<BlobKey> backfill_queue_;
  std::deque<std::pair<Instant, BlobKey>> retries_;
  size_t fetch_count_ = 0;
  BlobKey scrub_position_;
  Instant next_scrub_time_{};
};

BlobStore::BlobStore(Environment& environment, PeerNetwork& network)
    : implementation_(std::make_unique<Implementation>(environment, network)) {}

BlobStore::~BlobStore() = default;

void BlobStore::store(PartitionId partition_id, const std::string& name, ByteView content,
                      std::function<void(Result<void>)> on_stored) {
  const BlobKey key{partition_id, name};
  implementation_->store_file(key, encode_blob_file(key, content), std::move(on_stored));
}

void BlobStore::load(PartitionId partition_id, const std::string& name,
                     std::function<void(Result<Bytes>)> on_loaded) {
  implementation_->load({partition_id, name}, std::move(on_loaded));
}

void BlobStore::require(PartitionId partition_id, const std::string& name, BlobKind kind) {
  implementation_->update_blob({partition_id, name},
                               [&](Blob& blob) { blob.required_kind = kind; });
}

void BlobStore::remove(PartitionId partition_id, const std::string& name) {
  implementation_->remove({partition_id, name});
}

void BlobStore::clear_requirements(PartitionId partition_id) {
  const auto is_required = [](const Blob& blob) { return blob.required_kind.has_value(); };
  for (const BlobKey& key : implementation_->select_blobs(partition_id, is_required)) {
    implementation_->update_blob(key, [](Blob& blob) { blob.required_kind.reset(); });
  }
}

void BlobStore::remove_unrequired(PartitionId partition_id) {
  const auto is_unrequired = [](const Blob& blob) {
    return !blob.required_kind && !blob.is_stored_by_this_process;
  };
  for (const BlobKey& key : implementation_->select_blobs(partition_id, is_unrequired)) {
    implementation_->remove(key);
  }
}

void BlobStore::remove_partition(PartitionId partition_id) {
  for (const BlobKey& key :
       implementation_->select_blobs(partition_id, [](const Blob& /*blob*/) { return true; })) {
    implementation_->remove(key);
  }
}

void BlobStore::set_peers(PartitionId partition_id, std::vector<NodeId> node_ids) {
  implementation_->get_partition(partition_id).peer_ids = std::move(node_ids);
}

size_t BlobStore::get_missing_count(PartitionId partition_id) const {
  return implementation_->get_partition(partition_id).missing_count;
}

}  // namespace tickarena
