#pragma once

#include <array>
#include <cstring>

#include "base/wire_fields.hpp"

namespace tickarena {

/// Encodes a few Protobuf fields on the stack, for a message that is written for each arena and
/// tick. A message object costs an allocation or a cache miss per field that is not a scalar.
template <size_t kFieldCountMax>
class WireScalars {
 public:
  /// Omits 0, as Protobuf does.
  void add_varint(int field_number, uint64_t value) {
    if (value != 0) {
      write_tag(field_number, WireType::kVarint);
      write_varint(value);
    }
  }

  void add_fixed64(int field_number, uint64_t value) {
    write_tag(field_number, WireType::kFixed64);
    std::memcpy(&bytes_[size_], &value, sizeof(value));
    size_ += sizeof(value);
  }

  /// Begins a length-delimited field, whose `content_size` bytes must follow get_bytes().
  void add_size(int field_number, size_t content_size) {
    write_tag(field_number, WireType::kSized);
    write_varint(content_size);
  }

  [[nodiscard]] ByteView get_bytes() const { return {bytes_.data(), size_}; }

 private:
  /// A tag and a varint.
  static constexpr size_t kFieldBytesMax = 5 + 10;

  void write_tag(int field_number, WireType type) {
    write_varint(static_cast<uint32_t>(field_number) << 3 | static_cast<uint32_t>(type));
  }

  void write_varint(uint64_t value) {
    size_t index = size_;
    for (; value >= 0x80; value >>= 7) {
      bytes_[index++] = static_cast<char>(value | 0x80);
    }
    bytes_[index] = static_cast<char>(value);
    size_ = index + 1;
  }

  std::array<char, kFieldCountMax * kFieldBytesMax> bytes_;
  size_t size_ = 0;
};

/// Appends the length-delimited field `field_number` that consists of `parts` to `output`.
template <std::same_as<ByteView>... Parts>
void append_wire_parts(Bytes& output, int field_number, Parts... parts) {
  WireScalars<1> header;
  header.add_size(field_number, (parts.size() + ...));
  output.append(header.get_bytes());
  ((parts.empty() ? output : output.append(parts)), ...);
}

}  // namespace tickarena
