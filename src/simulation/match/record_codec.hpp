#pragma once

#include <array>
#include <optional>
#include <string>
#include <tuple>
#include <type_traits>
#include <vector>

#include "simulation/formats/field_codec.hpp"

/// Encodes records field by field. Integers and enumerators are varints, signed ones in zigzag
/// form. Strings and lists begin with their size, and optional values with a presence flag.
namespace tickarena::match {

/// Each record type specializes this with the pointers to its members, in their encoded order.
template <typename Record>
inline constexpr auto kFields = nullptr;

template <>
inline constexpr auto kFields<physics::Vector2> =
    std::tuple(&physics::Vector2::x, &physics::Vector2::y);

/// Bounds the memory that untrusted bytes can allocate.
inline constexpr size_t kListSizeMax = 4096;

template <typename Value>
void write_value(ByteWriter& writer, const Value& value) {
  if constexpr (std::is_signed_v<Value>) {
    writer.write_signed_varint(value);
  } else if constexpr (std::is_integral_v<Value> || std::is_enum_v<Value>) {
    writer.write_varint(static_cast<uint64_t>(value));
  } else if constexpr (std::is_same_v<Value, std::string>) {
    writer.write_sized_bytes(value);
  } else if constexpr (requires { value.has_value(); }) {
    writer.write(value.has_value());
    if (value) {
      write_value(writer, *value);
    }
  } else if constexpr (requires { value.size(); }) {
    if constexpr (requires { value.capacity(); }) {
      writer.write_varint(value.size());
    }
    for (const auto& element : value) {
      write_value(writer, element);
    }
  } else {
    std::apply([&](auto... members) { (write_value(writer, value.*members), ...); },
               kFields<Value>);
  }
}

/// Accepts untrusted bytes. The caller validates enumerators.
template <typename Value>
void read_value(ByteReader& reader, Value& value) {
  [[maybe_unused]] const auto assign_number = [&]<typename Number>(Number number, auto& target) {
    target = static_cast<std::remove_reference_t<decltype(target)>>(number);
    if (static_cast<Number>(target) != number) {
      reader.fail();
    }
  };
  if constexpr (std::is_signed_v<Value>) {
    assign_number(reader.read_signed_varint(), value);
  } else if constexpr (std::is_integral_v<Value> || std::is_enum_v<Value>) {
    assign_number(reader.read_varint(), value);
  } else if constexpr (std::is_same_v<Value, std::string>) {
    value = reader.read_sized_bytes();
  } else if constexpr (requires { value.has_value(); }) {
    if (world::read_bool(reader)) {
      read_value(reader, value.emplace());
    }
  } else if constexpr (requires { value.size(); }) {
    if constexpr (requires { value.capacity(); }) {
      const uint64_t size = reader.read_varint();
      if (size > kListSizeMax || size > reader.get_remaining().size()) {
        reader.fail();
      }
      value.assign(reader.has_failed() ? 0 : size, {});
    }
    for (auto& element : value) {
      read_value(reader, element);
    }
  } else {
    std::apply([&](auto... members) { (read_value(reader, value.*members), ...); }, kFields<Value>);
  }
}

}  // namespace tickarena::match
