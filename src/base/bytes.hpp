#pragma once

#include <bit>
#include <concepts>
#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>

namespace tickarena {

static_assert(std::endian::native == std::endian::little);

/// Binary data uses the string types because Protobuf's `bytes` fields do.
using Bytes = std::string;
using ByteView = std::string_view;

/// Appends little-endian fields to a buffer.
class ByteWriter {
 public:
  explicit ByteWriter(Bytes& output) : output_(output) {}

  template <std::integral Integer>
  void write(Integer value) {
    output_.append(reinterpret_cast<const char*>(&value), sizeof(value));
  }

  /// Writes unsigned LEB128.
  void write_varint(uint64_t value) {
    for (; value >= 0x80; value >>= 7) {
      output_.push_back(static_cast<char>(value | 0x80));
    }
    output_.push_back(static_cast<char>(value));
  }

  /// Writes zigzag-encoded LEB128.
  void write_signed_varint(int64_t value) {
    write_varint((static_cast<uint64_t>(value) << 1) ^ static_cast<uint64_t>(value >> 63));
  }

  void write_bytes(ByteView bytes) { output_.append(bytes); }

  /// Writes the size of `bytes` as a varint, then `bytes`.
  void write_sized_bytes(ByteView bytes) {
    write_varint(bytes.size());
    write_bytes(bytes);
  }

 private:
  Bytes& output_;
};

/// Reads what ByteWriter wrote. A read past the end returns zero or an empty view and sets
/// has_failed(), so that a parser checks once, after its last read.
class ByteReader {
 public:
  explicit ByteReader(ByteView input) : input_(input) {}

  template <std::integral Integer>
    requires(!std::same_as<Integer, bool>)
  Integer read() {
    Integer value = 0;
    if (const ByteView bytes = read_bytes(sizeof(value)); !bytes.empty()) {
      std::memcpy(&value, bytes.data(), bytes.size());
    }
    return value;
  }

  uint64_t read_varint() {
    uint64_t value = 0;
    for (int shift = 0; shift < 64; shift += 7) {
      const auto byte = read<uint8_t>();
      value |= uint64_t{byte & 0x7FU} << shift;
      if (byte < 0x80) {
        return has_failed_ ? 0 : value;
      }
    }
    fail();
    return 0;
  }

  int64_t read_signed_varint() {
    const uint64_t value = read_varint();
    return static_cast<int64_t>((value >> 1) ^ (0 - (value & 1)));
  }

  ByteView read_bytes(uint64_t size) {
    if (size > input_.size()) {
      fail();
      return {};
    }
    const ByteView bytes = input_.substr(0, static_cast<size_t>(size));
    input_.remove_prefix(bytes.size());
    return bytes;
  }

  ByteView read_sized_bytes() { return read_bytes(read_varint()); }

  /// Marks the input as invalid.
  void fail() {
    has_failed_ = true;
    input_ = {};
  }

  [[nodiscard]] ByteView get_remaining() const { return input_; }
  [[nodiscard]] bool has_failed() const { return has_failed_; }
  /// Returns true if every read succeeded and no input remains.
  [[nodiscard]] bool is_complete() const { return !has_failed_ && input_.empty(); }

 private:
  ByteView input_;
  bool has_failed_ = false;
};

}  // namespace tickarena
