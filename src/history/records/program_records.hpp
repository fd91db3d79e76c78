#pragma once

#include "history/records/program_eviction.hpp"
#include "proto/partition.pb.h"

/// Students' programs in an arena's record. docs/programming.md states the limits.
namespace tickarena {

/// Of one version's frame.
inline constexpr size_t kProgramFrameBytesMax = 16 << 10;
/// Of one program. A further one replaces an old one; see drop_old_versions().
inline constexpr int kProgramVersionCountMax = 32;
/// Of one participant. A further one is refused with kLimitExceeded.
inline constexpr int kProgramCountMax = 16;
/// The inputs of a round expire only once a change proves that this many later ones have run.
inline constexpr uint32_t kRetainedRoundCount = 32;
/// Of one participant. A report of a further round is refused with kLimitExceeded until some
/// expire.
inline constexpr int kRoundInputCountMax = 2 * kRetainedRoundCount;
/// Of one participant's inputs, so that a program of kProgramFrameBytesMax still fits.
inline constexpr size_t kInputBytesMax = kParticipantProgramBytesMax / 2;

/// Applies `change.program_change()` by the rules of the format `entry_version`. Returns the saved
/// program with the saved version, without the frame; otherwise nothing. A save that would replace
/// a version which its sender has not seen fails with kConflict. A repeated or delayed copy of
/// `change` has no effect. An error changes nothing. `evictor` belongs to `arena`.
Result<pb::ProgramStore> change_programs(pb::ArenaRecord& arena, ProgramEvictor& evictor,
                                         const pb::AccessChange& change, uint32_t entry_version);

/// Returns a copy of the entries that answer_program_query() needs.
[[nodiscard]] pb::ProgramStore select_program_entries(const pb::ArenaRecord& arena,
                                                      const pb::ProgramQuery& query);
/// Parses every entry of `selection`.
Result<pb::ProgramStore> answer_program_query(const pb::ProgramStore& selection,
                                              const pb::ProgramQuery& query);

/// Returns false if `store` breaks a rule on which the functions above rely.
[[nodiscard]] bool is_valid_program_store(const pb::ProgramStore& store);

}  // namespace tickarena
