# Moving bodies pass through each other, or rebound from a pile

**Found by.** A review of the errors that docs/physics.md listed without a test. All three are open; no fix was attempted.
The measurements are of the stepper alone.

| Symptom in engine version 3 | Test in `KnownError` |
|---|---|
| On a damped floor, a ball without restitution that is struck passes through the next one, 2 to 10 cm away | `StruckBallPassesThroughTheNextOnADampedFloor` |
| A box of 0.2 m falls on nine that are 1,000 times lighter. Two overlap by 13 cm; at 300 times by 3 cm, and at 100 times by 2 mm | `FarHeavierBoxSinksIntoAPile` |
| A body without restitution rebounds with 1 to 5% of its speed from a pile of 100 to 1,600 at a wall | `BodyWithoutRestitutionReboundsFromALargePile` |

The lowest speed of the striking ball at which the struck one passed, in m/s, of speeds up to 45:

| Diameter | 0.1 m | 0.2 m | 0.3 m | 0.5 m | 0.7 m |
|---|---|---|---|---|---|
| Equal masses | 18 | 32 | 43 | None | None |
| Striking ball 100 times heavier | 11 | 17 | 23 | 36 | None |

Version 2 has about the same speeds. With a restitution of 0.8, no ball passed in version 3.

**Cause.** Not established. Probably the struck ball crosses the next one before the two have a contact.
