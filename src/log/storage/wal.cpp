#include "log/storage/wal.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <charconv>

#include "base/assert.hpp"
#include "base/coverage.hpp"
#include "base/metrics.hpp"
#include "log/storage/wal_block.hpp"
#include "log/storage/whole_file.hpp"

namespace tickarena {
namespace {

constexpr std::string_view kSegmentPrefix = "wal-";
constexpr Duration kRetryInterval = 500ms;

std::optional<uint64_t> parse_segment_number(std::string_view name) {
  if (!name.starts_with(kSegmentPrefix)) {
    return std::nullopt;
  }
  uint64_t number = 0;
  const char* end = name.data() + name.size();
  const auto result = std::from_chars(name.data() + kSegmentPrefix.size(), end, number);
  return result.ec == std::errc() && result.ptr == end ? std::optional(number) : std::nullopt;
}

Result<std::unique_ptr<File>> create_zeroed_file(FileSystem& file_system,
                                                 const std::string& directory,
                                                 const std::string& path, size_t size) {
  TICKARENA_RETURN_IF_ERROR(file_system.open_file(path, OpenMode::kCreate));
  auto file = file_system.open_file(path, OpenMode::kDirect);
  TICKARENA_RETURN_IF_ERROR(file);
  const Bytes zeros(std::min(size, kBulkWriteBytes), '\0');
  for (size_t offset = 0; offset < size; offset += zeros.size()) {
    TICKARENA_RETURN_IF_ERROR((*file)->write(offset, ByteView(zeros).substr(0, size - offset)));
  }
  TICKARENA_RETURN_IF_ERROR((*file)->sync());
  TICKARENA_RETURN_IF_ERROR(file_system.sync_directory(directory));
  return file;
}

/// Passes each intact block of the segment `path`, with its offset, to `visit`.
Result<void> visit_blocks(const std::string& path, ByteView content,
                          const std::function<void(const WalBlock&, size_t)>& visit) {
  size_t damaged_count = 0;
  for (size_t offset = 0; offset + kWalBlockSize <= content.size(); offset += kWalBlockSize) {
    const auto block = decode_wal_block(content.substr(offset, kWalBlockSize));
    if (block) {
      visit(*block, offset);
    } else if (block.error().code == ErrorCode::kUnsupportedVersion) {
      return make_error(ErrorCode::kUnsupportedVersion, "{}: {}", path, block.error().message);
    } else if (block.error().code == ErrorCode::kCorruptData) {
      ++damaged_count;
    }
  }
  if (damaged_count > 0) {
    record_coverage("wal.damaged_block");
    spdlog::warn("{} has {} torn or damaged blocks; peers supply whatever they held", path,
                 damaged_count);
  }
  return {};
}

std::string format_segment_path(const std::string& directory, uint64_t number) {
  return fmt::format("{}/{}{:08}", directory, kSegmentPrefix, number);
}

/// The highest values in use.
struct WalEnd {
  uint64_t segment_number = 0;
  uint64_t sequence = 0;
};

Result<WalEnd> scan_segments(FileSystem& file_system, const std::string& directory,
                             const Wal::BatchVisitor& visitor) {
  const auto names = file_system.list_directory(directory);
  TICKARENA_RETURN_IF_ERROR(names);
  WalEnd end;
  WalBatchAssembler assembler;
  for (const std::string& name : *names) {
    if (const std::optional<uint64_t> number = parse_segment_number(name)) {
      end.segment_number = std::max(end.segment_number, *number);
      const std::string path = fmt::format("{}/{}", directory, name);
      TICKARENA_RETURN_IF_ERROR(read_file(file_system, path).and_then([&](const Bytes& content) {
        return visit_blocks(path, content, [&](const WalBlock& block, size_t /*offset*/) {
          end.sequence = std::max(end.sequence, block.sequence);
          assembler.add_block(block);
        });
      }));
    }
  }
  while (const auto batch = assembler.take_batch()) {
    visitor(batch->first, batch->second);
  }
  return end;
}

}  // namespace

Result<std::unique_ptr<Wal>> Wal::open(Environment& environment, WalOptions options,
                                       const BatchVisitor& visitor,
                                       const std::function<Result<void>()>& validate) {
  if (options.segment_bytes == 0 || options.segment_bytes % kWalBlockSize != 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "segment_bytes={} is not a positive multiple of {}", options.segment_bytes,
                      kWalBlockSize);
  }
  std::unique_ptr<Wal> wal(new Wal(environment, std::move(options)));
  FileSystem& file_system = environment.get_file_system();
  const auto names = file_system.list_directory(wal->options_.directory);
  TICKARENA_RETURN_IF_ERROR(names);
  WalBatchAssembler assembler;
  for (const std::string& name : *names) {
    if (const auto number = parse_segment_number(name)) {
      TICKARENA_RETURN_IF_ERROR(wal->load_segment(*number, assembler));
    }
  }
  if (wal->has_unreadable_segment_) {
    // If it is readable at a later start, its batches must precede all new ones. The clock covers
    // a segment that alone holds the batches after an earlier such gap.
    constexpr uint64_t kSequenceGap = uint64_t{1} << 24;
    const uint64_t wall_time_s =
        std::clamp<int64_t>(environment.get_wall_time().time_since_epoch().count(), 0, UINT32_MAX);
    wal->next_sequence_ = std::max(wal->next_sequence_, wall_time_s * kSequenceGap) + kSequenceGap;
  }
  if (!names->empty()) {
    // The previous process may have ended between creating a file and syncing its directory.
    TICKARENA_RETURN_IF_ERROR(file_system.sync_directory(wal->options_.directory));
  }
  std::ranges::sort(wal->live_segments_, {}, [](const Segment& segment) {
    return std::tuple(segment.last_sequence, segment.end_offset < segment.size, segment.number);
  });
  if (!wal->live_segments_.empty()) {
    wal->recycled_sequence_ = wal->live_segments_.back().recycled_sequence;
  }

