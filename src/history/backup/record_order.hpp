#pragma once

#include <optional>
#include <string>

#include "proto/partition.pb.h"

/// Decides whether one record of an arena can be an earlier state of another. Every field must be
/// equal unless it has a rule here, so a field that is added later is compared too.
namespace tickarena {

/// True if `current` has each change of `stored`, or one that replaced it. Leaves out the commands
/// and hashes of ticks, which may be in segments, and what find_differing_setting() compares.
[[nodiscard]] bool has_earlier_records(const pb::ArenaRecord& stored,
                                       const pb::ArenaRecord& current);

/// Names a value that differs from `stored`, although `current` does not record that it was set
/// later. Before format version 2, no record says when these were set.
[[nodiscard]] std::optional<std::string> find_differing_setting(const pb::ArenaRecord& stored,
                                                                const pb::ArenaRecord& current);

/// Names the newest version of a program of `stored` if `current` has only higher ones. These may
/// have followed it, or another version with its number.
[[nodiscard]] std::optional<std::string> find_dropped_version(const pb::ArenaRecord& stored,
                                                              const pb::ArenaRecord& current);

/// True if `current` has each command of `stored`, in the same order.
[[nodiscard]] bool has_commands(const pb::LoggedTick& stored, const pb::LoggedTick& current);

}  // namespace tickarena
