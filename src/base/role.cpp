#include "base/role.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>

namespace tickarena {
namespace {

constexpr std::array<std::string_view, 4> kRoleNames = {"spectator", "student", "teacher", "admin"};

}  // namespace

std::string_view get_role_name(Role role) {
  return kRoleNames.at(static_cast<size_t>(role) - 1);
}

Result<Role> parse_role(std::string_view name) {
  const auto index = std::ranges::find(kRoleNames, name) - kRoleNames.begin();
  if (index == std::ssize(kRoleNames)) {
    return make_error(ErrorCode::kInvalidArgument, "role={:.40} is not one of {}", name,
                      fmt::join(kRoleNames, ", "));
  }
  return static_cast<Role>(index + 1);
}

}  // namespace tickarena
