# A stack of gradually rising masses collapsed

**Found by.** An independent test of the physics.

**How it showed.** Six boxes, each four times as heavy as the one below, fell together.

**Cause.** Only the two bodies of one contact were compared with the ratio of 8:1 that selects the mechanism solver.

**Fix.** Under gravity, an island without joints also counts as uneven if its heaviest and lightest bodies exceed that
ratio.

**Test.** `StackOfGraduallyRisingMassesKeepsItsHeight`: 16 of its 20 seeds failed before. It includes the scene
of a former expected failure.

Stacks within 8:1 are in bug-even-stack-sinks.md, whose fix replaced this one
(`MechanismProperty.TallStackOfSimilarMassesKeepsItsHeight`).

**Cost.** Changes engine version 3. More small piles use the solver, within its existing row budget.
