#pragma once

#include <string>
#include <vector>

#include "app/cli/json_api.hpp"

namespace tickarena::cli {

/// Returns `value` as text for a terminal. Control characters in strings are escaped, so that a
/// user's text cannot move the cursor.
[[nodiscard]] std::string format_value(const Json& value);

/// Prints the fields `columns` of each object in the array `rows`, under a heading.
void print_table(const Json& rows, const std::vector<std::string>& columns);

/// Prints each field of `object` on its own line.
void print_fields(const Json& object);

/// Prints `object` as fields or as one JSON line, or returns its error.
Result<void> print_object(const Result<Json>& object, bool prints_json);

}  // namespace tickarena::cli
