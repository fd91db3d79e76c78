#include "roles/router/snapshot_source.hpp"

#include <utility>

#include "base/coverage.hpp"
#include "roles/router/frame_verifier.hpp"

namespace tickarena {
namespace {

/// A source snapshot that more frames follow is encoded again, so that it does not arrive stale.
constexpr size_t kReusedSnapshotLagTicksMax = 6;

Result<void> advance_view(ViewJob& job) {
  Tick source_tick;
  if (!job.source_snapshot.empty()) {
    Result<view::View> view = view::View::load_snapshot(job.source_snapshot);
    TICKARENA_RETURN_IF_ERROR(view);
    source_tick = view->get_header().tick;
    job.view = std::move(*view);
  }
  for (const SharedFrame& frame : job.frames) {
    TICKARENA_RETURN_IF_ERROR(job.view->apply_frame(frame->get_payload()));
  }
  if (job.builds_snapshot) {
    const Tick tick = job.view->get_header().tick;
    if (!job.view->is_intact()) {
      return make_error(ErrorCode::kCorruptData, "the view of tick={} does not match its hash",
                        tick);
    }
    job.snapshot = std::make_shared<const VerifiedSnapshot>(
        job.reuses_source_snapshot ? VerifiedSnapshot{source_tick, std::move(job.source_snapshot)}
                                   : VerifiedSnapshot{tick, job.view->save_snapshot()});
  }
  return {};
}

}  // namespace

void ViewJob::run() {
  if (Result<void> result = advance_view(*this); !result) {
    error = std::move(result.error());
    view.reset();
  }
}

bool SnapshotSource::needs_source_snapshot() const {
  return is_snapshot_requested_ && !view_ && !is_job_running_ && source_snapshot_.empty();
}

void SnapshotSource::add_source_snapshot(Bytes snapshot) {
  if (!view_ && !is_job_running_) {
    source_snapshot_ = std::move(snapshot);
  }
}

std::shared_ptr<ViewJob> SnapshotSource::start_job(const FrameRing& ring) {
  if (is_job_running_ ||
      (view_ && !is_snapshot_requested_ && ring.get_end_tick() <= batch_end_tick_)) {
    return nullptr;
  }
  if (!is_snapshot_requested_ && ring.get_end_tick() > retention_end_tick_) {
    view_.reset();
    source_snapshot_.clear();
    return nullptr;
  }
  const std::optional<Tick> base_tick = find_base_tick(ring);
  if (!base_tick) {
    return nullptr;
  }
  batch_end_tick_ = {ring.get_end_tick().value + kBatchTickCount};
  if (view_ && corruption_seed_) {
    view_->inject_corruption(*std::exchange(corruption_seed_, std::nullopt));
  }
  auto job = std::make_shared<ViewJob>();
  job->source_snapshot = std::exchange(source_snapshot_, {});
  job->view = std::exchange(view_, std::nullopt);
  for (Tick tick = base_tick->next(); tick < ring.get_end_tick(); tick = tick.next()) {
    job->frames.push_back(ring.get_frame(tick));
  }
  job->builds_snapshot = std::exchange(is_snapshot_requested_, false);
  job->reuses_source_snapshot = !job->source_snapshot.empty() && *base_tick >= requested_tick_ &&
                                job->frames.size() <= kReusedSnapshotLagTicksMax;
  if (job->builds_snapshot) {
    retention_end_tick_ = {ring.get_end_tick().value + kRetentionTickCount};
  }
  is_job_running_ = true;
  return job;
}

void SnapshotSource::finish_job(ViewJob& job) {
  is_job_running_ = false;
  view_ = std::move(job.view);
  if (job.error) {
    record_coverage("router.view_corrupt");
    is_snapshot_requested_ |= job.builds_snapshot;
  }
}

std::optional<Tick> SnapshotSource::find_base_tick(const FrameRing& ring) {
  if (view_) {
    const Tick tick = view_->get_header().tick;
    if (ring.contains(tick)) {
      return tick;
    }
    record_coverage("router.view_behind_ring");
    view_.reset();
  }
  if (source_snapshot_.empty()) {
    return std::nullopt;
  }
  const Result<view::FrameHeader> header = view::parse_frame_header(source_snapshot_);
  if (header && ring.contains(header->tick) &&
      ring.get_frame(header->tick)->get_header() == *header) {
    return header->tick;
  }
  // The replica may be ahead of the verified ticks, but not by more than the verifier can hold.
  const bool awaits_frame =
      header && header->tick >= ring.get_end_tick() &&
      header->tick.value - ring.get_end_tick().value < FrameVerifier::kPendingFrameCountMax;
  if (!awaits_frame) {
    record_coverage("router.source_snapshot_rejected");
    source_snapshot_.clear();
  }
  return std::nullopt;
}

}  // namespace tickarena
