# A new controller leader confirmed a stale map

**Found by** the simulation's schedule `stale_map`, in 13 of its first 39 seeds.

**Symptom.** A gateway had been cut off while a subject was revoked and partitions were added. Just after the controller
restarted, it gave the revoked admin a new admin token, and listed arenas with 200 but without those partitions.

**Cause.** A gateway takes the controller's answer to a query as proof that its map is current, because the map precedes
the answer on their link. A leader that starts from a snapshot first commits the history id, announces itself, and
publishes its first map 10 ms later. It answered queries in between.

**Fix.** A leader refuses queries until it has published a map in its term. The gateway repeats them.

**Test.** `tickarena-dst --schedule stale_map`, which is 3% of the sweep.

**Cost.** Such a request waits 100 ms longer.
