#pragma once

#include <optional>
#include <vector>

#include "base/bytes.hpp"
#include "base/log_generation.hpp"
#include "base/time.hpp"
#include "proto/frame.pb.h"

namespace tickarena {

using SourceReadings = google::protobuf::RepeatedPtrField<pb::ReplicaReading>;

/// A pb::ReplicaFrame that points into its serialized message.
struct SourceFrame {
  ArenaId arena_id;
  ReplicaId replica_id;
  LogGeneration generation;
  ByteView frame;
  /// On the sender's clock.
  std::optional<Instant> closed_at;
  std::optional<uint64_t> previous_state_hash;
  /// Null without readings.
  const SourceReadings* readings = nullptr;
};

/// Parses a pb::FrameMessage. A router gets three frames per arena and tick, so those are read
/// without Protobuf objects.
class FrameMessageReader {
 public:
  /// Returns false for a malformed message. The results are valid until the next call, and while
  /// `message` is.
  [[nodiscard]] bool read_message(ByteView message);

  [[nodiscard]] const std::vector<SourceFrame>& get_frames() const { return frames_; }
  /// The message without its frames.
  [[nodiscard]] const pb::FrameMessage& get_remainder() const { return remainder_; }

 private:
  bool read_deliveries(ByteView deliveries);
  bool read_frame(ByteView bytes);

  std::vector<SourceFrame> frames_;
  google::protobuf::RepeatedPtrField<pb::ReplicaFrame> frames_with_readings_;
  pb::FrameMessage remainder_;
};

}  // namespace tickarena
