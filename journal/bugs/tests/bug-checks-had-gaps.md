# The model, the stall test and the independent check had gaps

**Found by** a comparison of the tests of 0.4.0 with their history.

| Gap | Fix |
|---|---|
| CI ran the forced recovery's model within smaller bounds (0f271117, f64f1055), and a search that exhausted its memory passed | The earlier bounds are back, and an incomplete search fails (5ce413bd). The largest search has [never completed](../../recovery-plan.md) |
| The stall test had dropped seed 2002347, and trusted the engine's own counter (2b7fe22d) | `Invariants.EnergyLimitDoesNotStallAnIsland` has the seed, and compares positions (c7ca1c8d) |
| Eight physics tests pinned their errors instead of failing (f390d43a) | `expect_known_error` also expects the earlier tolerance to fail, wherever it still does (c7ca1c8d) |
| The independent check ignored a match's trailer (213a5c88), and ran no cluster of over 64 nodes | It [models the rules](../../independent-check.md#the-check-of-040), and CI runs `large` |
| Its variant `store` was not in CI | It is (80f0701c) |
| Rolling upgrades ran only between two builds of one source | The variants `upgrade` and `large_upgrade` take `--earlier-binary`. They are not in CI |

**Cause.** Each test was reduced when it became slow or failed, or was never extended to a new feature.

**Cost.** CI time.
