# A struck row of inelastic bodies rebounded

**Found by.** An independent review of the choice of methods per island.

**How it showed.** On a damped floor, the front crate of a touching row was 14 to 45% too fast. Of 800 seeded rows, 749 erred
by over 2%, against 665 in version 2. With a damping of 0.9/s, 248 did.

**Cause.** A damped floor had no exact impacts between several bodies, so soft contacts sprang back. Deferring impacts in every
relaxation made that more frequent. On any floor, an overlap of one rounding unit excluded a contact from exact impacts.

**Fix.** On a damped floor, an island of up to 16 contacts is small while a body strikes a resting group. A contact with up to
8 micrometers of overlap counts as open. None of the 800 rows errs by over 2%, with or without damping.

**Failed attempts.** Exact impacts for all damped islands of up to 16 contacts took 2.3 instead of 0.3 ms per step in `field`.

**Test.** `SettlingProperty.StruckRowOfTouchingBodiesMovesAsOne`: 48 of 80 seeds failed before.

**Still open.** Rows with gaps of 5 mm err by 4% on average (`KnownError.StruckRowWithSmallGapsRebounds`: 10%). Neither a
tolerance of 1 mm nor exact impacts for every refreshed contact removed that. Probably the rounds of each successive impact
exhaust the budget.

**Cost.** Changes engine version 3. One run each on a loaded machine: 0.53 instead of 0.30 ms per step in `field`, and 1.15
instead of 0.92 in `scrum`.

## Rows with gaps

**Cause.** Each new impact at the front passed back through the row one contact per round, which converges slowly. Soft contacts
got the remainder and sprang back.

**Fix.** In a small island, an inelastic impact is solved together with the bodies that it pushes through closed inelastic contacts.
Of 6,000 rows with gaps of 0.1 to 20 mm, 1 instead of 2,685 has a body that errs by over 2%, the worst by 2.4% instead of 57%.

**Failed attempts.** The iterations of bug-soft-walls.md alone left 177. On a damped floor, one iteration per contact of the island
left 54; it gets two.

**Test.** `SettlingProperty.StruckRowWithSmallGapsMovesAsOne`, which replaces the expected failure: 192 of 400 seeds failed before.

**Cost.** Changes engine version 3; bug-soft-walls.md has the step times.
