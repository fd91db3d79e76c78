#include "sequencer/partition_blobs.hpp"

#include <spdlog/spdlog.h>

#include <utility>

#include "base/coverage.hpp"
#include "compression/compression.hpp"

namespace tickarena {
namespace {

/// Lets reads, for which someone waits, pass compression in the background queue.
constexpr Duration kCompressionDelay = 1s;
/// Per call, which bounds the work while the disk stays full.
constexpr int kRetryCountMax = 16;

template <typename Visitor>
void visit_blobs(const pb::ArenaRecord& arena, Visitor visit) {
  const ArenaId arena_id{arena.arena_id()};
  visit(get_scene_name(arena_id), BlobKind::kIrreplaceable);
  for (const uint64_t first_tick : arena.segment_first_ticks()) {
    visit(get_segment_name(arena_id, {first_tick}), BlobKind::kIrreplaceable);
  }
  for (const pb::CheckpointRecord& checkpoint : arena.checkpoints()) {
    visit(get_checkpoint_name(arena_id, {checkpoint.tick()}), BlobKind::kRecomputable);
  }
}

}  // namespace

std::string get_scene_name(ArenaId arena_id) {
  return fmt::format("{}.scene", arena_id);
}

std::string get_segment_name(ArenaId arena_id, Tick first_tick) {
  return fmt::format("{}.history.{}", arena_id, first_tick);
}

std::string get_checkpoint_name(ArenaId arena_id, Tick tick) {
  return fmt::format("{}.checkpoint.{}", arena_id, tick);
}

PartitionBlobs::PartitionBlobs(Environment& environment, BlobStore& store, PartitionId partition_id)
    : environment_(environment), store_(store), partition_id_(partition_id) {}

void PartitionBlobs::write(const std::string& name, Bytes content) {
  Write& write = writes_[name];
  write.number = ++last_write_number_;
  write.content = std::make_shared<const Bytes>(std::move(content));
  start_write(name, write);
}

void PartitionBlobs::start_write(const std::string& name, Write& write) {
  write.has_failed = false;
  auto frame = std::make_shared<Bytes>();
  environment_.run_task(
      TaskQueue::kBackground, environment_.get_time() + kCompressionDelay,
      [frame, content = write.content] { *frame = compress_blob(*content); },
      [self = shared_from_this(), frame, name, number = write.number] {
        if (!self->is_writing(name, number)) {
          return;
        }
        self->store_.store(self->partition_id_, name, std::move(*frame),
                           [self, name, number](const Result<void>& result) {
                             self->finish_write(name, number, result);
                           });
        self->store_.require(self->partition_id_, name, BlobKind::kIrreplaceable);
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
  } else {
    mark_branch("sequencer.blob_write_failed");
    spdlog::warn("partition {}: cannot store {}: {}", partition_id_, name, result.error().message);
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
    run_read_task([content = write->second.content,
                   consume = std::move(consume)] { return consume(*content); },
                  std::move(on_finished));
    return;
  }
  ++active_read_count_;
  store_.load(partition_id_, name,
              [self = shared_from_this(), consume = std::move(consume),
               on_finished = std::move(on_finished)](Result<Bytes> frame) {
                --self->active_read_count_;
                self->run_read_task(
                    [frame = std::move(frame), consume] {
                      return frame.and_then(decompress_blob).and_then(consume);
                    },
                    on_finished);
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
  store_.store(partition_id_, name, data, std::move(on_stored));
}

void PartitionBlobs::require_checkpoint(const std::string& name) {
  store_.require(partition_id_, name, BlobKind::kRecomputable);
}

void PartitionBlobs::load_checkpoint(const std::string& name,
                                     std::function<void(Result<Bytes>)> on_loaded) {
  store_.load(partition_id_, name, std::move(on_loaded));
}

void PartitionBlobs::remove(const std::string& name) {
  store_.remove(partition_id_, name);
  if (writes_.erase(name) != 0) {
    // Posted, because the caller may be applying an entry for the LogHost that waits.
    environment_.post([self = shared_from_this()] { self->notify_if_durable(); });
  }
}

void PartitionBlobs::remove_arena(const pb::ArenaRecord& arena) {
  visit_blobs(arena, [this](const std::string& name, BlobKind /*kind*/) { remove(name); });
}

void PartitionBlobs::reset() {
  writes_.clear();
  on_durable_ = nullptr;
  store_.clear_requirements(partition_id_);
}

void PartitionBlobs::require_arena(const pb::ArenaRecord& arena) {
  visit_blobs(arena, [this](const std::string& name, BlobKind kind) {
    store_.require(partition_id_, name, kind);
  });
}

}  // namespace tickarena
