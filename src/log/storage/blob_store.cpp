#include "log/storage/blob_store.hpp"

#include <spdlog/spdlog.h>

#include <deque>

#include "base/coverage.hpp"
#include "log/storage/blob_exchange.hpp"
#include "log/storage/blob_scrubber.hpp"

namespace tickarena {
namespace {

/// Concurrent repairs; further blobs wait their turn.
constexpr size_t kRepairCountMax = 16;
/// Operations per disk task, which share their directory syncs. Reads can run between two tasks.
constexpr size_t kBatchSizeMax = 16;
constexpr Duration kRetryDelay = 250ms;

/// A blob that is not known to be durable.
struct Blob {
  /// The replicated state refers to the blob.
  bool is_required = false;
  /// A read of its file failed. It is repaired for as long as the file exists.
  bool is_damaged = false;
  /// A write failed, so a readable file may not be durable.
  bool has_failed_write = false;
  /// True while the blob is in the repair queue or being repaired.
  bool is_repairing = false;
  /// The current write began while the blob was not needed, so it is routine and no repair.
  bool is_first_write = false;
  /// The file while it is being written. Reads are served from it.
  std::shared_ptr<const Bytes> unwritten_file;

  [[nodiscard]] bool is_needed() const { return is_required || is_damaged; }
  [[nodiscard]] bool is_missing() const {
    return is_needed() && !(unwritten_file && is_first_write);
  }
  [[nodiscard]] bool needs_repair() const { return is_needed() && !unwritten_file; }
};

struct Partition {
  std::vector<NodeId> peer_ids;
  size_t missing_count = 0;
};

struct DiskOperation {
  std::function<Result<void>(FileSystem&)> work;
  /// Synced after successful work, unless empty.
  std::string directory;
  std::function<void(const Result<void>&)> callback;
  Result<void> result;
};

void run_operations(FileSystem& file_system, std::vector<DiskOperation>& operations) {
  for (DiskOperation& operation : operations) {
    operation.result = operation.work(file_system);
  }
  std::map<std::string, Result<void>> sync_results;
  for (DiskOperation& operation : operations) {
    if (operation.result && !operation.directory.empty()) {
      const auto [entry, is_new] = sync_results.try_emplace(operation.directory);
      if (is_new) {
        entry->second = file_system.sync_directory(operation.directory);
      }
      operation.result = entry->second;
    }
  }
}

/// A file of a newer release counts as intact, so that it is left untouched.
bool is_damage(const Error& error) {
  return error.code != ErrorCode::kNotFound && error.code != ErrorCode::kUnsupportedVersion;
}

}  // namespace

class BlobStore::Implementation final : private Poller {
 public:
  Implementation(Environment& environment, PeerNetwork& network)
      : environment_(environment),
        exchange_(environment, network,
                  [this](const BlobKey& key, auto callback) {
                    read_local_file(key, std::move(callback));
                  }),
        scrubber_(environment,
                  [this](const BlobKey& key, const Error& error) { record_error(key, error); }) {
    environment_.add_poller(*this);
  }

