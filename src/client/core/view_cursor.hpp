#pragma once

#include <array>
#include <optional>

#include "base/log_generation.hpp"
#include "simulation/view/view.hpp"

namespace tickarena::client {

/// A client's position in an arena's stream, and the view at that position. All paths share it.
class ViewCursor {
 public:
  explicit ViewCursor(bool decodes_frames) : decodes_frames_(decodes_frames) {}

  /// Changes `decodes_frames` from the next snapshot on.
  void set_decoding(bool decodes_frames) { decodes_frames_ = decodes_frames; }
  /// Returns an error unless the frame is of the next tick and matches its view hash.
  Result<void> apply_frame(const view::FrameHeader& header, ByteView payload);
  Result<void> load_snapshot(const view::FrameHeader& header, ByteView payload,
                             LogGeneration generation);
  /// Returns an error, and requires a snapshot, if `header` differs from the one that was applied
  /// for its tick. Checks the last kRecentTickCount ticks.
  Result<void> check_duplicate(const view::FrameHeader& header);
  void require_snapshot() { can_resume_ = false; }

  /// Returns true if frames may follow get_header() without a snapshot.
  [[nodiscard]] bool can_resume() const { return can_resume_; }
  [[nodiscard]] const std::optional<view::FrameHeader>& get_header() const { return header_; }
  [[nodiscard]] LogGeneration get_generation() const { return generation_; }
  [[nodiscard]] const view::View* get_view() const { return view_ ? &*view_ : nullptr; }

 private:
  static constexpr size_t kRecentTickCount = 16;

  void set_header(const view::FrameHeader& header);

  bool decodes_frames_;
  bool can_resume_ = false;
  std::optional<view::FrameHeader> header_;
  LogGeneration generation_;
  std::optional<view::View> view_;
  /// By tick modulo the size.
  std::array<std::optional<view::FrameHeader>, kRecentTickCount> recent_headers_;
};

}  // namespace tickarena::client
