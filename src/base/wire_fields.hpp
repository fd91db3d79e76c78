#pragma once

#include <cstdint>

#include "base/bytes.hpp"

// Reads and writes the Protobuf wire format without message objects.
namespace tickarena {

enum class WireType : uint8_t { kVarint = 0, kFixed64 = 1, kSized = 2, kFixed32 = 5 };

/// A varint is in `integer`, and a value of any other wire type in `bytes`.
struct WireField {
  uint64_t number = 0;
  WireType type = WireType::kVarint;
  uint64_t integer = 0;
  ByteView bytes;
};

/// Returns false if `message` is malformed, or as soon as `visit` does.
template <typename Visitor>
bool visit_wire_fields(ByteView message, Visitor visit) {
  ByteReader reader(message);
  while (!reader.get_remaining().empty()) {
    const uint64_t tag = reader.read_varint();
    WireField field{.number = tag >> 3, .type = static_cast<WireType>(tag & 7)};
    switch (field.type) {
      case WireType::kVarint:
        field.integer = reader.read_varint();
        break;
      case WireType::kFixed64:
        field.bytes = reader.read_bytes(sizeof(uint64_t));
        break;
      case WireType::kSized:
        field.bytes = reader.read_sized_bytes();
        break;
      case WireType::kFixed32:
        field.bytes = reader.read_bytes(sizeof(uint32_t));
        break;
      default:
        reader.fail();
    }
    if (reader.has_failed() || !visit(field)) {
      return false;
    }
  }
  return true;
}

/// Returns the tag of the length-delimited Protobuf field `field_number`.
constexpr uint64_t make_wire_tag(int field_number) {
  return static_cast<uint64_t>(field_number) << 3 | static_cast<uint64_t>(WireType::kSized);
}

/// Appends `content` to the serialized Protobuf message `output` as the length-delimited field
/// `field_number`. This embeds a message that is already serialized without parsing it.
inline void append_wire_field(Bytes& output, int field_number, ByteView content) {
  ByteWriter writer(output);
  writer.write_varint(make_wire_tag(field_number));
  writer.write_sized_bytes(content);
}

}  // namespace tickarena
