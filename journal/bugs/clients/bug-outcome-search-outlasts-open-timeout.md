# An outcome search that outlasts the open timeout blocks its session

Status: fixed.

Finder: a sweep of the simulation, seed 950006960. It fails at aeb96af and at c9b6d36.

Symptom: after the faults, a client that had opened 16 or more sessions resumes one with an unresolved command. No epoch
opens in the remaining 27 s, and new commands are refused as not saved.

Cause: the session is evicted from the replicated state, so `search_outcomes` reads the
arena's segments one at a time. The client abandons an open after 2 s, and the relay after 3 s. The next epoch starts another
search: `sequencer.outcome_in_segment` is reached 2,116 times in the last 9 s. A search answered only the epoch that
had started it.

Fix: `ArenaSessions` keeps a record of each session's latest search. Its result answers any epoch with the same first
unresolved sequence and opened tick, whether that epoch already waits or opens later. A saved command of the session erases
the record, which is the only event that can change the answer. A failed read is not kept. A running search counts as use of
the arena, because a dormant arena's records are dropped.

Rejected: attaching a later epoch to the running search instead of starting a second one. It saves reads, but one read that
hangs would then block the session, and the result must be kept between epochs anyway.

Test: `SlowOutcomeSearch.*` in `tests/unit/roles/sequencer/session_test.cpp`. Each also fails if its guard is removed: the
erasure, the comparison of the query, or the use of the arena. With the fix applied to c9b6d36, the seed passes.

Cost: up to 128 results per arena in the leader's memory, each of at most 4,096 outcomes, and one lookup in a usually empty
map per saved command. A new leader starts the search again.
