#include "net/peer_wire.hpp"

namespace tickarena::peer_wire {
namespace {

constexpr ByteView kMagic = "tickarena";

}  // namespace

void append_header(Bytes& output, FrameType type, uint8_t channel, size_t payload_size) {
  ByteWriter writer(output);
  writer.write(static_cast<uint32_t>(payload_size));
  writer.write(static_cast<uint8_t>(type));
  writer.write(channel);
}

void append_frame(Bytes& output, const Frame& frame) {
  append_header(output, frame.type, frame.channel, frame.payload.size());
  output.append(frame.payload);
}

Result<std::optional<Frame>> take_frame(ByteView& input, size_t payload_size_max) {
  ByteReader reader(input);
  const auto payload_size = reader.read<uint32_t>();
  if (payload_size > payload_size_max) {
    return make_error(ErrorCode::kTooLarge, "payload_size={} exceeds the maximum of {}",
                      payload_size, payload_size_max);
  }
  const Frame frame{.type = FrameType{reader.read<uint8_t>()},
                    .channel = reader.read<uint8_t>(),
                    .payload = reader.read_bytes(payload_size)};
  if (reader.has_failed()) {
    return std::nullopt;
  }
  input = reader.get_remaining();
  return frame;
}

Bytes encode_hello(const Hello& hello) {
  Bytes payload;
  ByteWriter writer(payload);
  writer.write_bytes(kMagic);
  writer.write(hello.versions.min);
  writer.write_sized_bytes(hello.cluster_id);
  writer.write(hello.node_id.value);
  writer.write(hello.incarnation.value);
  writer.write(hello.versions.max);
  return payload;
}

Result<Hello> decode_hello(ByteView payload, VersionRange own_versions) {
  ByteReader reader(payload);
  if (reader.read_bytes(kMagic.size()) != kMagic) {
    return make_error(ErrorCode::kMalformed, "the peer is not a tickarena node");
  }
  const auto version = reader.read<ClusterVersion>();
  if (version < kFirstClusterVersion) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "peer protocol version={} differs from the local version {}; "
                      "all nodes must run the same release",
                      version, own_versions.max);
  }
  Hello hello{.cluster_id = std::string(reader.read_sized_bytes()),
              .node_id = {reader.read<uint32_t>()},
              .incarnation = {reader.read<uint64_t>()},
              .versions = {version, reader.read<ClusterVersion>()}};
  if (reader.has_failed()) {
    return make_error(ErrorCode::kMalformed, "hello of size={} is malformed", payload.size());
  }
  if (std::min(hello.versions.max, own_versions.max) < std::max(version, own_versions.min)) {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "node_id={} supports cluster versions {} to {}, and this node {} to {}; "
                      "install the newer release on the node with the lower ones",
                      hello.node_id, version, hello.versions.max, own_versions.min,
                      own_versions.max);
  }
  return hello;
}

}  // namespace tickarena::peer_wire
