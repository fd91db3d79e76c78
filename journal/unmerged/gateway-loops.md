# Commands and HTTP on separate loops of a gateway

> This entry describes code that was not merged. Its figures, names and fixes do not apply to any release.

## Problem

Clients of protocol version 1 send commands to a gateway's `/v1/commands`. Its only event loop also served joins, static files and exports,
so a surge of joins delayed every acknowledgement.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Move the command sockets to a second loop, as a router moves students | A command and its outcome cross the peer links, so both would still wait for the HTTP loop |
| Move only the HTTP server, and post each request to the endpoints | Joins and exports would still run beside commands. Streamed bodies and leases would cross threads |
| Move the whole HTTP API, with a copy of the cluster state | Chosen. The endpoints stay single-threaded, and a command changes no thread |

A connection moves to the main loop with its first message, by the routers' `move_connection()`. The main loop still checks that
message's token, and copies the API's requests and responses to and from the links.

My first `ClusterMirror` passed the unit tests and 200 seeds, but no revocation reached the controller: they travel in the node's report,
through an observer function that it did not call. The access suite found that, and a unit test now covers it.

## Result

One session sent 127 commands, each after the last one's outcome, while 900 keep-alive connections repeated `POST /v1/join` on its gateway.
The cluster and the Python clients shared 8 virtual CPUs, without TLS. Three alternating runs:

| | Acknowledgement p50, ms | p90 | Maximum | Joins per second |
|---|---|---|---|---|
| One loop | 19, 53, 46 | 93, 83, 73 | 122, 106, 90 | 13,700, 15,850, 18,000 |
| Two loops | 13, 12, 12 | 18, 18, 19 | 27, 21, 20 | 16,350, 12,850, 15,750 |
