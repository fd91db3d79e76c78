# Two routers shared a port, and a failed reload succeeded

Every listener of a router with several threads set `SO_REUSEPORT`, which admits any process of the same user. The first listener now sets it only after
`listen()`. Unlike a probe socket, that leaves no race. Three such listeners got 93, 109 and 98 of 300 connections.

`ExecReload` sent SIGHUP and succeeded at once. `node --check` before the signal would test the present configuration, not the running process, and a
request over mutual TLS fails when a certificate has expired. `tickarena reload` queues the signal, and the node queues its result back. Tests: `test_node_process.py`.
