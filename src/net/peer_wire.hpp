#pragma once

#include <optional>
#include <string>

#include "base/bytes.hpp"
#include "base/error.hpp"
#include "base/ids.hpp"
#include "base/release.hpp"

/// The byte format of a peer link: a sequence of frames, each a little-endian 32-bit payload size,
/// a type byte, a channel byte and the payload.
///
/// Each end sends kHello when the stream opens, kProbe on receiving kHello, and kProbeReply on
/// receiving kProbe. A link is open at one end once its first kProbeReply arrives.
namespace tickarena::peer_wire {

inline constexpr size_t kHeaderSize = 6;
/// In the channel byte of a kProbe: the sender has no use for the link.
inline constexpr uint8_t kUnusedLinkFlag = 1;

enum class FrameType : uint8_t {
  kHello = 1,
  /// The sender's clock.
  kProbe = 2,
  /// The payload of the probe, then the sender's clock.
  kProbeReply = 3,
  kMessage = 4,
  /// A part of a bulk message, which the next kBulkEnd completes.
  kBulkPart = 5,
  kBulkEnd = 6,
  /// A packet of PeerRelay. Only on a direct link.
  kRelay = 7,
};

struct Frame {
  FrameType type;
  uint8_t channel;
  ByteView payload;
};

void append_header(Bytes& output, FrameType type, uint8_t channel, size_t payload_size);
void append_frame(Bytes& output, const Frame& frame);

/// Removes the first frame from `input` and returns it, or returns nothing if it is incomplete.
[[nodiscard]] Result<std::optional<Frame>> take_frame(ByteView& input, size_t payload_size_max);

struct Hello {
  std::string cluster_id;
  NodeId node_id;
  Incarnation incarnation;
  /// A link uses the highest version that both ends have.
  VersionRange versions;
};

[[nodiscard]] Bytes encode_hello(const Hello& hello);
/// Fails with kUnsupportedVersion if the peer has none of `own_versions`. Ignores the bytes that
/// later versions append.
[[nodiscard]] Result<Hello> decode_hello(ByteView payload, VersionRange own_versions = {});

}  // namespace tickarena::peer_wire
