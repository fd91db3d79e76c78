#pragma once

#include "base/error.hpp"

namespace tickarena::cli {

/// Occupies each closed descriptor from 0 to 2, so that no data file gets its number and its
/// output. Writes to it still fail.
void reserve_standard_descriptors();

/// Fails if any of the standard output could not be written.
Result<void> flush_standard_output();

}  // namespace tickarena::cli
