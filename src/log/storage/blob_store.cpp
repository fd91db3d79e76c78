#include "log/storage/blob_store.hpp"

#include <spdlog/spdlog.h>

#include <map>

#include "base/coverage.hpp"
#include "log/storage/blob_quarantine.hpp"

namespace tickarena {
namespace {

/// Operations per disk task, which share their directory syncs. Reads can run between two tasks.
constexpr size_t kBatchSizeMax = 16;
constexpr Duration kQuarantineRetryDelay = 500ms;
constexpr Duration kFailureLogInterval = 10s;

Result<void> remove_prefixed_files(FileSystem& file_system, const BlobKey& prefix) {
  const auto names = list_blob_files(file_system, prefix.partition_id, prefix.shard);
  TICKARENA_RETURN_IF_ERROR(names);
  for (const std::string& name : *names) {
    if (name.starts_with(prefix.name)) {
      TICKARENA_RETURN_IF_ERROR(
          remove_blob_file(file_system, {prefix.partition_id, prefix.shard, name}));
    }
  }
  return {};
}

}  // namespace

BlobStore::BlobStore(Environment& environment) : environment_(environment) {
  environment_.add_poller(*this);
}

void BlobStore::write_file(const BlobKey& key, Bytes file, Callback on_written) {
  operations_.push_back({[key, file = std::move(file)](FileSystem& file_system) {
                           return write_blob_file(file_system, key, file);
                         },
                         get_blob_directory(key),
                         [this, on_written = std::move(on_written)](const Result<void>& result) {
                           if (!result) {
                             log_write_failure(result.error());
                           }
                           on_written(result);
                         }});
}

void BlobStore::check_file(const BlobKey& key, Callback on_checked) {
  operations_.push_back({[key](FileSystem& file_system) {
                           return read_blob_file(file_system, key, OpenMode::kUncached)
                               .map([](const Bytes& /*file*/) {});
                         },
                         get_blob_directory(key), std::move(on_checked)});
}

void BlobStore::remove_file(const BlobKey& key) {
  operations_.push_back(
      {[key](FileSystem& file_system) { return remove_blob_file(file_system, key); },
       get_blob_directory(key)});
}

void BlobStore::remove_files(const BlobKey& prefix) {
  operations_.push_back(
      {[prefix](FileSystem& file_system) { return remove_prefixed_files(file_system, prefix); },
       get_blob_directory(prefix)});
}

void BlobStore::remove_partition(PartitionId partition_id) {
  // One operation, so that it cannot overtake the writes of a later membership.
  operations_.push_back({[partition_id](FileSystem& file_system) -> Result<void> {
    const auto shards = list_blob_shards(file_system, partition_id);
    TICKARENA_RETURN_IF_ERROR(shards);
    for (const auto& shard : *shards) {
      TICKARENA_RETURN_IF_ERROR(remove_prefixed_files(file_system, {partition_id, shard.second}));
      TICKARENA_RETURN_IF_ERROR(
          file_system.sync_directory(get_blob_directory(partition_id, shard.second)));
    }
    return {};
  }});
}

void BlobStore::quarantine_partition(PartitionId partition_id, uint64_t generation,
                                     const Task& on_quarantined) {
  const auto work = [=](FileSystem& file_system) {
    return quarantine_blob_files(file_system, partition_id, generation);
  };
  run_operation(work, [=, this](const Result<void>& result) {
    if (result) {
      record_coverage("blob.quarantined");
      on_quarantined();
      return;
    }
    log_write_failure(result.error());
    retries_.emplace_back(
        [=, this] { quarantine_partition(partition_id, generation, on_quarantined); });
    retry_time_ = environment_.get_time() + kQuarantineRetryDelay;
  });
}

Instant BlobStore::poll() {
  if (environment_.get_time() >= retry_time_) {
    retry_time_ = kNever;
    for (const Task& retry : std::exchange(retries_, {})) {
      retry();
    }
  }
  if (is_disk_busy_ || operations_.empty()) {
    return retry_time_;
  }
  is_disk_busy_ = true;
  const auto batch = std::make_shared<std::vector<Operation>>();
  for (; !operations_.empty() && batch->size() < kBatchSizeMax; operations_.pop_front()) {
    batch->push_back(std::move(operations_.front()));
  }
  environment_.run_task(
      TaskQueue::kDisk, kNever,
      [this, batch] { run_batch(environment_.get_file_system(), *batch); },
      [this, batch] {
        is_disk_busy_ = false;
        for (const Operation& operation : *batch) {
          if (operation.callback) {
            operation.callback(operation.result);
          }
        }
      });
  return retry_time_;
}

void BlobStore::run_batch(FileSystem& file_system, std::vector<Operation>& operations) {
  for (Operation& operation : operations) {
    operation.result = operation.work(file_system);
  }
  std::map<std::string, Result<void>> sync_results;
  for (Operation& operation : operations) {
    if (operation.result && !operation.directory.empty()) {
      const auto [entry, is_new] = sync_results.try_emplace(operation.directory);
      if (is_new) {
        entry->second = file_system.sync_directory(operation.directory);
      }
      operation.result = entry->second;
    }
  }
}

void BlobStore::log_write_failure(const Error& error) {
  record_coverage("blob.write_failed");
  ++failed_write_count_;
  last_write_error_ = error;
  if (const Instant now = environment_.get_time(); now >= next_failure_log_time_) {
    next_failure_log_time_ = now + kFailureLogInterval;
    spdlog::error("cannot store a blob, retrying (failed_write_count={}): {}", failed_write_count_,
                  error.message);
  }
}

}  // namespace tickarena
