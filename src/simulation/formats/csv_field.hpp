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

/// As format_text_field(), for a participant's name. That also gets the apostrophe if a spreadsheet
/// would show it as another number, such as 7 for "007" or 100000 for "1e5".
[[nodiscard]] inline std::string format_name_field(std::string_view name) {
  constexpr size_t kExactDigitCountMax = 15;
  const bool is_number = name.find_first_of(".,0123456789") == 0 &&
                         name.find_first_not_of(".,0123456789eE") == std::string_view::npos;
  const bool is_exact = name.find_first_of(".,eE") == std::string_view::npos &&
                        name.size() <= kExactDigitCountMax &&
                        (name == "0" || !name.starts_with('0'));
  return format_text_field((is_number && !is_exact ? "'" : "") + std::string(name));
}

}  // namespace tickarena::world
