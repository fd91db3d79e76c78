#pragma once

#include <functional>
#include <string_view>

namespace tickarena {

/// Records that a rare branch ran, such as "recovery.cold_start" or "router.resync". The
/// simulation tests fail if a sweep never reaches a branch. Does nothing without an observer.
void record_coverage(std::string_view name);

/// Sets the observer of record_coverage() calls on the calling thread; an empty one removes it.
void set_coverage_observer(std::function<void(std::string_view name)> observer);

/// Sets a further observer, of the calls on all threads. It must be thread-safe.
void set_process_coverage_observer(void (*observer)(std::string_view name));

}  // namespace tickarena
