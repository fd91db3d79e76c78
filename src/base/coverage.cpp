#include "base/coverage.hpp"

#include <utility>

namespace tickarena {
namespace {

thread_local std::function<void(std::string_view)> branch_observer;

}  // namespace

void mark_branch(std::string_view name) {
  if (branch_observer) {
    branch_observer(name);
  }
}

void set_branch_observer(std::function<void(std::string_view)> observer) {
  branch_observer = std::move(observer);
}

}  // namespace tickarena
