# Review before the first release

A model that had written none of the code read the storage, access, placement, monitoring, backup and
import code, the socket layer, and parts of the router, simulator and web app. It did not read the
physics, the frame codec, most of the consensus code, the SDKs or `bench/run`.

## Defects

| Defect | How it was shown | Fix |
|---|---|---|
| A leader elected during a restore woke an incomplete arena that had scheduled commands. The state ignores such an arena's replica change, so the arena never started in that term. | `Restore.ArenaWithScheduledCommandStartsAfterLeaderChangeDuringUpload` timed out | A new leader skips incomplete arenas |
| Files were opened for writing even to be read, so a backup on a read-only mount was "not a tickarena backup". | By reading | `OpenMode::kExisting` is read-only, and an I/O error is reported as one |
| Arena and experiment names accepted C1 control characters, which the CLI prints. | By reading; now tested | One check for all names |
| `bench/stored_arenas.py` created 3,125 arenas per teacher, and the quota is 200. | By reading | It creates them as admins |
| The two `accept` rows below. | By reading; loopback cannot cause these errors | The listener continues at once |

## Assumptions about libraries and the kernel

| Assumption | Source | Result |
|---|---|---|
| A handshake may move between threads. | openssl-threads(7): one thread at a time per object, and no change to an `SSL_CTX` that has made connections | Holds. A stream is not read while its step runs, and a reload builds new contexts. |
| `SSL_get_error()` describes the last read. | SSL_get_error(3): same thread, and an empty error queue before the call | Holds, because every other OpenSSL user on an event loop clears the queue, `jwt_decode()` included. A new user must too. |
| `jwt_decode()` with a key authenticates a token. | `jwt.h` of 1.10.2 says that `alg=none` is only checked for its format | Holds, because the code compares the algorithm with the key's. |
| A missing claim differs from 0. | `jwt.h`: `errno` is `ENOENT` | Holds. |
| Beast's body limit may be set after the header. | `basic_parser.hpp` of 1.81: undefined once a body octet is parsed; `Content-Length` is compared only at the header's end | Holds. Parsing stops at the header, and the code compares the length itself. |
| A log entry always parses. | Protobuf refuses a proto3 `string` that is not UTF-8 | Holds. Names pass a JSON or Protobuf parser before they are proposed. |
| The extent hook may return a reserved huge page. | jemalloc(3) of 5.3: aligned, zeroed and committed on request, at `new_addr` if given; hooks must handle older extents | Holds. Only `alloc` is replaced, and it passes `new_addr` to the default. |
| Asio can wait on another epoll set. | epoll(7): it is readable while it has events, and `close()` leaves it only with the last duplicate | Holds. Sockets are removed explicitly. |
| A failed `accept()` means that the process lacks resources. | accept(2): Linux also reports network errors of the pending connection | **Wrong.** Such an error paused the listener for 500 ms. |
| A non-blocking Asio acceptor never blocks. | `socket_ops::sync_accept` of 1.81 | **Wrong.** After `ECONNABORTED` or `EPROTO` it polls without a timeout, unless `enable_connection_aborted` is set. |
| Nothing is acknowledged before it is durable. | fsync(2): a file's sync does not cover its directory entry | Holds for the WAL, blobs and backup records. A failed WAL sync is followed by a new write. |

## Structure

The gateway, backups and imports linked the sequencer role, and the SDKs' replay linked the simulator
role. `src/records` and `src/producer` now hold what they needed. No role includes another.

`src/cli/main.cpp` (530 lines) stays one file: it only declares options, and each further file would
compile CLI11 again. The Python harnesses stay separate: `tests/operations` must start what
`tickarena init` generates, and `tests/independent`, which `tests/access` reuses, must not depend on
the product.

## Switches that are off

- `client.behind_tls_proxy` permits plain HTTP on an address that is not loopback. A node cannot see
  whether a proxy exists, so the operator must declare it.
- `enable_fault_injection` lets a signal corrupt a replica, so that tests can show fencing on real
  processes.

## A blob name with two contents

An experiment's starting state and that of a trimmed history shared the name `ID.start.TICK`, with
different contents. If an experiment begins exactly after a kept checkpoint and is deleted, and
history is then trimmed there, an earlier backup or a member that missed both steps keeps the old
content.
The arena now records where deleted experiments began, and history is not trimmed at those ticks.

## Found and not changed

- `tickarena status` derives its list of problems itself, and `GET /v1/cluster/redundancy` has another.
- Core counts come from the affinity mask and ignore a cgroup's CPU quota.
