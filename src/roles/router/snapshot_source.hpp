#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "roles/router/feed_messages.hpp"
#include "roles/router/frame_ring.hpp"
#include "simulation/view/view.hpp"

namespace tickarena {

/// Decoding work for one arena. run() touches only this object, so any thread may call it.
struct ViewJob {
  void run();

  /// Replaces `view` first, unless it is empty.
  Bytes source_snapshot;
  /// Absent after a failure.
  std::optional<view::View> view;
  std::vector<SharedFrame> frames;
  bool builds_snapshot = false;
  /// `source_snapshot` is recent enough to be the result once it has passed the checks.
  bool reuses_source_snapshot = false;

  SharedSnapshot snapshot;
  std::optional<Error> error;
};

/// Keeps the router's decoded view of an arena while viewers need snapshots. Frames reach the
/// viewers without it, so it decodes in batches and off the event loop. Performs no I/O.
class SnapshotSource {
 public:
  /// Frames are decoded once this many are pending, or when a snapshot is requested.
  static constexpr uint64_t kBatchTickCount = 30;

  /// The view is dropped this many ticks after its last snapshot. By then decoding has cost about
  /// as much as starting again from a replica's snapshot.
  static constexpr uint64_t kRetentionTickCount = uint64_t{5} * kTicksPerSecond;

  /// Returns true if a snapshot is requested, and there is neither a view nor a source for one.
  [[nodiscard]] bool needs_source_snapshot() const;
  /// Takes a replica's snapshot, which is used only if its header equals a verified frame's.
  void add_source_snapshot(Bytes snapshot);
  /// Makes a later job provide a snapshot of `tick` or a later one, up to the ring's newest.
  void request_snapshot(Tick tick) {
    is_snapshot_requested_ = true;
    requested_tick_ = std::max(requested_tick_, tick);
  }

  /// Returns the work that is due, or null. Returns null until the previous job is finished.
  [[nodiscard]] std::shared_ptr<ViewJob> start_job(const FrameRing& ring);
  void finish_job(ViewJob& job);

  /// Fault injection. Takes effect when the next job starts.
  void inject_corruption(uint64_t seed) { corruption_seed_ = seed; }

 private:
  /// Returns the tick of the view or snapshot from which decoding can continue in `ring`, and
  /// discards one that cannot be used.
  std::optional<Tick> find_base_tick(const FrameRing& ring);

  std::optional<view::View> view_;
  Bytes source_snapshot_;
  /// The next job is due once the ring has this tick.
  Tick batch_end_tick_;
  /// The view is kept until the ring has this tick.
  Tick retention_end_tick_;
  Tick requested_tick_;
  bool is_job_running_ = false;
  bool is_snapshot_requested_ = false;
  std::optional<uint64_t> corruption_seed_;
};

}  // namespace tickarena
