#pragma once

#include "roles/sequencer/state/arena_table.hpp"

namespace tickarena {

/// Answers `scan` with a bounded amount of work. It includes unfinished imports and restores.
[[nodiscard]] pb::OwnerEntryList scan_owned_arenas(const ArenaTable& table,
                                                   const pb::HomeScan& scan);

}  // namespace tickarena