  wal->attained_reserve_bytes_ = wal->get_reserve_bytes();

  std::optional<Bytes> last_batch;
  while (auto batch = assembler.take_batch()) {
    visitor(batch->first, batch->second);
    last_batch = std::move(batch->second);
  }
  if (validate) {
    TICKARENA_RETURN_IF_ERROR(validate());
  }
  if (last_batch) {
    // Its sync may have failed or never run, and another sync would not show that.
    wal->append(std::move(*last_batch), {});
  }
  return wal;
}

Result<void> Wal::read_batches(FileSystem& file_system, const std::string& directory,
                               const BatchVisitor& visitor) {
  return scan_segments(file_system, directory, visitor).map([](const WalEnd& /*end*/) {});
}

Result<void> Wal::append_segment(FileSystem& file_system, const std::string& directory,
                                 ByteView batch) {
  Bytes last_batch;
  const Result<WalEnd> end = scan_segments(
      file_system, directory, [&](uint64_t /*sequence*/, ByteView bytes) { last_batch = bytes; });
  TICKARENA_RETURN_IF_ERROR(end);
  // As in open(), the last batch is repeated because it may not be durable.
  TICKARENA_RETURN_IF_ERROR(replace_file(file_system,
                                         format_segment_path(directory, end->segment_number + 1),
                                         encode_wal_blocks(end->sequence + 1, last_batch) +
                                             encode_wal_blocks(end->sequence + 2, batch)));
  return file_system.sync_directory(directory);
}

Result<void> Wal::load_segment(uint64_t number, WalBatchAssembler& assembler) {
  const std::string path = get_segment_path(number);
  FileSystem& file_system = environment_.get_file_system();
  const auto result = read_file_if_readable(file_system, path);
  TICKARENA_RETURN_IF_ERROR(result);
  const std::optional<Bytes>& content = *result;
  if (!content) {
    spdlog::warn("{} is skipped; peers supply whatever it held", path);
    has_unreadable_segment_ = true;
    next_segment_number_ = std::max(next_segment_number_, number + 1);
    return {};
  }
  auto writer = file_system.open_file(path, OpenMode::kDirect);
  TICKARENA_RETURN_IF_ERROR(writer);

  Segment segment{.number = number,
                  .file = std::move(*writer),
                  .size = content->size() / kWalBlockSize * kWalBlockSize};
  TICKARENA_RETURN_IF_ERROR(visit_blocks(path, *content, [&](const WalBlock& block, size_t offset) {
    assembler.add_block(block);
    if (block.sequence >= segment.last_sequence) {
      segment.last_sequence = block.sequence;
      segment.end_offset = offset + kWalBlockSize;
      segment.recycled_sequence = 0;
    } else {
      segment.recycled_sequence = std::max(segment.recycled_sequence, block.sequence);
    }
  }));
  next_segment_number_ = std::max(next_segment_number_, number + 1);
  next_sequence_ = std::max(next_sequence_, segment.last_sequence + 1);
  total_bytes_ += segment.size;
  (segment.last_sequence > 0 ? live_segments_ : free_segments_).push_back(std::move(segment));
  return {};
}

