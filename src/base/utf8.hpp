#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace tickarena {

/// Returns the size of the longest prefix of `text` that is valid UTF-8.
[[nodiscard]] inline size_t get_valid_utf8_size(std::string_view text) {
  size_t size = 0;
  while (size < text.size()) {
    const auto first = static_cast<uint8_t>(text[size]);
    const size_t length =
        1 + (first >= 0x80 ? 1 : 0) + (first >= 0xE0 ? 1 : 0) + (first >= 0xF0 ? 1 : 0);
    if (length > text.size() - size || (first >= 0x80 && (first < 0xC2 || first > 0xF4))) {
      return size;
    }
    // The range of the second byte excludes overlong forms, surrogates and values above U+10FFFF.
    uint8_t minimum = first == 0xE0 ? 0xA0 : (first == 0xF0 ? 0x90 : 0x80);
    uint8_t maximum = first == 0xED ? 0x9F : (first == 0xF4 ? 0x8F : 0xBF);
    for (const char character : text.substr(size + 1, length - 1)) {
      if (const auto byte = static_cast<uint8_t>(character); byte < minimum || byte > maximum) {
        return size;
      }
      minimum = 0x80;
      maximum = 0xBF;
    }
    size += length;
  }
  return size;
}

/// Returns `text` with U+FFFD in place of each byte that is not part of valid UTF-8.
[[nodiscard]] inline std::string replace_invalid_utf8(std::string_view text) {
  std::string result;
  for (size_t size = get_valid_utf8_size(text); size < text.size();
       size = get_valid_utf8_size(text)) {
    result.append(text.substr(0, size)).append("\xEF\xBF\xBD");
    text.remove_prefix(size + 1);
  }
  return result.append(text);
}

}  // namespace tickarena
