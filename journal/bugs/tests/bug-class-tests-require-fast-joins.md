# Tests of classes fail on saturated cores, because joins are slow

**Found by** one failure of `test_cluster_mixes_ipv4_and_ipv6_hosts` on starved cores, whose log was not kept. With three runs on one busy core, 34 of 40 failed.

**Cause.** The product, not the tests. On a saturated core a gateway completed about 3 TLS handshakes per second, because their threads run at niceness 10 and yield after each step,
and a student waited behind 60 spectators for up to 15 s. The benchmark counts a command as refused if it is due after the warm-up of 1 s and its student has not joined. IPv6 played no part.

**Rejected.** 7f235a7d lengthened the warm-up to 9 s or more. An independent reader found that less strict: the warm-up is the students' deadline for joining, so a join of 8 s passed,
also in the tests of router and gateway failures. The tests have their original timing again.
