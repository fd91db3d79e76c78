#pragma once

#include <optional>
#include <type_traits>

#include "base/bytes.hpp"
#include "simulation/frozen/formats/units.hpp"

/// The field encodings that commands, scenes and checkpoints share.
namespace tickarena::frozen::world {

inline void write_vector(ByteWriter& writer, physics::Vector2 vector) {
  writer.write(vector.x);
  writer.write(vector.y);
}

inline physics::Vector2 read_vector(ByteReader& reader) {
  return {reader.read<int32_t>(), reader.read<int32_t>()};
}

/// Fails on a byte other than 0 and 1.
inline bool read_bool(ByteReader& reader) {
  const auto value = reader.read<uint8_t>();
  if (value > 1) {
    reader.fail();
  }
  return value == 1;
}

/// An optional value is a `bool` that states its presence, followed by the value if it is present.
template <typename Value>
void write_optional(ByteWriter& writer, const std::optional<Value>& value) {
  writer.write(value.has_value());
  if (value) {
    writer.write(*value);
  }
}

template <typename Value>
std::optional<Value> read_optional(ByteReader& reader) {
  if (!read_bool(reader)) {
    return std::nullopt;
  }
  if constexpr (std::is_same_v<Value, bool>) {
    return read_bool(reader);
  } else {
    return reader.read<Value>();
  }
}

/// Reads a 32-bit element count. Fails and returns 0 if it exceeds `count_max`.
inline uint32_t read_count(ByteReader& reader, size_t count_max) {
  const auto count = reader.read<uint32_t>();
  if (count > count_max) {
    reader.fail();
    return 0;
  }
  return count;
}

/// A visitor for std::visit() made of one lambda per alternative.
template <typename... Handlers>
struct Overloaded : Handlers... {
  using Handlers::operator()...;
};
template <typename... Handlers>
Overloaded(Handlers...) -> Overloaded<Handlers...>;

}  // namespace tickarena::frozen::world
