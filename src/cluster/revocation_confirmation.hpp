#pragma once

#include <cstdint>
#include <utility>

#include "base/error.hpp"
#include "proto/cluster.pb.h"

namespace tickarena {

/// For a revocation or key refusal that first was in the map of `position`, a term and a sequence.
/// Fails with kTimeout while, according to `map`, a majority of one partition's members may not
/// have stored it. Beyond a network split they would serve its tokens, with any gateway or router
/// that starts there (journal/revocation-in-a-split.md).
[[nodiscard]] Result<void> check_revocation_confirmed(const pb::ClusterMap& map,
                                                      std::pair<uint64_t, uint64_t> position);

}  // namespace tickarena
