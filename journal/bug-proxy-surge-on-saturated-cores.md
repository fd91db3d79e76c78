# A surge behind HAProxy leaves long gaps on saturated cores (open)

**Found by.** An independent test of the clients.

**How it showed.** 1,200 spectators and 30 students used TLS through HAProxy while two routers, and then the proxy, were killed.
The cluster, the proxy and the load generator shared their cores.

**Measured** with the raised priority of handshakes. On three cores, the longest tick gaps of two runs were 15 and 45 s; one run
without that priority had 10 s. On two cores, three runs had 35, 66 and 54 s. In the last, a student's gap was 44 s, and some joins
of the warm-up took 74 s.

**Cause.** Not established. These runs do not tell a lack of CPU time from handshakes that are wasted by timeouts. No further
fix was tried, and there is no test, since the result depends on the machine.
