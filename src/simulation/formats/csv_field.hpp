#pragma once

#include <string>
#include <string_view>

namespace tickarena::world {

/// A spreadsheet evaluates a field that starts like a formula even if it is quoted, but not after
/// an apostrophe.
[[nodiscard]] inline std::string format_text_field(std::string_view text) {
  const size_t start = text.find_first_not_of(' ');
  const bool is_formula =
      start != std::string_view::npos && text.find_first_of("=+-@\t\r\n") == start;
  std::string field = is_formula ? "\"'" : "\"";
  for (const char character : text) {
    field.append(character == '"' ? 2 : 1, character);
  }
  return field + '"';
}

}  // namespace tickarena::world
