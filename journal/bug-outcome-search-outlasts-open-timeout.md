# An outcome search that outlasts the open timeout blocks its session

Status: open.

Finder: a sweep of the simulation, seed 950006960. It fails at aeb96af and at c9b6d36.

Symptom: after the faults, a client that had opened 16 or more sessions resumes one with an unresolved command. No epoch
opens in the remaining 27 s, and new commands are refused as not saved.

Likely cause, from the trace and the code: the session is evicted from the replicated state, so `search_outcomes` reads the
arena's segments one at a time. The client abandons an open after 2 s, and the relay after 3 s. The next epoch starts another
search: `sequencer.outcome_in_segment` is reached 2,116 times in the last 9 s. The loop is in the sequencer and the client
core, which both SDKs use.

Fix: none attempted. A later epoch of the session could take over the running search and its result.

Test: none. `tickarena-dst --seed 950006960` shows it at c9b6d36, but a seed's schedule changes with the code.

Cost: none.
