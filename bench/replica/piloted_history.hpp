#pragma once

#include "base/bytes.hpp"
#include "proto/history.pb.h"

namespace tickarena::bench {

/// Generates the history of an arena whose students act like those of `tickarena-bench run`: ten
/// commands per second each, of which 2% spawn, link or remove a body.
[[nodiscard]] pb::HistoryPage generate_piloted_history(const Bytes& scene, uint32_t rover_count,
                                                       uint32_t tick_count, uint64_t seed);

}  // namespace tickarena::bench
