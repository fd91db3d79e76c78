# Fan-out against other servers: additions

> This entry describes code that was not merged. Its figures, names and fixes do not apply to any release.

## Students per core

900 students in three arenas, over TLS, each with a frame of about 490 bytes per tick and 30 commands/s. Three rounds in the order of
the rows, on 8 reserved CPUs of a machine whose other CPUs were busy, with the clients on the same 8.

| Server | Cores | Students per core |
|---|---|---|
| uWebSockets 830999c, a connection for frames and one for commands | 2.07, 2.01, 2.07 | 435-448 |
| The same with one connection | 1.53, 1.44, 1.49 | 588-624 |
| Routers and gateways at 4d68817, with an idle standby per student | 1.21, 1.18, 1.20 | 746-761 |

That is 1.7 times the peer with two connections, where the target was 2, and 1.25 times with one. The peer ran one process per arena. It
made its frames on a timer and acknowledged commands at the next tick, in the frame's write if there was one connection; it verified
and forwarded nothing. Its clients used this project's WebSocket transport and counted 60 frames and 30 acknowledgements per second
each. The routers' figures are `cpu_cores` of `tickarena-bench run --tls`, whose student p99 was 21.6 to 22.9 ms; the peer's latency was not measured.
