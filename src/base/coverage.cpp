#include "base/coverage.hpp"

#include <atomic>
#include <utility>

namespace tickarena {
namespace {

thread_local std::function<void(std::string_view)> branch_observer;
std::atomic<void (*)(std::string_view)> process_observer = nullptr;

}  // namespace

void record_coverage(std::string_view name) {
  if (branch_observer) {
    branch_observer(name);
  }
  if (auto* const observer = process_observer.load(std::memory_order_relaxed)) {
    observer(name);
  }
}

void set_coverage_observer(std::function<void(std::string_view)> observer) {
  branch_observer = std::move(observer);
}

void set_process_coverage_observer(void (*observer)(std::string_view)) {
  process_observer = observer;
}

}  // namespace tickarena
