#pragma once

#include <cstdint>

#include "base/bytes.hpp"

namespace tickarena {

/// Returns the tag of the length-delimited Protobuf field `field_number`.
constexpr uint64_t make_wire_tag(int field_number) {
  constexpr uint64_t kLengthDelimitedWireType = 2;
  return static_cast<uint64_t>(field_number) << 3 | kLengthDelimitedWireType;
}

/// Appends `content` to the serialized Protobuf message `output` as the length-delimited field
/// `field_number`. This embeds a message that is already serialized without parsing it.
inline void append_wire_field(Bytes& output, int field_number, ByteView content) {
  ByteWriter writer(output);
  writer.write_varint(make_wire_tag(field_number));
  writer.write_sized_bytes(content);
}

}  // namespace tickarena
