#pragma once

#include <functional>
#include <string>
#include <utility>
#include <vector>

#include "base/environment.hpp"
#include "log/storage/blob_file.hpp"

namespace tickarena {

/// Rereads all blob files of a node from the disk in a slow cycle, one directory at a time.
class BlobScrubber final : private Poller {
 public:
  /// Gets each file that cannot be read or has a wrong checksum.
  using DamageHandler = std::function<void(const BlobKey&, const Error&)>;

  BlobScrubber(Environment& environment, DamageHandler on_damage);

 private:
  Instant poll() override;
  /// Runs on the disk thread. Returns the size of the file that it read.
  Result<size_t> read_next_file(FileSystem& file_system);

  Environment& environment_;
  DamageHandler on_damage_;
  /// kNever while a task runs, which alone then uses the members below.
  Instant next_read_time_{};
  /// What remains of the cycle and of the current directory.
  std::vector<std::pair<PartitionId, uint64_t>> shards_;
  std::vector<std::string> names_;
  BlobKey key_;
};

}  // namespace tickarena
