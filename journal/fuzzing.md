# Fuzzing, ThreadSanitizer and RFC 6455

## What was found

| Finding | By | Who could cause it | Fix |
|---|---|---|---|
| An experiment file of 1,166 bytes took 749 MB: 4.1 million empty commands fit the 8 MiB limit of a record, and Protobuf allocates an object for each | A crafted file | A teacher; a gateway runs 4 imports at once | Count the elements before parsing: refused in 0.06 s and 22 MB |
| A file of 1,620 bytes replayed for 18.7 s in one tick, and used 0.007% of the work limit. It claims and removes a rover 10,000 times in a crowd, and each claim tries up to 544 positions | A crafted file | A teacher | At most 16,384 commands in a tick, and 15 minutes for an import |
| Protobuf wrote plain, blocking lines to standard error for invalid UTF-8 | The output of `backup` | A teacher, by an import | Its handler writes to the node's log |
| `validate_chunk` accepted an offset inside a tick. A slice at that offset does not parse, and `decode_ticks` asserts that it does | `backup`, input 29,143 | An admin, by restoring an edited backup | Parse each slice alone |
| A partition file with a valid checksum and a snapshot at index 0 aborted the start | `log_store`, input 268 | Whoever edits the disk | It counts as damaged |
| Signed overflow on the clock readings of a probe reply | `peer_stream` | A node | Readings are bounded |
| Beast 1.81 asserts `n >= 5` after a last chunk that arrives in short reads, which is valid HTTP | `http_response` | Anyone, in builds without `NDEBUG` only | The codec compiles without Boost's assertions, as in a release |
| Every node crashed under ThreadSanitizer, in a jemalloc thread that had bypassed the `pthread_create` interceptor | The first run | | No such threads in sanitizer builds |

The two worst findings are not the fuzzers'. Inputs are at most 8 KiB before compression, so no
fuzzer could see an amplification that needs megabytes. They came from asking, for each stated limit,
which input costs the most per unit that the limit counts.

For the replay time I considered a higher charge for a rover claim. The worst claim costs about as
much as 5,000 body steps, so an honest class of 1,000 would reach the limit after 60 resets, and the
next expensive command would need its own weight. A deadline covers them all. It is checked between
slices, and a slice of 8 such ticks can still take about two minutes (extrapolated). Saves and forks
have no deadline, and an imported arena can be forked; their history has passed that of the import.

## Wrong guesses

- I expected the checkpoint loader to fail first, since it restores pairs, islands and id tables from
  users' bytes. 22,173 accepted mutants stepped under commands without a failure.
- I suspected that a pair of sleeping bodies could leave colors in the thread's contact graph, and so
  make another class's replica diverge. A contact wakes both bodies, so it cannot. The world targets
  now step a second arena after the input and compare its hash.
- I expected a reset to destroy the close frame when a client is still sending an oversized message.
  The sockets already drain their input after `shutdown`. All RFC 6455 cases passed unchanged.

## Design of the targets

- One executable holds all targets: one link of the instrumented product instead of 25.
- Inputs with several parts use a separator. A size prefix becomes invalid with each insertion.
- Targets recompute checksums outside the product, so it needs no fuzzing mode. The view hash is taken
  from the decoder's error message; the seeds have a zero hash, so they fail if that message changes.
- A quarter of the mutations write an integer near a limit of its type. Its gain was not measured.
- `cluster_requests` costs 0.11 core-seconds per input, so its input is a list of operations in which
  every byte selects a request or a boundary value. Its cluster outlives an input, so a failure may
  need the earlier inputs to reproduce.
- The suite fixes the seed and the number of inputs. Before `cluster_requests` it took 81
  core-seconds. libFuzzer also learns from compared addresses, so two runs need not be identical.

## The first campaign

Each target ran for 3 to 19 minutes at idle priority on a machine with a load average near 100, where
a process got as little as an eighth of a core. The counts are small for `commands`, `frames` and
`cluster_requests`, and few mutants of `experiment_file` keep their state hashes. Edges were still
rising in the world targets and the cluster, so these deserve hours on a quiet machine.

| Target | Inputs | Accepted | Edges, with libraries' templates |
|---|---|---|---|
| `api_request` | 176,382 | 531 | 4,735 |
| `backup` | 1,169,316 | 2,218 | 2,351 |
| `blob_file` | 1,125,295 | 989 | 206 |
| `checkpoint` | 257,982 | 22,173 | 7,377 |
| `client_message` | 2,218,685 | 654,839 | 318 |
| `cluster_requests` | 1,127 | 735 | 42,806 |
| `command_text` | 1,414,107 | 3,551 | 1,112 |
| `commands` | 31,738 | 30,569 | 5,753 |
| `experiment_file` | 279,587 | 168 | 6,754 |
| `frames` | 13,763 | 6,432 | 1,171 |
| `history_page` | 1,274,521 | 41,850 | 850 |
| `http_response` | 725,158 | 39,303 | 1,035 |
| `http_server` | 217,237 | 19,755 | 3,003 |
| `log_store` | 102,871 | 6,283 | 2,468 |
| `peer_stream` | 97,360 | 913 | 1,460 |
| `replica_checkpoint` | 290,276 | 4,771 | 6,645 |
| `scene_document` | 686,589 | 3,071 | 7,852 |
| `scene` | 337,301 | 34,055 | 7,023 |
| `server_message` | 1,890,755 | 462,733 | 520 |
| `snapshot` | 231,743 | 52,987 | 763 |
| `token` | 372,329 | 3,415 | 804 |
| `url_or_base64` | 2,246,123 | 126,454 | 156 |
| `wal_blocks` | 87,020 | 2,582 | 353 |
| `websocket_frame` | 2,577,973 | 1,313,912 | 138 |
| `websocket_stream` | 100,107 | 6,855 | 2,116 |

## ThreadSanitizer

No race was reported, and nothing is suppressed. To check that the run can fail, I planted an
unguarded counter in `ViewerLoop::on_websocket_message` and another in `FrameProducer::encode_tick`:
all three routers reported the first, and the simulators the second. A run takes 23 to 31 s on 8
shared cores. It has 27 viewers, so it does not aim at overload, slow viewers or sensors. OpenSSL,
Protobuf and spdlog are not instrumented.

## Chromium's `wasClean` after close code 1009

The conformance suite failed once under load: Chromium sent 1 MB and got code 1009 with
`wasClean=false`. The first guesses were a reset from unread input and the close timeout, but the
runtime reads a closed stream to its end, and a raw socket sees no reset. So Chromium sent oversized
messages to three servers on a loaded machine. Closes with `wasClean=false`:

| Server | 4,097 bytes | 1 MB | 20 MB |
|---|---|---|---|
| A gateway | 0 of 60 | 1 of 60 | 1 of 10 |
| Node `ws` with `maxPayload` | 0 of 60 | 1 of 60 | 2 of 10 |
| Node `ws`, `close(1009)` at the first byte, with the full closing handshake | 0 of 60 | 0 of 60 | 1 of 10 |

All 390 had code 1009, and `wasClean` was false exactly when the page's `bufferedAmount` was above 0.
A server could avoid that only by reading an oversized message to its end before it refuses it, so
the product is unchanged. The test now expects a clean close for 4,097 bytes, and for 1 MB unless
Chromium still has buffered output.
