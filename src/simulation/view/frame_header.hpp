#pragma once

#include <vector>

#include "base/bytes.hpp"
#include "base/error.hpp"
#include "simulation/view/types.hpp"

namespace tickarena::view {

/// The first byte of every frame and snapshot.
inline constexpr uint8_t kCodecVersion = 2;

/// The prefix that frames and snapshots share.
struct FrameHeader {
  Tick tick;
  /// The hash of the exact world state after `tick`.
  uint64_t state_hash = 0;
  /// The hash of the view after `tick`, predictor state included.
  uint64_t view_hash = 0;

  bool operator==(const FrameHeader&) const = default;
};

/// The commands that a tick applied.
struct FrameCommands {
  uint32_t command_count = 0;
  /// In ascending order of index.
  std::vector<CommandResult> results;

  bool operator==(const FrameCommands&) const = default;
};

/// Reads the header of a frame or a snapshot in constant time, without a view.
[[nodiscard]] Result<FrameHeader> parse_frame_header(ByteView frame_or_snapshot);

/// Reads the command results of a frame, without a view.
[[nodiscard]] Result<FrameCommands> parse_frame_commands(ByteView frame);

void write_frame_header(const FrameHeader& header, ByteWriter& writer);
void write_frame_commands(const FrameCommands& commands, ByteWriter& writer);
[[nodiscard]] Result<FrameHeader> read_frame_header(ByteReader& reader);
[[nodiscard]] Result<FrameCommands> read_frame_commands(ByteReader& reader);

}  // namespace tickarena::view
