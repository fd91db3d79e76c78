#pragma once

#include "dst/harness.hpp"

namespace tickarena::dst {

/// Adds sequencers while links are slow, so that owners change homes during their requests.
void add_sequencers_with_slow_links(Harness& harness);

}  // namespace tickarena::dst
