#pragma once

#include <deque>

#include "base/environment.hpp"

namespace tickarena {

/// Spaces a sequencer's uploads while it logs ticks. Each upload costs two log entries, file
/// deletions and syncs on every member, which compete with the ticks for CPUs and the WAL's disk.
/// Without ticks, uploads are not delayed. See journal/object-store.md.
class UploadPacer final : private Poller {
 public:
  explicit UploadPacer(Environment& environment);

  /// Call for each applied entry that has a tick, in any partition.
  void record_tick() { has_new_tick_ = true; }
  /// Calls `start_upload` once it is due, in the order of these calls and never inline.
  void schedule_upload(size_t size_bytes, Task start_upload);

 private:
  struct Upload {
    size_t size_bytes = 0;
    Task start;
  };

  Instant poll() override;

  Environment& environment_;
  /// Each UploadJob has at most one.
  std::deque<Upload> uploads_;
  bool has_new_tick_ = false;
  /// From this time on, the sequencer counts as idle.
  Instant idle_time_{};
  Instant next_upload_time_{};
};

}  // namespace tickarena
