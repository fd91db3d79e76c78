# A fork returned another arena's fork, and a repeated one needed simulators

**Found by.** An independent review. Both were regressions of earlier fixes.

**How it showed.** The same fork request on two restored copies of an arena returned one arena. A repeated fork got 503 while
no simulator ran, although its arena existed.

**Cause.** A fork's key named its source only by what every restore keeps, which all copies share. The default fork waited for
verification before it looked for its key.

**Fix.** The key has the source's id again, which undoes that part of bug-repeated-creation.md. The lookup precedes the wait.

**What stays open.** A fork that is repeated on a source's new id makes a second arena (`ChangedForkSourceTest`, expected to fail).
Letting a copy find only the forks of the original was rejected: the original can exist beside its copy, with another state.

**Test.** `RestoredCopiesTest` and `RepeatedForkTest`, which failed before the fix.

**Cost.** One more lookup for a fork with a key that may wait.
