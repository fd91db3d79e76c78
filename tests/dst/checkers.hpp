#pragma once

#include <vector>

#include "dst/record.hpp"

/// One checker per promise of docs/guarantees.md. Each returns its first violation. `history` is
/// the arena's whole log, exported after the run.
///
/// After a forced recovery, only what the old generation may have decided beyond the survivor's log
/// (ArenaRecord::rollback) may differ from `history`. The lost ticks are a suffix of that
/// generation, its viewers agree on them, and a viewer leaves them by a snapshot and never returns
/// to them.
namespace tickarena::dst {

/// "saved": an acknowledged command is in the log once, at its tick and index, and the log holds
/// no command that no client sent.
std::optional<Violation> check_saved_commands(const ArenaRecord& record, const History& history);

/// "identical": viewers agree on every tick, and a replay of the log yields the hashes that they
/// saw and that the log recorded.
std::optional<Violation> check_identical_state(const ArenaRecord& record, const History& history);

/// "order": each viewer's ticks have no gap, except at a snapshot, and never go back.
std::optional<Violation> check_tick_order(const ArenaRecord& record);

/// "outcome": every command has exactly one outcome, a refused one is not in the log, and one
/// within the rate limit is not refused for its rate.
std::optional<Violation> check_outcomes(const ArenaRecord& record, const History& history);

/// "expiry": no command is logged after its expiry tick, and none expires within its send timeout.
std::optional<Violation> check_expiry(const ArenaRecord& record, const History& history);

/// "stale": the tick of a view that is reported as live was committed at most 250 ms ago. So the
/// view is within 250 ms of the newest tick, and a paused arena is never shown as live.
std::optional<Violation> check_staleness(const ArenaRecord& record);

/// "attendance" (docs/matches.md): no `start_round` lists a participant as absent whose epoch was
/// open before and after it without a silence of 5 s, or a student as a teacher. During
/// ArenaRecord::student_absence, all students are listed.
std::optional<Violation> check_attendance(const ArenaRecord& record, const History& history);

std::vector<Violation> check_promises(const ArenaRecord& record, const History& history);

}  // namespace tickarena::dst
