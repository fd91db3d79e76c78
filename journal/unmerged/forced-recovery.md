# A forced recovery on the wrong member: additions

> This entry describes code that was not merged. Its figures, names and fixes do not apply to any release.

## The first answer is too early

Three of 100,000 seeds (at 36f88df) had one cause: the generation started with the first answer of a replacement.

- 40066354: two survivors were forced. The better one had restarted, and had no cluster map and so no link to the
  other. It lost its log 30 ms after the other was answered.
- 40068394 and 40091027: the returning nodes also completed an ordinary recovery. Its leader was elected 3 to 6 ms after
  the generation began, and the members that had followed it went out of service as an abandoned majority.

| Option | Outcome |
|---|---|
| Responders promise not to vote | Prevents the rival leader, but not the loss of the better log, whose owner has not asked yet |
| Wait for every former voter | Never ends when a spare takes a lost node's place |
| Drop the rule for an abandoned majority, since logs are now quarantined | The operator could no longer stop the forced minority and keep everything |
| Wait for 1 s without a new responder (chosen) | Five times the longest redial delay, and more than an election. It adds 1 to 1.5 s to a manual procedure |

No rule can wait for a survivor that stays unreachable, so an abandoned log now goes to the quarantine instead of
being deleted. `QuarantineIsUsedWhileTheSurvivorIsDown` had relied on winning the race, and now starts its third member later.

## Lost ids

An isolated leader appends creation A. The majority elects a leader, acknowledges creation B with the next serial
number, and is lost. The recovery commits A, which precedes the entry that skips 100,000 serial numbers, so A got B's id
and B's tokens named A (seeds 40025465, 40029003, 40045370 and 40073962 at 36f88df). The survivor cannot renumber or drop
A: with the same log, the majority could have acknowledged it.

| Option | Outcome |
|---|---|
| Derive the id from the term and index | Ids stay below 2^52 and hold the partition, which leaves 38 bits. A generation alone has 32 |
| Bind tokens to a random value of the arena | Tokens of 0.1.0 and of sign-in services lack it, and an id in a script would still name another arena |
| Limit uncommitted creations, and skip that many per term | Every election changes the ids, and a generation's skip must cover an unknown number of terms |
| Commit the id first, then propose the creation (chosen) | Every later leader has the allocation of any creation that exists. It costs one more commit per creation, and a repeated request skips a number |

The allocation raises only the reserved serial number, so an interrupted restore still gets its arenas' original ids.

Reading the skip showed two more cases, each confirmed by a test. A second recovery from the same old log skipped to the
same number as the first. And link and experiment ids were not skipped at all, so a lost link's token became valid
again with the next link. All three now start above 100 times the generation, which is a Unix time. That holds while a partition
creates fewer than 100 arenas per second, averaged between two recoveries. The price is ids of 16 digits. A deposed
leader's uncommitted link or experiment can still take the number of a lost one of the same arena, as its ticks do.

Two of five members cut off together do answer each other, and both sides then acknowledge commands. One
history must lose. A member with a recent leader now goes out of service and keeps its files, so the
operator can copy them; it quarantines them after a restart.
