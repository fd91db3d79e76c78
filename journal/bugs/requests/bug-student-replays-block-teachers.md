# One student's replays blocked a gateway's teachers

**Found.** By an independent fault test. A student built 99 linked bodies, sent 32 `GET /objects` and left. Another teacher's creation then took 21 s,
and `start_round` 35 to 40 s.

**Cause.** A slice was counted in awake bodies, so with joints it took seconds instead of 10 ms. All slices shared one queue in order of arrival, and no replay
noticed that its client had gone. Two links of students could also take all 64 replays of their teacher.

**Fix.** A slice ends by the clock, also in an import. Each teacher has one share of the threads and of the replays, and their students another: only a share's
oldest replay competes on equal terms, and each further one yields for another 100 ms. The replay of a `GET` ends with its connection. In the same test the
two requests now take 12 and 106 ms.

**Rejected.** One slice at a time per share would leave threads idle. Cancelling a fork or save would keep a client with a short timeout from ever finishing one.

**Cost.** TCP does not tell a closed connection from a half-closed one, so a client that ends its half gets no answer to a `GET` whose replay takes
over a second. A gateway may hold 256 worlds instead of 128. HAProxy passes no disconnection on, so behind it only the shares help.

**Test.** `ReplaySlices`, `ReplayEndpoints.ReplayEndsWithItsClient` and `ReplayEndpoints.StudentsTakeNeitherTheTeachersReplaysNorTheScene`.
