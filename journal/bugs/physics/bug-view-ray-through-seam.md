# The clients' rays passed through a seam

- **Found by** an independent test of the clients.
- **Symptom.** Level with the seam of two flush boxes, `measureRange()` gave 100 where the sensor gave 2.5, in 5 of 24 layouts.
- **Cause.** The view rounds centers and sizes separately, which opens a gap, and its rays had no width.
- **Fix.** Two parallel rays run 4 mm to each side, or 13 mm for bodies that can move. If they hit different bodies, the ray ends
  at the farther hit. The code panel's worker has no WebAssembly core, and does the same in TypeScript.
- **Rejected.** Widening each shape: a ray that runs just beside a wall would hit it.
- **Test.** `ViewRay.*`, and "a program's ray hits the seam of a wall" in tests/e2e/code_panel.test.js.
- **Cost:** Three intersections per nearby body. A real slit under 8 mm, or 26 mm between bodies that can move, stops the ray.
  Sensors stay exact.

bug-client-fix-regressions.md narrows the fix to real slits.
