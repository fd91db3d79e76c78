#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/environment.hpp"
#include "log/storage/blob_file.hpp"

namespace tickarena {

/// A node's blob files. Operations run on the disk thread in the order of their calls.
/// No index is kept, so memory does not depend on the number of files.
///
/// Callbacks run on the event loop, never from inside a call to this class.
class BlobStore final : private Poller {
 public:
  using Callback = std::function<void(Result<void>)>;

  explicit BlobStore(Environment& environment);

  /// Stores the result of encode_blob_file(). `on_written` runs once it is durable or has failed.
  void write_file(const BlobKey& key, Bytes file, Callback on_written);
  /// Verifies a file on the disk, not in the page cache, and makes its directory entry durable.
  void check_file(const BlobKey& key, Callback on_checked);
  void remove_file(const BlobKey& key);
  /// Removes the files of a shard whose names begin with `prefix.name`.
  void remove_files(const BlobKey& prefix);
  void remove_partition(PartitionId partition_id);
  /// Repeats quarantine_blob_files() until it succeeds.
  void quarantine_partition(PartitionId partition_id, uint64_t generation,
                            const Task& on_quarantined);

  [[nodiscard]] const std::optional<Error>& get_last_write_error() const {
    return last_write_error_;
  }

  /// Runs `work` in order with the other operations, and passes its result to `callback`.
  template <typename Work, typename ResultCallback>
  void run_operation(Work work, ResultCallback callback) {
    const auto value = std::make_shared<std::invoke_result_t<Work, FileSystem&>>();
    operations_.push_back(
        {.work =
             [value, work = std::move(work)](FileSystem& file_system) {
               *value = work(file_system);
               return Result<void>();
             },
         .callback = [value, callback = std::move(callback)](
                         const auto& /*result*/) { callback(std::move(*value)); }});
  }

 private:
  struct Operation {
    std::function<Result<void>(FileSystem&)> work;
    /// Synced after successful work, unless empty.
    std::string directory;
    Callback callback;
    Result<void> result;
  };

  Instant poll() override;
  static void run_batch(FileSystem& file_system, std::vector<Operation>& operations);
  void log_write_failure(const Error& error);

  Environment& environment_;
  /// Limited by the callers: see PartitionBlobs and BlobRepairer.
  std::deque<Operation> operations_;
  /// Quarantines that have failed.
  std::vector<Task> retries_;
  Instant retry_time_ = kNever;
  bool is_disk_busy_ = false;
  uint64_t failed_write_count_ = 0;
  std::optional<Error> last_write_error_;
  Instant next_failure_log_time_{};
};

}  // namespace tickarena