  void store_file(const BlobKey& key, Bytes content, std::function<void(Result<void>)> on_stored) {
    const auto file = std::make_shared<const Bytes>(std::move(content));
    update_blob(key, [&](Blob& blob) {
      blob.is_first_write = !blob.is_needed();
      blob.unwritten_file = file;
    });
    operations_.push_back(
        {[key, file](FileSystem& file_system) { return write_blob_file(file_system, key, *file); },
         get_blob_directory(key),
         [this, key, file, on_stored = std::move(on_stored)](const Result<void>& result) {
           finish_write(key, file, result);
           if (on_stored) {
             on_stored(result);
           }
         }});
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

  /// Applies `change` and keeps the missing count and the repair queue in step with it.
  template <typename Change>
  void update_blob(const BlobKey& key, Change change) {
    Blob& blob = blobs_[key];
    size_t& missing_count = partitions_[key.partition_id].missing_count;
    const bool is_counted = !is_recomputable_blob(key.name);
    missing_count -= is_counted && blob.is_missing() ? 1 : 0;
    change(blob);
    missing_count += is_counted && blob.is_missing() ? 1 : 0;
    if (blob.needs_repair() && !std::exchange(blob.is_repairing, true)) {
      repair_queue_.push_back(key);
    } else if (!blob.is_needed() && !blob.unwritten_file && !blob.has_failed_write) {
      blobs_.erase(key);
    }
  }

  void forget_blob(const BlobKey& key) {
    update_blob(key, [](Blob& blob) { blob = {}; });
  }

  void remove(const BlobKey& key) {
    forget_blob(key);
    operations_.push_back(
        {[key](FileSystem& file_system) { return remove_blob_file(file_system, key); },
         get_blob_directory(key)});
  }

  /// Runs `read` on the disk thread, in order with the writes and removals.
  template <typename Value>
  void queue_read(std::function<Result<Value>(FileSystem&)> read,
                  std::function<void(Result<Value>)> callback) {
    const auto value = std::make_shared<Result<Value>>();
    operations_.push_back(
        {.work =
             [value, read = std::move(read)](FileSystem& file_system) {
               *value = read(file_system);
               return Result<void>();
             },
         .callback = [value, callback = std::move(callback)](
                         const auto& /*result*/) { callback(std::move(*value)); }});
  }

  /// One operation, so that it cannot overtake the writes of a later membership.
  void remove_partition(PartitionId partition_id) {
    for (const BlobKey& key : get_known_keys(partition_id)) {
      forget_blob(key);
    }
    operations_.push_back({[partition_id](FileSystem& file_system) -> Result<void> {
      const auto shards = list_blob_shards(file_system, partition_id);
      TICKARENA_RETURN_IF_ERROR(shards);
      for (const auto& shard : *shards) {
        const auto names = list_blob_files(file_system, partition_id, shard.second);
        TICKARENA_RETURN_IF_ERROR(names);
        for (const std::string& name : *names) {
          TICKARENA_RETURN_IF_ERROR(remove_blob_file(file_system, {partition_id, name}));
        }
      }
      return {};
    }});
  }

  [[nodiscard]] std::vector<BlobKey> get_known_keys(PartitionId partition_id) const {
    std::vector<BlobKey> keys;
    for (auto entry = blobs_.lower_bound({partition_id});
         entry != blobs_.end() && entry->first.partition_id == partition_id; ++entry) {
      keys.push_back(entry->first);
    }
    return keys;
  }

  Partition& get_partition(PartitionId partition_id) { return partitions_[partition_id]; }

 private:
  Instant poll() override {
    const Instant now = environment_.get_time();
    while (!retries_.empty() && retries_.front().first <= now) {
      repair_queue_.push_back(std::move(retries_.front().second));
      retries_.pop_front();
    }
    start_repairs();
    start_disk_operations();
    return retries_.empty() ? kNever : retries_.front().first;
  }

  void start_disk_operations() {
    if (is_disk_busy_ || operations_.empty()) {
      return;
    }
    is_disk_busy_ = true;
    const auto batch = std::make_shared<std::vector<DiskOperation>>();
    for (; !operations_.empty() && batch->size() < kBatchSizeMax; operations_.pop_front()) {
      batch->push_back(std::move(operations_.front()));
    }
    environment_.run_task(
        TaskQueue::kDisk, kNever,
        [this, batch] { run_operations(environment_.get_file_system(), *batch); },
        [this, batch] {
          is_disk_busy_ = false;
          for (const DiskOperation& operation : *batch) {
            if (operation.callback) {
              operation.callback(operation.result);
            }
          }
        });
  }

  void finish_write(const BlobKey& key, const std::shared_ptr<const Bytes>& file,
                    const Result<void>& result) {
    const auto entry = blobs_.find(key);
    if (entry == blobs_.end() || entry->second.unwritten_file != file) {
      return;
    }
    if (result) {
      forget_blob(key);
      return;
    }
    record_coverage("blob.write_failed");
    spdlog::error("cannot store a blob: {}", result.error().message);
    schedule_retry(key);
    update_blob(key, [](Blob& blob) {
      blob.unwritten_file.reset();
      blob.has_failed_write = true;
      blob.is_repairing = true;
    });
  }

  void read_local_file(const BlobKey& key, BlobExchange::FileCallback callback) {
    if (const auto entry = blobs_.find(key);
        entry != blobs_.end() && entry->second.unwritten_file) {
      environment_.post([file = entry->second.unwritten_file, callback = std::move(callback)] {
        callback(*file);
      });
      return;
    }
    const auto file = std::make_shared<Result<Bytes>>();
    environment_.run_task(
        TaskQueue::kDisk, kNever,
        [this, key, file] { *file = read_blob_file(environment_.get_file_system(), key); },
        [this, key, file, callback = std::move(callback)] {
          if (!*file) {
            record_error(key, file->error());
          }
          callback(std::move(*file));
        });
  }

  void record_error(const BlobKey& key, const Error& error) {
    if (!is_damage(error)) {
      return;
    }
    update_blob(key, [&](Blob& blob) {
      if (!std::exchange(blob.is_damaged, true)) {
        record_coverage("blob.damage_detected");
        spdlog::error("repairing a blob from peers: {}", error.message);
      }
    });
  }

  /// Ends the blob's repair unless it still needs one.
  bool should_continue_repair(const BlobKey& key) {
    const auto entry = blobs_.find(key);
    if (entry == blobs_.end()) {
      return false;
    }
    entry->second.is_repairing = entry->second.needs_repair();
    return entry->second.is_repairing;
  }

  /// A repair reads the local file first, because it may be intact, or readable again.
  void start_repairs() {
    for (; repair_count_ < kRepairCountMax && !repair_queue_.empty(); repair_queue_.pop_front()) {
      const BlobKey& key = repair_queue_.front();
      if (!should_continue_repair(key)) {
        continue;
      }
      ++repair_count_;
      operations_.push_back(
          {[key](FileSystem& file_system) {
             return read_blob_file(file_system, key).map([](const Bytes& /*file*/) {});
           },
           is_recomputable_blob(key.name) ? "" : get_blob_directory(key),
           [this, key](const Result<void>& result) { finish_local_check(key, result); }});
    }
  }

  void finish_local_check(const BlobKey& key, const Result<void>& result) {
    if (should_continue_repair(key)) {
      const Blob& blob = blobs_.at(key);
      const bool is_absent = !result && result.error().code == ErrorCode::kNotFound;
      const bool is_intact =
          result ? !blob.has_failed_write : result.error().code == ErrorCode::kUnsupportedVersion;
      if (!is_intact && (!is_absent || blob.is_required)) {
        exchange_.fetch_file(
            key, partitions_[key.partition_id].peer_ids,
            [this, key](Result<Bytes> file) { finish_fetch(key, std::move(file)); });
        return;
      }
      forget_blob(key);
    }
    --repair_count_;
  }

  void finish_fetch(const BlobKey& key, Result<Bytes> file) {
    if (!file || !should_continue_repair(key)) {
      --repair_count_;
      schedule_retry(key);
      return;
    }
    record_coverage("blob.backfilled");
    // The repair counts until its write ends, which bounds the memory of a backfill.
    store_file(key, std::move(*file), [this](const Result<void>& /*result*/) { --repair_count_; });
  }

  void schedule_retry(const BlobKey& key) {
    retries_.emplace_back(environment_.get_time() + kRetryDelay, key);
  }

  Environment& environment_;
  BlobExchange exchange_;
  BlobScrubber scrubber_;
  std::map<BlobKey, Blob> blobs_;
  std::map<PartitionId, Partition> partitions_;
  /// One queue, so that writes, removals and checks do not overtake each other.
  std::deque<DiskOperation> operations_;
  bool is_disk_busy_ = false;
  std::deque<BlobKey> repair_queue_;
  std::deque<std::pair<Instant, BlobKey>> retries_;
  size_t repair_count_ = 0;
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

void BlobStore::require(PartitionId partition_id, const std::string& name) {
  implementation_->update_blob({partition_id, name}, [](Blob& blob) { blob.is_required = true; });
}

void BlobStore::remove(PartitionId partition_id, const std::string& name) {
  implementation_->remove({partition_id, name});
}

void BlobStore::clear_requirements(PartitionId partition_id) {
  for (const BlobKey& key : implementation_->get_known_keys(partition_id)) {
    implementation_->update_blob(key, [](Blob& blob) { blob.is_required = false; });
  }
}

void BlobStore::remove_partition(PartitionId partition_id) {
  implementation_->remove_partition(partition_id);
}

void BlobStore::list_shards(PartitionId partition_id,
                            std::function<void(Result<std::vector<uint64_t>>)> on_listed) {
  implementation_->queue_read<std::vector<uint64_t>>(
      [partition_id](FileSystem& file_system) {
        return list_blob_shards(file_system, partition_id).map([](const auto& directories) {
          std::vector<uint64_t> shards;
          shards.reserve(directories.size());
          for (const auto& directory : directories) {
            shards.push_back(directory.second);
          }
          return shards;
        });
      },
      std::move(on_listed));
}

void BlobStore::list_blobs(PartitionId partition_id, uint64_t shard,
                           std::function<void(Result<std::vector<std::string>>)> on_listed) {
  implementation_->queue_read<std::vector<std::string>>(
      [=](FileSystem& file_system) { return list_blob_files(file_system, partition_id, shard); },
      std::move(on_listed));
}

void BlobStore::set_peers(PartitionId partition_id, std::vector<NodeId> node_ids) {
  implementation_->get_partition(partition_id).peer_ids = std::move(node_ids);
}

size_t BlobStore::get_missing_count(PartitionId partition_id) const {
  return implementation_->get_partition(partition_id).missing_count;
}

}  // namespace tickarena