std::string Wal::get_segment_path(uint64_t number) const {
  return format_segment_path(options_.directory, number);
}

void Wal::append(Bytes batch, Task completion) {
  TICKARENA_ASSERT(is_idle());
  pending_batch_ =
      std::make_shared<PendingBatch>(PendingBatch{.sequence = next_sequence_++,
                                                  .submitted_at = environment_.get_time(),
                                                  .batch = std::move(batch),
                                                  .completion = std::move(completion)});
  allocate_and_write();
}

size_t Wal::get_free_bytes() const {
  size_t free_bytes =
      live_segments_.empty() ? 0 : live_segments_.back().size - live_segments_.back().end_offset;
  for (const Segment& segment : free_segments_) {
    free_bytes += segment.size;
  }
  return free_bytes;
}

size_t Wal::get_reserve_bytes() const {
  // A node that has filled no segment yet may be idle, so it keeps a smaller reserve.
  return live_segments_.size() > 1 ? 2 * options_.segment_bytes : options_.segment_bytes / 4 * 3;
}

void Wal::allocate_and_write() {
  if (is_batch_waiting()) {
    size_t remaining_bytes = count_wal_blocks(pending_batch_->batch.size()) * kWalBlockSize;
    if (remaining_bytes <= get_free_bytes()) {
      while (remaining_bytes > 0) {
        if (live_segments_.empty() ||
            live_segments_.back().end_offset == live_segments_.back().size) {
          live_segments_.push_back(std::move(free_segments_.front()));
          free_segments_.pop_front();
          live_segments_.back().end_offset = 0;
        }
        Segment& segment = live_segments_.back();
        const size_t size = std::min(remaining_bytes, segment.size - segment.end_offset);
        pending_batch_->extents.push_back({segment.file, segment.end_offset, size});
        segment.last_sequence = pending_batch_->sequence;
        segment.end_offset += size;
        remaining_bytes -= size;
      }
      write_pending_batch();
    }
  }
  prepare_segment_if_needed();
}

void Wal::write_pending_batch() {
  const auto write_extents = [](const PendingBatch& pending) -> Result<void> {
    const Bytes blocks = encode_wal_blocks(pending.sequence, pending.batch);
    ByteReader reader(blocks);
    for (const Extent& extent : pending.extents) {
      TICKARENA_RETURN_IF_ERROR(extent.file->write(extent.offset, reader.read_bytes(extent.size)));
      TICKARENA_RETURN_IF_ERROR(extent.file->sync());
    }
    return {};
  };
  pending_batch_->started_at = environment_.get_time();
  environment_.run_task(
      TaskQueue::kLog, kNever,
      [pending = pending_batch_, write_extents] { pending->result = write_extents(*pending); },
      [this] { finish_write(); });
}

void Wal::finish_write() {
  if (!pending_batch_->result) {
    record_coverage("wal.write_failed");
    record_failure(pending_batch_->result.error());
    write_retry_time_ = environment_.get_time() + kRetryInterval;
    return;
  }
  error_.reset();
  last_write_duration_ = environment_.get_time() - pending_batch_->started_at;
  environment_.get_metrics().wal_sync.record(environment_.get_time() -
                                             pending_batch_->submitted_at);
  const Task completion = std::move(pending_batch_->completion);
  pending_batch_.reset();
  if (completion) {
    completion();
  }
}

bool Wal::is_batch_waiting() const {
  return pending_batch_ && pending_batch_->extents.empty();
}

