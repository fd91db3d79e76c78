#include "roles/sequencer/storage/partition_blobs.hpp"

#include <utility>

#include "base/compression.hpp"
#include "base/coverage.hpp"

namespace tickarena {
namespace {

/// Lets reads, for which someone waits, pass compression in the background queue.
constexpr Duration kCompressionDelay = 1s;
/// Per call, which bounds the work while the disk stays full.
constexpr int kRetryCountMax = 16;

}  // namespace

PartitionBlobs::PartitionBlobs(Environment& environment, BlobStore& store, BlobRepairer& repairer,
                               PackStore& pack_store, PartitionId partition_id)
    : environment_(environment),
      store_(store),
      repairer_(repairer),
      pack_store_(pack_store),
      partition_id_(partition_id) {}

BlobKey PartitionBlobs::get_key(const std::string& name) const {
  return {partition_id_, get_shard(get_blob_arena_id(name)), name};
}

void PartitionBlobs::write(const std::string& name, Bytes content) {
  start_write(name, writes_[name] = {.number = ++last_write_number_,
                                     .content = std::make_shared<const Bytes>(std::move(content))});
}

void PartitionBlobs::write_frame(const std::string& name, Bytes frame) {
  start_write(name, writes_[name] = {.number = ++last_write_number_,
                                     .content = std::make_shared<const Bytes>(std::move(frame)),
                                     .is_frame = true});
}

void PartitionBlobs::start_write(const std::string& name, Write& write) {
  removals_.erase(name);
  lost_stored_blobs_.erase(name);
  repairer_.cancel_repair(get_key(name));
  write.has_failed = false;
  auto file = std::make_shared<Bytes>();
  environment_.run_task(
      TaskQueue::kBackground, environment_.get_time() + kCompressionDelay,
      [file, write, key = get_key(name)] {
        *file =
            encode_blob_file(key, write.is_frame ? *write.content : compress_blob(*write.content));
      },
      [self = shared_from_this(), file, name, number = write.number] {
        if (self->is_writing(name, number)) {
          self->store_.write_file(self->get_key(name), std::move(*file),
                                  [self, name, number](const Result<void>& result) {
                                    self->finish_write(name, number, result);
                                  });
        }
      });
}

bool PartitionBlobs::is_writing(const std::string& name, uint64_t number) const {
  const auto write = writes_.find(name);
  return write != writes_.end() && write->second.number == number;
}

void PartitionBlobs::finish_write(const std::string& name, uint64_t number,
                                  const Result<void>& result) {
  if (!is_writing(name, number)) {
    return;
  }
  if (result) {
    writes_.erase(name);
    failed_names_.erase(name);
  } else {
    record_coverage("sequencer.blob_write_failed");
    failed_names_.insert(name);
    writes_.at(name).has_failed = true;
  }
  notify_if_durable();
}

void PartitionBlobs::wait_until_durable(Callback callback) {
  on_durable_ = std::move(callback);
  awaited_write_number_ = last_write_number_;
  notify_if_durable();
}

void PartitionBlobs::retry_failed_writes() {
  int retry_count = 0;
  for (auto& [name, write] : writes_) {
    if (write.has_failed && retry_count++ < kRetryCountMax) {
      start_write(name, write);
    }
  }
}

void PartitionBlobs::notify_if_durable() {
  if (!on_durable_) {
    return;
  }
  Result<void> result;
  for (const auto& [name, write] : writes_) {
    if (write.number > awaited_write_number_) {
      continue;
    }
    if (!write.has_failed) {
      return;
    }
    result = make_error(ErrorCode::kIoError, "blob {} is not durable", name);
  }
  std::exchange(on_durable_, nullptr)(result);
}

void PartitionBlobs::read(const std::string& name, Consumer consume, Callback on_finished) {
  if (const auto write = writes_.find(name); write != writes_.end()) {
    run_read_task(
        [write = write->second, consume = std::move(consume)] {
          return write.is_frame ? decompress_blob(*write.content).and_then(consume)
                                : consume(*write.content);
        },
        std::move(on_finished));
    return;
  }
  ++active_read_count_;
  read_durable_frame(name, [self = shared_from_this(), consume = std::move(consume),
                            on_finished = std::move(on_finished)](Result<Bytes> frame) {
    --self->active_read_count_;
    self->run_read_task([frame = std::move(frame),
                         consume] { return frame.and_then(decompress_blob).and_then(consume); },
                        on_finished);
  });
}

void PartitionBlobs::read_frame(const std::string& name, FrameCallback on_read) {
  const auto position = writes_.find(name);
  if (position == writes_.end()) {
    read_durable_frame(name, std::move(on_read));
    return;
  }
  const auto frame = std::make_shared<Bytes>();
  run_read_task(
      [frame, write = position->second] {
        *frame = write.is_frame ? *write.content : compress_blob(*write.content);
        return Result<void>();
      },
      [frame, on_read = std::move(on_read)](const auto& /*result*/) {
        on_read(std::move(*frame));
      });
}

void PartitionBlobs::read_record(ArenaId arena_id, uint64_t archival_count,
                                 std::function<void(Result<pb::ArenaRecord>)> on_read) {
  const auto arena = std::make_shared<pb::ArenaRecord>();
  read(
      get_record_name(arena_id, archival_count),
      [arena](ByteView content) {
        return parse_arena_record(content).map([&](auto parsed) { *arena = std::move(parsed); });
      },
      [arena, on_read = std::move(on_read)](const Result<void>& result) {
        on_read(result.map([&] { return std::move(*arena); }));
      });
}

void PartitionBlobs::run_read_task(std::function<Result<void>()> work, Callback on_finished) {
  ++active_read_count_;
  auto result = std::make_shared<Result<void>>();
  environment_.run_task(
      TaskQueue::kBackground, environment_.get_time(),
      [result, work = std::move(work)] { *result = work(); },
      [self = shared_from_this(), result, on_finished = std::move(on_finished)] {
        --self->active_read_count_;
        on_finished(*result);
      });
}

void PartitionBlobs::store_checkpoint(const std::string& name, ByteView data, Callback on_stored) {
  unlogged_checkpoints_.insert(name);
  const BlobKey key = get_key(name);
  store_.write_file(key, encode_blob_file(key, data), std::move(on_stored));
}

void PartitionBlobs::require(const std::string& name) {
  if (unlogged_checkpoints_.erase(name) == 0 && !writes_.contains(name)) {
    repairer_.require_blob(get_key(name));
  }
}

void PartitionBlobs::remove(const std::string& name) {
  unlogged_checkpoints_.erase(name);
  lost_stored_blobs_.erase(name);
  failed_names_.erase(name);
  repairer_.cancel_repair(get_key(name));
  if (is_recomputable_blob(name)) {
    store_.remove_file(get_key(name));
  } else {
    removals_[name] = applied_index_;
  }
  if (writes_.erase(name) != 0) {
    // Posted, because the caller may be applying an entry for the LogHost that waits.
    environment_.post([self = shared_from_this()] { self->notify_if_durable(); });
  }
}

void PartitionBlobs::remove_orphan(const std::string& name) {
  if (!unlogged_checkpoints_.contains(name)) {
    record_coverage("sequencer.orphan_removed");
    remove(name);
  }
}

void PartitionBlobs::remove_arena(ArenaId arena_id) {
  removed_arenas_[arena_id] = applied_index_;
  const std::string prefix = fmt::format("{}.", arena_id);
  std::erase_if(lost_stored_blobs_,
                [&](const auto& blob) { return blob.first.starts_with(prefix); });
  for (auto write = writes_.lower_bound(prefix);
       write != writes_.end() && write->first.starts_with(prefix);) {
    remove(std::string((write++)->first));
  }
}

void PartitionBlobs::remove_arena_early(ArenaId arena_id) {
  // Failed writes would be repeated, and take the freed space.
  std::erase_if(writes_,
                [&](const auto& write) { return get_blob_arena_id(write.first) == arena_id; });
  std::erase_if(failed_names_,
                [&](const std::string& name) { return get_blob_arena_id(name) == arena_id; });
  remove_arena_files(arena_id);
  notify_if_durable();
}

void PartitionBlobs::complete_removals(LogIndex index) {
  const auto is_due = [&](const auto& removal) { return removal.second <= index; };
  for (const auto& removal : removals_) {
    if (is_due(removal)) {
      store_.remove_file(get_key(removal.first));
    }
  }
  for (const auto& removal : removed_arenas_) {
    if (is_due(removal)) {
      remove_arena_files(removal.first);
    }
  }
  std::erase_if(removals_, is_due);
  std::erase_if(removed_arenas_, is_due);
}

void PartitionBlobs::remove_arena_files(ArenaId arena_id) {
  const BlobKey prefix = get_key(fmt::format("{}.", arena_id));
  repairer_.cancel_repairs(prefix);
  store_.remove_files(prefix);
}

void PartitionBlobs::reset() {
  failed_names_.clear();
  lost_stored_blobs_.clear();
  removals_.clear();
  removed_arenas_.clear();
  writes_.clear();
  unlogged_checkpoints_.clear();
  on_durable_ = nullptr;
}

}  // namespace tickarena
