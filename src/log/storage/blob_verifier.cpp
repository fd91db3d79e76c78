#include "log/storage/blob_verifier.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace tickarena {
namespace {

/// The queue depth at the disk. A WAL sync waits behind at most this many reads.
constexpr size_t kRunningStepCountMax = 8;
constexpr ptrdiff_t kStepFileCountMax = 64;
/// Lets history reads and compression pass in the background queue.
constexpr Duration kStepDelay = 2s;

}  // namespace

void BlobVerifier::verify_partition(PartitionId partition_id, Callback on_finished) {
  steps_.emplace_back(
      std::make_shared<Verification>(Verification{.partition_id = partition_id,
                                                  .on_finished = std::move(on_finished),
                                                  .start_time = environment_.get_time(),
                                                  .unfinished_step_count = 1}),
      [partition_id](FileSystem& file_system) {
        return list_partition(file_system, partition_id);
      });
  start_steps();
}

Result<BlobVerifier::StepOutput> BlobVerifier::list_partition(FileSystem& file_system,
                                                              PartitionId partition_id) {
  const auto shards = list_blob_shards(file_system, partition_id);
  TICKARENA_RETURN_IF_ERROR(shards);
  StepOutput output;
  for (const auto& shard : *shards) {
    output.next_steps.emplace_back([key = BlobKey{partition_id, shard.second}](FileSystem& disk) {
      return list_shard(disk, key);
    });
  }
  return output;
}

Result<BlobVerifier::StepOutput> BlobVerifier::list_shard(FileSystem& file_system,
                                                          const BlobKey& shard_key) {
  const auto names = list_blob_files(file_system, shard_key.partition_id, shard_key.shard);
  TICKARENA_RETURN_IF_ERROR(names);
  StepOutput output;
  for (auto first = names->begin(); first != names->end();) {
    const auto end = first + std::min(kStepFileCountMax, names->end() - first);
    output.next_steps.emplace_back([shard_key, batch = std::vector(first, end)](FileSystem& disk) {
      return read_files(disk, shard_key, batch);
    });
    first = end;
  }
  return output;
}

BlobVerifier::StepOutput BlobVerifier::read_files(FileSystem& file_system, BlobKey key,
                                                  const std::vector<std::string>& names) {
  StepOutput output{.file_count = names.size()};
  for (const std::string& name : names) {
    key.name = name;
    if (const Result<Bytes> file = read_blob_file(file_system, key, OpenMode::kUncached)) {
      output.byte_count += file->size();
    } else {
      output.damages.emplace_back(key, file.error());
    }
  }
  return output;
}

void BlobVerifier::start_steps() {
  for (; running_step_count_ < kRunningStepCountMax && !steps_.empty(); steps_.pop_front()) {
    ++running_step_count_;
    const auto output = std::make_shared<Result<StepOutput>>();
    environment_.run_task(
        TaskQueue::kBackground, environment_.get_time() + kStepDelay,
        [this, output, step = std::move(steps_.front().second)] {
          *output = step(environment_.get_file_system());
        },
        [this, output, verification = steps_.front().first] {
          --running_step_count_;
          finish_step(verification, *output);
          start_steps();
        });
  }
}

void BlobVerifier::finish_step(const std::shared_ptr<Verification>& verification,
                               Result<StepOutput>& output) {
  if (output) {
    for (const auto& [key, error] : output->damages) {
      on_damage_(key, error);
    }
    for (Step& step : output->next_steps) {
      steps_.emplace_front(verification, std::move(step));
    }
    verification->unfinished_step_count += output->next_steps.size();
    verification->file_count += output->file_count;
    verification->byte_count += output->byte_count;
  } else {
    verification->result = tl::unexpected(output.error());
  }
  if (--verification->unfinished_step_count > 0) {
    return;
  }
  if (verification->result && verification->file_count > 0) {
    spdlog::info("Partition {}: verified {} blobs of {} bytes in {:.0f} ms",
                 verification->partition_id, verification->file_count, verification->byte_count,
                 std::chrono::duration<double, std::milli>(environment_.get_time() -
                                                           verification->start_time)
                     .count());
  }
  verification->on_finished(verification->result);
}

}  // namespace tickarena
