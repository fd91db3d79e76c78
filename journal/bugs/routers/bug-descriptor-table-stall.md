# A growing descriptor table stalled all loops of a router

- **Found by** a timeline of `router_crash --tls`. In 8 of 12 runs, up to 450 students had a gap of over 50 ms about 0.6 s after the kill, also when all
  handshakes ran at idle priority. That is when the survivors pass 8,192 connections.
- **Cause.** Linux doubles a process's descriptor table on demand. In a process with threads, that waits for an RCU grace period, and so does every other thread that needs a
  descriptor. A loop of `dup()` beside one sleeping thread stalled for 23 to 32 ms at each power of two from 256 to 16,384. Every viewer loop accepts connections in a surge.
- **Fix.** Nodes and load generators grow the table at start, to their open file limit or 262,144 entries.
- **Test.** `Runtime.ReservesTheDescriptorTable`.
- **Cost.** Up to 2 MiB of kernel memory per node, and one grace period at its start. A router with more than 262,144 connections still stalls once per doubling.
