# Many small stirred piles reached the tick limit

**Found by.** An independent review of the choice of methods per island, which caused it.

**How it showed.** Thirty bins, each with a paddle and 25 boxes, took 13.6 ms per step, and once ran at 55 ticks/s.

**Cause.** Small islands and the others each had whole budgets for impacts and new contacts, which doubled the bound on a step.
Every pile of up to 32 contacts was also factorized.

**Fix.** Larger islands get what the small ones leave, and at least a quarter. Piles of even masses stay with the kernels
(bug-flush-wall-collapses.md). That scene takes 7.3 ms, and 18 variants 2.3 to 10.5 ms.

**Test.** `WorkBudget.SmallAndLargeIslandsShareTheBudgetsForImpacts` counts the work of 30 stirred bins. With the respective half of the
fix undone, their worst step used 2.04 budgets for impacts (limit 1.5), and their mean step 1.65 for new contacts (limit 1.25). A single
step can still use two of the latter, because large islands can use it before small ones need all of it.

**Cost.** Changes engine version 3. Such bins still cost up to 14 times as much as without exact impacts per island.
