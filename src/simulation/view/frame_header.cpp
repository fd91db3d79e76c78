#include "simulation/view/frame_header.hpp"

namespace tickarena::view {
namespace {

uint32_t read_varint32(ByteReader& reader) {
  const uint64_t value = reader.read_varint();
  if (value > UINT32_MAX) {
    reader.fail();
  }
  return static_cast<uint32_t>(value);
}

}  // namespace

void write_frame_header(const FrameHeader& header, ByteWriter& writer) {
  writer.write(kCodecVersion);
  writer.write_varint(header.tick.value);
  writer.write(header.state_hash);
  writer.write(header.view_hash);
}

Result<FrameHeader> read_frame_header(ByteReader& reader) {
  const auto version = reader.read<uint8_t>();
  if (!reader.has_failed() && version != kCodecVersion) {
    return make_error(ErrorCode::kUnsupportedVersion, "codec_version={} is not the supported {}",
                      version, kCodecVersion);
  }
  const FrameHeader header{.tick = {reader.read_varint()},
                           .state_hash = reader.read<uint64_t>(),
                           .view_hash = reader.read<uint64_t>()};
  if (reader.has_failed()) {
    return make_error(ErrorCode::kCorruptData, "the frame header is truncated");
  }
  return header;
}

void write_frame_commands(const FrameCommands& commands, ByteWriter& writer) {
  writer.write_varint(commands.command_count);
  writer.write_varint(commands.results.size());
  for (const CommandResult& result : commands.results) {
    writer.write_varint(result.index);
    writer.write(result.status);
    writer.write_varint(result.value);
  }
}

Result<FrameCommands> read_frame_commands(ByteReader& reader) {
  FrameCommands commands{.command_count = read_varint32(reader)};
  const uint32_t result_count = read_varint32(reader);
  for (uint32_t i = 0; i < result_count && !reader.has_failed(); ++i) {
    commands.results.push_back({.index = read_varint32(reader),
                                .status = reader.read<uint8_t>(),
                                .value = read_varint32(reader)});
  }
  if (reader.has_failed()) {
    return make_error(ErrorCode::kCorruptData, "the frame does not hold result_count={} results",
                      result_count);
  }
  return commands;
}

Result<FrameHeader> parse_frame_header(ByteView frame_or_snapshot) {
  ByteReader reader(frame_or_snapshot);
  return read_frame_header(reader);
}

Result<FrameCommands> parse_frame_commands(ByteView frame) {
  ByteReader reader(frame);
  TICKARENA_RETURN_IF_ERROR(read_frame_header(reader));
  return read_frame_commands(reader);
}

}  // namespace tickarena::view
