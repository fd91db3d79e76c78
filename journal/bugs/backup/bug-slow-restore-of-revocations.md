# A restore stored only 10 revoked subjects per second

- **Found by** an independent test of the operator's tools: 800 subjects delayed the first arena by 76 s.
- **Cause.** Each request waits for a report of every node, and the command sized its threads as for as many small arenas.
- **Fix.** It uses a thread per four subjects, up to its 48. The same restore took 13 s. A request for many subjects would be faster still, but needs a new API.
- **Test.** `test_revocations_of_a_small_backup_wait_for_the_nodes_together`, which failed before the fix.
- **Cost.** Up to 3 s of CPU time for the threads' clients.
