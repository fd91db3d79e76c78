#include "client/core/view_cursor.hpp"

#include <utility>

#include "base/coverage.hpp"

namespace tickarena::client {

Result<void> ViewCursor::apply_frame(const view::FrameHeader& header, ByteView payload) {
  if (!can_resume_) {
    return make_error(ErrorCode::kProtocolViolation, "frame with tick={} precedes the snapshot",
                      header.tick);
  }
  if (header.tick != header_->tick.next()) {
    return make_error(ErrorCode::kProtocolViolation, "frame with tick={} follows tick={}",
                      header.tick, header_->tick);
  }
  if (view_) {
    if (auto result = view_->apply_frame(payload); !result) {
      view_.reset();
      can_resume_ = false;
      return result;
    }
  }
  set_header(header);
  return {};
}

Result<void> ViewCursor::load_snapshot(const view::FrameHeader& header, ByteView payload,
                                       LogGeneration generation) {
  if (decodes_frames_) {
    auto view = view::View::load_snapshot(payload);
    TICKARENA_RETURN_IF_ERROR(view);
    view_ = std::move(*view);
  } else {
    view_.reset();
  }
  if (header_) {
    record_coverage("client.view_resync");
  }
  can_resume_ = true;
  generation_ = generation;
  recent_headers_ = {};
  set_header(header);
  return {};
}

Result<void> ViewCursor::check_duplicate(const view::FrameHeader& header) {
  record_coverage("client.duplicate_tick");
  const auto& applied = recent_headers_.at(header.tick.value % kRecentTickCount);
  if (applied && applied->tick == header.tick &&
      (applied->state_hash != header.state_hash || applied->view_hash != header.view_hash)) {
    can_resume_ = false;
    return make_error(ErrorCode::kCorruptData, "two routers sent different hashes for tick={}",
                      header.tick);
  }
  return {};
}

void ViewCursor::set_header(const view::FrameHeader& header) {
  header_ = recent_headers_.at(header.tick.value % kRecentTickCount) = header;
}

}  // namespace tickarena::client
