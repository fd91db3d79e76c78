#pragma once

#include <algorithm>
#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/environment.hpp"

namespace tickarena {

class WalBatchAssembler;

struct WalOptions {
  std::string directory;
  /// A multiple of kWalBlockSize.
  size_t segment_bytes = 0;
  /// Released segments are deleted instead of recycled while all segments exceed this size, or the
  /// disk is full.
  size_t recycled_bytes_max = 0;
};

/// A write-ahead log of opaque batches, one of which is written at a time, with one sync.
///
/// Segments are zero-filled ahead of use on TaskQueue::kDisk and then recycled, so that a sync
/// never has to write file metadata. A failed write or sync is repeated from memory, data and sync
/// alike, until it succeeds.
class Wal {
 public:
  using BatchVisitor = std::function<void(uint64_t sequence, ByteView batch)>;

  /// Blocks while it passes every intact batch to `visitor`, in order. That may include released
  /// batches and a repeated one, and leaves out damaged ones. What was visited is durable once a
  /// later append() has completed. `validate` runs after the last visit and before any write; its
  /// error is returned.
  static Result<std::unique_ptr<Wal>> open(Environment& environment, WalOptions options,
                                           const BatchVisitor& visitor,
                                           const std::function<Result<void>()>& validate = {});

  /// Visits the batches as open() does, but changes no file.
  static Result<void> read_batches(FileSystem& file_system, const std::string& directory,
                                   const BatchVisitor& visitor);
  /// Adds `batch` to a WAL that is not open, atomically and durably. Blocks.
  static Result<void> append_segment(FileSystem& file_system, const std::string& directory,
                                     ByteView batch);

  /// Writes `batch` as get_next_sequence() and calls `completion` once it is durable. Requires
  /// is_idle().
  void append(Bytes batch, Task completion);
  /// Allows the batches before `sequence` to be overwritten.
  void release_before(uint64_t sequence);
  /// Retries what has failed, and returns the time of the next call.
  Instant poll();

  [[nodiscard]] bool is_idle() const { return !pending_batch_; }
  [[nodiscard]] uint64_t get_next_sequence() const { return next_sequence_; }
  /// Returns true if open() visited the batch `sequence` in the remainder of a recycled segment.
  /// Such a batch is overwritten whatever release_before() allows.
  [[nodiscard]] bool is_recycled(uint64_t sequence) const { return sequence <= recycled_sequence_; }
  /// Returns true if open() skipped a segment because of read errors.
  [[nodiscard]] bool has_unreadable_segment() const { return has_unreadable_segment_; }
  /// Returns the lowest argument of release_before() that leaves at most `bytes` in full segments.
  [[nodiscard]] uint64_t find_release_sequence(size_t bytes) const;
  /// Returns true if less than the reserve is free and no further segment can be created.
  [[nodiscard]] bool is_using_reserve() const {
    return has_failed_preparation_ &&
           get_free_bytes() < std::min(get_reserve_bytes(), attained_reserve_bytes_);
  }
  /// Returns the time that the last batch took, without any wait for a free segment.
  [[nodiscard]] Duration get_last_write_duration() const { return last_write_duration_; }
  /// Returns the failure that delays the current batch, if any.
  [[nodiscard]] const std::optional<Error>& get_error() const { return error_; }

 private:
  struct Segment {
    uint64_t number = 0;
    std::shared_ptr<File> file;
    size_t size = 0;
    uint64_t last_sequence = 0;
    /// The offset after the last block of `last_sequence`.
    size_t end_offset = 0;
    /// The highest sequence that followed `end_offset` at start-up, or 0.
    uint64_t recycled_sequence = 0;
  };

  struct Extent {
    std::shared_ptr<File> file;
    size_t offset = 0;
    size_t size = 0;
  };

  struct PendingBatch {
    uint64_t sequence = 0;
    Instant submitted_at;
    Instant started_at;
    Bytes batch;
    Task completion;
    /// Empty until enough free segments exist.
    std::vector<Extent> extents;
    Result<void> result;
  };

  struct Preparation {
    bool is_running = false;
    /// Kept after a failure, so that the next attempt overwrites its remains. Otherwise 0.
    uint64_t number = 0;
  };

  Wal(Environment& environment, WalOptions options)
      : environment_(environment), options_(std::move(options)) {}

  Result<void> load_segment(uint64_t number, WalBatchAssembler& assembler);
  [[nodiscard]] std::string get_segment_path(uint64_t number) const;
  [[nodiscard]] size_t get_free_bytes() const;
  [[nodiscard]] size_t get_reserve_bytes() const;
  void allocate_and_write();
  void write_pending_batch();
  void finish_write();
  [[nodiscard]] bool is_batch_waiting() const;
  void prepare_segment_if_needed();
  void prepare_segment(TaskQueue queue, Preparation& preparation);
  void record_failure(const Error& error);

  Environment& environment_;
  WalOptions options_;
  /// Oldest first; the last one is being filled.
  std::deque<Segment> live_segments_;
  std::deque<Segment> free_segments_;
  size_t total_bytes_ = 0;
  /// The largest reserve that was free, or that open() found due. A larger one counts only once it
  /// is free, so that one further segment always ends the use of the reserve.
  size_t attained_reserve_bytes_ = 0;
  uint64_t next_segment_number_ = 1;
  uint64_t next_sequence_ = 1;
  uint64_t recycled_sequence_ = 0;
  std::shared_ptr<PendingBatch> pending_batch_;
  Preparation spare_preparation_;
  Preparation urgent_preparation_;
  bool has_failed_preparation_ = false;
  bool has_unreadable_segment_ = false;
  Instant write_retry_time_ = kNever;
  Instant preparation_retry_time_ = kNever;
  std::optional<Error> error_;
  Duration last_write_duration_{};
};

}  // namespace tickarena
