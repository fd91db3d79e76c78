#include "log/storage/blob_scrubber.hpp"

#include <memory>

namespace tickarena {
namespace {

/// One file at a time is read, at no more than these rates.
constexpr Duration kReadInterval = 50ms;
constexpr size_t kReadBytesPerSecond = size_t{4} << 20;

}  // namespace

BlobScrubber::BlobScrubber(Environment& environment, DamageHandler on_damage)
    : environment_(environment), on_damage_(std::move(on_damage)) {
  environment_.add_poller(*this);
}

Instant BlobScrubber::poll() {
  if (environment_.get_time() < next_read_time_) {
    return next_read_time_;
  }
  next_read_time_ = kNever;
  const auto size = std::make_shared<Result<size_t>>();
  environment_.run_task(
      TaskQueue::kDisk, kNever,
      [this, size] { *size = read_next_file(environment_.get_file_system()); },
      [this, size] {
        if (!*size) {
          on_damage_(key_, size->error());
        }
        next_read_time_ = environment_.get_time() + kReadInterval +
                          Duration(1s) * size->value_or(0) / kReadBytesPerSecond;
      });
  return kNever;
}

Result<size_t> BlobScrubber::read_next_file(FileSystem& file_system) {
  if (names_.empty() && shards_.empty()) {
    shards_ = list_blob_shards(file_system).value_or(decltype(shards_){});
  }
  if (names_.empty() && !shards_.empty()) {
    const auto [partition_id, shard] = shards_.back();
    shards_.pop_back();
    key_ = {partition_id, shard};
    names_ = list_blob_files(file_system, partition_id, shard).value_or(decltype(names_){});
  }
  if (names_.empty()) {
    return 0;
  }
  key_.name = std::move(names_.back());
  names_.pop_back();
  return read_blob_file(file_system, key_, OpenMode::kUncached).map([](const Bytes& file) {
    return file.size();
  });
}

}  // namespace tickarena
