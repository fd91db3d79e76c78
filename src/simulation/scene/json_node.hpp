#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.hpp"

namespace tickarena::scene {

/// Bounds the memory of the tree; the largest valid scene has fewer values.
inline constexpr size_t kJsonValueCountMax = 500'000;

/// A JSON value that knows its line, which the JSON library's own tree does not.
struct JsonNode {
  enum class Type : uint8_t { kNull, kBoolean, kNumber, kString, kArray, kObject };

  Type type = Type::kNull;
  /// Counted from 1. An array or object has the line of its opening bracket.
  uint32_t line = 1;
  /// A boolean is 0 or 1.
  double number = 0;
  std::string text;
  /// Set in the members of an object.
  std::string key;
  /// In document order. Keys may repeat.
  std::vector<JsonNode> children;
};

/// Accepts a UTF-8 byte order mark. Returns kMalformed with the line of the error.
[[nodiscard]] Result<JsonNode> parse_json(std::string_view document);

}  // namespace tickarena::scene
