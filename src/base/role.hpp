#pragma once

#include <cstdint>
#include <string_view>

#include "base/error.hpp"

namespace tickarena {

/// Each role has the rights of those before it.
enum class Role : uint8_t { kSpectator = 1, kStudent = 2, kTeacher = 3, kAdmin = 4 };

[[nodiscard]] std::string_view get_role_name(Role role);
[[nodiscard]] Result<Role> parse_role(std::string_view name);

}  // namespace tickarena
