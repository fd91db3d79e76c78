#pragma once

#include <algorithm>
#include <string_view>

namespace tickarena {

/// Returns true if the UTF-8 `text` has a C0 or C1 control character, which a terminal that prints
/// it would interpret.
[[nodiscard]] inline bool has_control_character(std::string_view text) {
  const auto is_c0_control = [](unsigned char byte) { return byte < ' ' || byte == 0x7F; };
  const auto is_c1_control = [](unsigned char first, unsigned char second) {
    return first == 0xC2 && second < 0xA0;
  };
  return std::ranges::any_of(text, is_c0_control) ||
         std::ranges::adjacent_find(text, is_c1_control) != text.end();
}

}  // namespace tickarena
