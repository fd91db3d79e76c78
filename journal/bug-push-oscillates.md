# The Push tool made light bodies oscillate

- **Found by** reading, in an independent test of the clients, and then reproduced in Chromium.
- **Symptom.** A 1 m crate of density 0.5 that was dragged to x=2 swung between -3.8 and 6.8. It now stays within 1 cm.
- **Cause.** The tool's spring assumed a density of 5, so its gain was ten times too high for the delay of a command.
- **Fix.** The page fetches the masses when it does not know that of the pushed body, and uses it if it is lower.
- **Test.** "a push is in proportion to the mass of a light body" in tests/e2e/web.test.js.
- **Cost:** Such a push makes one request for `/objects`, and waits up to 1 s for it. Without an answer, it assumes the density as before.

**Undone.** The request for masses delayed pushes (bug-client-fix-regressions.md), so the bug is open.

**Rejected, by reasoning.** Pushing at once and lowering the force when the masses arrive: the body is still flung until then, each
new body costs a request, and a light handle that is linked to a heavy body would pull it with a tenth of the force.
