#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace tickarena::binding {

/// Returns the parts of `text` between spaces, without empty ones.
[[nodiscard]] std::vector<std::string> split_words(std::string_view text);

/// Returns NaN unless all of `text` is a number. Does not depend on the host's locale.
[[nodiscard]] double parse_number(const std::string& text);

}  // namespace tickarena::binding
