# Five tests required students to join within a second

**Found by** one failure of `test_cluster_mixes_ipv4_and_ipv6_hosts` on starved cores, whose log was not kept. With three runs on one busy core, 34 of 40 failed.

**Cause.** The benchmark counts a command as refused if it is due after the warm-up and its student has not joined. These tests had a warm-up of 1 s. Joins took up to 15 s,
since TLS handshakes yield the CPU to running classes. IPv6 played no part.

**Fix.** The warm-up lasts until a second before the end, or 20 s, and the two shortest classes run for 10 s. Clients arrive as fast as before. Refusals and violations count during
the warm-up too, and a student who never joins still fails the run.

**Result.** With two runs on one core, 7 of 16 failed before and none of 16 after. With three, 4 of 9 still fail: a saturated core completes about three handshakes per second,
and a student waits behind the spectators. The runner gives each of these tests two cores.

**Cost.** An independent review confirmed that these tests are less strict in that one respect: a student's join may take 9 or 19 s instead of 1 s.
