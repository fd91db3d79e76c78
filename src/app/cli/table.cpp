#include "app/cli/table.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace tickarena::cli {

std::string format_value(const Json& value) {
  if (value.is_null()) {
    return "-";
  }
  if (value.is_number_float()) {
    return fmt::format("{:.2f}", value.get<double>());
  }
  std::string text = value.dump();
  if (!value.is_string()) {
    return text;
  }
  // Control characters stay escaped, because a terminal would act on them.
  std::string result;
  for (size_t index = 1; index + 1 < text.size(); ++index) {
    const bool is_printable_escape =
        text[index] == '\\' && (text[index + 1] == '"' || text[index + 1] == '\\');
    index += is_printable_escape ? 1 : 0;
    result += text[index];
  }
  return result;
}

void print_table(const Json& rows, const std::vector<std::string>& columns) {
  std::vector<std::vector<std::string>> lines = {columns};
  for (const Json& row : rows) {
    std::vector<std::string>& line = lines.emplace_back();
    for (const std::string& column : columns) {
      line.push_back(format_value(row.value(column, Json())));
    }
  }
  std::vector<size_t> widths(columns.size());
  for (const auto& line : lines) {
    for (size_t index = 0; index + 1 < line.size(); ++index) {
      widths[index] = std::max(widths[index], line[index].size() + 2);
    }
  }
  for (const auto& line : lines) {
    for (size_t index = 0; index < line.size(); ++index) {
      fmt::print("{:<{}}", line[index], widths[index]);
    }
    fmt::print("\n");
  }
}

void print_fields(const Json& object) {
  for (const auto& [key, value] : object.items()) {
    fmt::print("{:<18} {}\n", key, format_value(value));
  }
}

Result<void> print_object(const Result<Json>& object, bool prints_json) {
  TICKARENA_RETURN_IF_ERROR(object);
  if (prints_json) {
    fmt::print("{}\n", object->dump());
  } else {
    print_fields(*object);
  }
  return {};
}

}  // namespace tickarena::cli
