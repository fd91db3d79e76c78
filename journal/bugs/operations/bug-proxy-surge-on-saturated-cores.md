# A surge behind HAProxy leaves long gaps on saturated cores (open)

**Found by.** An independent test of the clients.

**How it showed.** 1,200 spectators and 30 students used TLS through HAProxy while two routers, and then the proxy, were killed.
The cluster, the proxy and the load generator shared their cores.

**Measured** with the raised priority of handshakes. On three cores, the longest tick gaps of two runs were 15 and 45 s; one run
without that priority had 10 s. On two cores, three runs had 35, 66 and 54 s. In the last, a student's gap was 44 s, and some joins
of the warm-up took 74 s.

**Cause.** Congestion collapse in the proxy. HAProxy 2.6 accepts every connection at once and shares its CPU time among all
handshakes, also those whose client has given up. Each then outlasts the client's timeout and is repeated: 1,260 WebSockets took
21,439 connections in 42 s, and only 385 were open at the end. The proxy's health checks time out as well, so it marks working
nodes as down. Routers avoid this by bounding their handshakes in progress and dropping abandoned ones.

**Failed attempts.** One run each, on two cores, of which the steady state takes 75%. The proxy restarts after 30 s.

| Change to haproxy.cfg | After the restart | Why it is no fix |
|---|---|---|
| No health checks, and 30 s to connect | 673 viewers after 38 s | Still collapses |
| `tune.maxaccept 1`, `backlog 64` | 1,054 after 38 s | Still collapses |
| Reject beyond 128 handshakes in progress, counted with a stick table | All after 38 s | Still slow |
| The same beyond 48 | All after 13 s; the first joins took up to 34 s | A class's browsers can exceed that, and do not retry a rejected page |
| `maxconnrate 150`, `backlog 64` | All after 19 s | The rate must suit the machine: by default, 9,000 connections would take 60 s on any |

**Test.** `HaproxyTest.test_abandoned_handshake_is_dropped` is expected to fail. It shows the cause without depending on the machine.

**Cost.** None: no attempt was kept.
