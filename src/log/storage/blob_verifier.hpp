#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "log/storage/blob_scrubber.hpp"

namespace tickarena {

/// Verifies the checksum of every blob file of a partition, as fast as the disk allows, on
/// background threads.
class BlobVerifier {
 public:
  using Callback = std::function<void(Result<void>)>;

  BlobVerifier(Environment& environment, BlobScrubber::DamageHandler on_damage)
      : environment_(environment), on_damage_(std::move(on_damage)) {}

  /// `on_finished` follows the last report of damage. It gets an error if a directory cannot be
  /// listed.
  void verify_partition(PartitionId partition_id, Callback on_finished);

 private:
  struct Verification {
    PartitionId partition_id;
    Callback on_finished;
    Instant start_time;
    size_t unfinished_step_count = 0;
    uint64_t file_count = 0;
    uint64_t byte_count = 0;
    Result<void> result;
  };
  struct StepOutput;
  /// Lists a directory or reads a batch of files.
  using Step = std::function<Result<StepOutput>(FileSystem&)>;
  struct StepOutput {
    std::vector<Step> next_steps;
    std::vector<std::pair<BlobKey, Error>> damages;
    uint64_t file_count = 0;
    uint64_t byte_count = 0;
  };

  static Result<StepOutput> list_partition(FileSystem& file_system, PartitionId partition_id);
  static Result<StepOutput> list_shard(FileSystem& file_system, const BlobKey& shard_key);
  static StepOutput read_files(FileSystem& file_system, BlobKey key,
                               const std::vector<std::string>& names);
  void start_steps();
  void finish_step(const std::shared_ptr<Verification>& verification, Result<StepOutput>& output);

  Environment& environment_;
  BlobScrubber::DamageHandler on_damage_;
  /// New steps go to the front, so that the names of few shards are in memory.
  std::deque<std::pair<std::shared_ptr<Verification>, Step>> steps_;
  size_t running_step_count_ = 0;
};

}  // namespace tickarena
