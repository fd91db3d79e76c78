# Distant bodies changed an experiment

**Found by.** The review of the fixes for rocking planks and loaded swings.

**How it showed.** Beside a pile or on a damped floor, a box flew out of a centrifuge or slid off a paddle. Beside a pile,
a plank fell off its cylinder. A pile 300 m away moved a body by over 5 mm within 0.7 s in 64 of 200 random scenes, and in
57 on a damped floor.

**Cause.** Counts of the whole arena selected the accurate methods: 64, 256 and 512 contacts, 64 and 128 bodies, and 8
landings. All islands also shared the budgets for impacts and sweeps, and any elastic contact changed the relaxation of
all others.

**Fix.** `MechanismSelector` classifies each island before the sweeps, and those thresholds apply per island or are gone.
Small islands solve their impacts first, on budgets of their own. Mechanisms with and without joints have separate budgets,
and turning surfaces get rows before bodies that only glide. Now 2 and 1 of those 200 scenes move by over 5 mm; 196 and 192
end at identical positions.

**Failed attempts.** Charging small islands for the search of all contacts left 13 scenes that differed. Charging only
their own left those whose step exhausts a budget.

**Test.** `DistantPileDoesNotChangeAnExperiment`, and the tests of `RotationProperty` that end in `BesideACrowd` or
`OnADampedFloor`. Each failed before.

**Still open.** A step's time is bounded, so its budgets must be shared. Factorization takes about 2 us per row, and 5,000
rocking bodies would have 10,000 to 15,000 rows (`KnownError.RockingPlankLosesEnergyBesideHundredsOfRockingBodies`). A new
contact within a step prepares all contacts again, so a pile leaves fewer such rounds
(`KnownError.DistantPileChangesAStepWithDozensOfImpacts`). Beside 700 gliding balls, which take the rows of simple islands,
15 instead of 60 scenes move by over 5 mm.

**Cost.** Changes engine version 3; docs/performance.md has the benchmark scenes. Mean CPU time of a step on a loaded
machine, with the other changes of this commit: 4,900 inelastic bodies of a gas 4.8 instead of 1.4 ms, 4,900 tumbling
bodies 4.1 instead of 2.5, and an elastic pile of 4,400 beside 500 tumbling bodies 9.2 instead of 6.4. A slow distance joint
on a damped floor may now stretch by 2 mm in an arena of under 64 bodies too.

## Further attempts

- Turning surfaces now get the rows that all other islands leave, so up to 512 planks fit instead of 128
  (`PlankKeepsItsEnergyBesideTwoHundredRockingPlanks` failed before). That only moves the bound; the expected failure has 600.
- I charged small islands only their own contacts for a new preparation. Of the 6 in 400 scenes that a pile moves by over 2 cm,
  4 then ended at identical positions. But beside a pile of 4,800 their worst step took 42 to 60 ms instead of 4 to 7, so I undid
  it. A fix has to prepare one island without the others.
- The iterations of bug-soft-walls.md are one more shared budget, above 2,048 coupled contacts.
