# Forks and imports bypassed admission, and interrupted imports the quota

- **Found by** reading the code. Both showed in the tests below.
- **Cause.** Only the creation of an arena checked the memory and the simulators' cores. The quota counts the arenas that a
  listing shows, and an unfinished import is in none, so one account could leave any number of them for a day.
- **Fix.** Both pass the memory check before their replay. The cores are checked when a fork wakes.
  A partition's leader refuses an owner's ninth unfinished import and names the other eight. Resuming one is always allowed.
- **Rejected.** Counting unfinished imports among the 200 arenas: an account at that limit could not have resumed one.
- **Tests.** `Admission.ForksAndImportsAreRefusedWhileMemoryIsShort`, `UnfinishedImports.*`.
- **Cost.** Forks and imports can fail with `overloaded`. The limit is per partition, so it grows with the cluster.
