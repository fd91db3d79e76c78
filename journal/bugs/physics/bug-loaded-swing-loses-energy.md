# A swing with a loose load lost energy

**Found by.** An independent test of the physics.

**How it showed.** A hinged seat with a box on it lost 16 to 87% of its energy in 30 s.

**Cause.** A contact with two loaded points kept the normal and the arms of the start of the step, although both bodies
turned.

**Fix.** The mechanism solver recomputes the geometry of a contact on a turning surface for the start and the middle of
each substep.

**Test.** `SwingWithALooseLoadKeepsItsEnergy`: 19 of 20 seeds failed before.

Crowded arenas and damped floors are in bug-distant-bodies-change-experiment.md.

**Cost.** Changes engine version 3. Two more manifolds per substep for each such contact. The pinned runs took 5.0 to
7.4 s of CPU time, against 5.1 to 7.2 s before, on a loaded machine.
