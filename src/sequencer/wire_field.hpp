#pragma once

#include <cstdint>

#include "base/bytes.hpp"

namespace tickarena {

/// Appends `content` to the serialized Protobuf message `output` as the length-delimited field
/// `field_number`. This embeds a message that is already serialized without parsing it.
inline void append_wire_field(Bytes& output, int field_number, ByteView content) {
  constexpr uint64_t kLengthDelimitedWireType = 2;
  ByteWriter writer(output);
  writer.write_varint(static_cast<uint64_t>(field_number) << 3 | kLengthDelimitedWireType);
  writer.write_sized_bytes(content);
}

}  // namespace tickarena