void Wal::prepare_segment_if_needed() {
  if (get_free_bytes() >= get_reserve_bytes()) {
    attained_reserve_bytes_ = std::max(attained_reserve_bytes_, get_reserve_bytes());
  }
  if (preparation_retry_time_ != kNever || urgent_preparation_.is_running) {
    return;
  }
  if (is_batch_waiting()) {
    // TaskQueue::kDisk may have a long backlog, and kLog has nothing else to do.
    prepare_segment(TaskQueue::kLog, urgent_preparation_);
  } else if (!spare_preparation_.is_running && get_free_bytes() < get_reserve_bytes()) {
    prepare_segment(TaskQueue::kDisk, spare_preparation_);
  }
}

void Wal::prepare_segment(TaskQueue queue, Preparation& preparation) {
  preparation.is_running = true;
  if (preparation.number == 0) {
    preparation.number = next_segment_number_++;
  }
  const auto file = std::make_shared<Result<std::unique_ptr<File>>>();
  environment_.run_task(
      queue, kNever,
      [this, file, path = get_segment_path(preparation.number)] {
        *file = create_zeroed_file(environment_.get_file_system(), options_.directory, path,
                                   options_.segment_bytes);
        if (!*file) {
          // On a full disk the partial file would take the space that a deletion frees.
          static_cast<void>(environment_.get_file_system().remove_file(path));
        }
      },
      [this, file, &preparation] {
        preparation.is_running = false;
        const bool had_failed = std::exchange(has_failed_preparation_, !*file);
        if (!*file) {
          if (!had_failed) {
            spdlog::error("Cannot create a WAL segment, retrying: {}", file->error().message);
          }
          record_coverage("wal.preparation_failed");
          if (is_batch_waiting()) {
            record_failure(file->error());
          }
          preparation_retry_time_ = environment_.get_time() + kRetryInterval;
          return;
        }
        total_bytes_ += options_.segment_bytes;
        free_segments_.push_back({.number = std::exchange(preparation.number, 0),
                                  .file = std::move(**file),
                                  .size = options_.segment_bytes});
        allocate_and_write();
      });
}

void Wal::record_failure(const Error& error) {
  if (!error_) {
    spdlog::error("Cannot write the WAL, retrying: {}", error.message);
  }
  error_ = error;
}

void Wal::release_before(uint64_t sequence) {
  if (pending_batch_) {
    sequence = std::min(sequence, pending_batch_->sequence);
  }
  bool has_released = false;
  while (live_segments_.size() > 1 && live_segments_.front().last_sequence < sequence) {
    Segment segment = std::move(live_segments_.front());
    live_segments_.pop_front();
    has_released = true;
    if ((total_bytes_ <= options_.recycled_bytes_max && !has_failed_preparation_) ||
        free_segments_.size() < 3) {
      record_coverage("wal.segment_recycled");
      free_segments_.push_back(std::move(segment));
      continue;
    }
    total_bytes_ -= segment.size;
    environment_.run_task(
        TaskQueue::kDisk, kNever,
        [this, file = std::move(segment.file), path = get_segment_path(segment.number)] {
          if (const auto result = environment_.get_file_system().remove_file(path); !result) {
            spdlog::warn("Cannot delete a released WAL segment: {}", result.error().message);
          }
        },
        {});
  }
  if (has_released) {
    allocate_and_write();
  }
}

uint64_t Wal::find_release_sequence(size_t bytes) const {
  size_t retained_bytes = 0;
  for (size_t count = live_segments_.size(); count > 1; --count) {
    const Segment& segment = live_segments_[count - 2];
    retained_bytes += segment.size;
    if (retained_bytes > bytes) {
      return segment.last_sequence + 1;
    }
  }
  return 0;
}

Instant Wal::poll() {
  const Instant now = environment_.get_time();
  if (now >= write_retry_time_) {
    write_retry_time_ = kNever;
    write_pending_batch();
  }
  if (now >= preparation_retry_time_) {
    preparation_retry_time_ = kNever;
    prepare_segment_if_needed();
  }
  return std::min(write_retry_time_, preparation_retry_time_);
}

}  // namespace tickarena
