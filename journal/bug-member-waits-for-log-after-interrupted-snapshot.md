# A member waits for its log after an interrupted snapshot transfer

Status: open.

Finder: a sweep of the simulation, seed 950002159 at aeb96af. The seed passes at c9b6d36, where no fix for it is known.

Symptom: sequencer-1 stays unready after the faults with "partition_id=3: recovery waits for the log up to index 5".

Cause: not found. The leader, which never changes, begins a snapshot transfer at 3.37 s. The member loses power at 3.57 s,
starts at 3.79 s, and has a full disk from 3.92 s to 5.83 s. Another leader begins a transfer at 3.86 s. The member installs
only one snapshot. Two blob fetches repeat on the full disk, and one stops after 4.65 s. An unconfirmed guess is that
`PartitionBackfill` never completes the preparation of the staged snapshot.

Fix: none attempted.

Test: none. `tickarena-dst --seed 950002159 --log-level debug` shows it at aeb96af.

Cost: none.
