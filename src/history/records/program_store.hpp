#pragma once

#include <optional>

#include "base/bytes.hpp"
#include "proto/program.pb.h"

/// The entries of a ProgramStore. Each stays serialized until a request needs it, so that copying,
/// storing or loading an arena's record takes no time per version.
namespace tickarena {

/// `entry` is an element of ProgramStore.participants.
[[nodiscard]] pb::ParticipantPrograms parse_participant_programs(ByteView entry);
/// Parses nothing else of `entry`.
[[nodiscard]] uint64_t read_participant_id(ByteView entry);

/// These return an index of ProgramStore.participants, and parse no entry.
[[nodiscard]] std::optional<int> find_participant_entry(const pb::ProgramStore& store,
                                                        uint32_t participant_id);
[[nodiscard]] std::optional<int> find_program_entry(const pb::ProgramStore& store,
                                                    uint32_t program_id);

}  // namespace tickarena
