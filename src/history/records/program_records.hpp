#pragma once

#include "base/error.hpp"
#include "proto/partition.pb.h"

/// Students' programs in an arena's record. docs/programming.md states the limits.
namespace tickarena {

/// Of one version's frame.
inline constexpr size_t kProgramFrameBytesMax = 16 << 10;
/// Beyond these three, old versions are dropped: last those that ran in a round, and never a
/// program's newest. If that does not suffice, a save is refused with kLimitExceeded.
inline constexpr int kProgramVersionCountMax = 32;
inline constexpr size_t kParticipantProgramBytesMax = 48 << 10;
inline constexpr size_t kArenaProgramBytesMax = 4 << 20;
/// Of one participant. A further one is refused with kLimitExceeded.
inline constexpr int kProgramCountMax = 16;
/// Of one participant, and of one round. A further one replaces the oldest.
inline constexpr int kRoundInputCountMax = 32;
inline constexpr int kRoundRunCountMax = 4;

/// Returns the saved program with its newest version, without the frame; otherwise nothing. A save
/// that would replace a version which its sender has not seen fails with kConflict. A repeated or
/// delayed copy of `change` has no effect; `base_revision` is the arena's before its first copy.
/// An error changes nothing.
Result<pb::ProgramStore> change_programs(pb::ArenaRecord& arena, const pb::ProgramChange& change,
                                         uint64_t base_revision);

Result<pb::ProgramStore> read_programs(const pb::ArenaRecord& arena, const pb::ProgramQuery& query);

/// Returns false if `store` breaks a rule on which the functions above rely.
[[nodiscard]] bool is_valid_program_store(const pb::ProgramStore& store);

}  // namespace tickarena
