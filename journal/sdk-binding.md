# One client core for the browser, Node.js and Python

## Problem

Sessions, exactly-once commands, stale detection and the frame decoder are subtle, and the simulation
tests exercise only the C++ copy. The SDKs must use that copy, and stay small.

## The interface

`src/binding` is a C interface without callbacks. The host reports input, polls, and takes events, each
a JSON line with a payload. Commands go in as text (`force x=1.5 duration_ticks=6`).

I considered two alternatives without building them. Imported callbacks would let application code
re-enter the core in the middle of an update, and would need separate glue for WebAssembly and ctypes.
Encoding commands in each host language would copy the byte layout, the fixed-point conversion and the
range checks twice. With text, one parser rejects `x=NaN` and a misspelled field by name in both SDKs.
The Python SDK then needed no C++ of its own.

Python runs the core on a background thread for the asyncio API too. A student's controller that
computes for a second would otherwise stop the probes and read a backlog afterwards.

## The WebAssembly build

| Change | Effect |
|---|---|
| First build, header-only fmt | 107 CPU-seconds |
| fmt compiled once | 86 CPU-seconds |
| A precompiled header of the standard library | 37 CPU-seconds |
| Explicit exports instead of `--export-dynamic`, which exported 532 symbols, mostly of libc++ | 388 kB to 313 kB |
| The stepper added, for replay | 549 kB |

The times are from a machine that others were building on, and from before the stepper was added.
Students download the stepper without using it. I accepted that to have one module.

## The first browser replay differed at tick 1

The live views were right, because decoding is scalar. The stepper's solver uses Highway, and in
Highway 1.0.3 the signed `MulEven` for WebAssembly masks the even lanes instead of sign-extending them,
so a product with a negative operand was wrong. It compiles without a warning. I first read the hash
functions, expecting a `size_t` in hashed data; there was none. The fix is two `extmul` instructions.
The SDK's tests now replay a pile in WebAssembly against the hashes of native replicas.

## Cost of a controller

The target is under 10 % of a core with 5,000 bodies. `node bench/clients/run.js` keeps 4,970 moving.

| Version | TypeScript | Python |
|---|---|---|
| First, two runs | 12.6, 12.5 % | 10.8, 10.7 % |
| No temporary arrays or name building per call; Python keeps its timer instead of replacing it on every frame; the first second is not measured | 9.8, 11.3, 10.9 % | 8.6, 10.0, 9.5 % |

These changes were not measured separately, the load average was 25 to 63, and leaving out the first
second flatters the second row. So the gain is uncertain, and TypeScript misses the target here.

I expected decoding to dominate. In `perf`, the native library was 24 % of Python's time and the
interpreter 52 %. In Node.js, WebAssembly took about 0.6 s of a 16 s profile, and the rest was spread
thinly over streams, timers and event handling. That suggests code that runs 60 times a second with
cold caches, with no single place to fix.

## A second pass at the controller's cost

The machine was building throughout (load average 30 to 100 on 32 cores), and the same program took
between 8 and 16 % from one minute to the next. So each row compares versions that ran at the same
time, on the same arena.

| Change | TypeScript | Python |
|---|---|---|
| One clock reading and one poll per message; direct calls of the exports; one input buffer; no `MessageEvent`; a ray rejects bodies without complex multiplication | 16.4 to 15.1, 12.0 to 11.5 % | 14.2 to 13.8, 10.5 to 9.8 % |
| An `asyncio.Protocol` with wsproto instead of the coroutines of `websockets` | | 13.4 to 12.6, 13.6 to 12.6 % |
| All of that, and `View::visit_bodies()` without a binary search per moving body | 10.3 to 7.5, 15.2 to 11.8 % | 8.1 to 5.7, 14.0 to 10.5 % |

I expected the glue to be the problem and rewrote it first, for 5 %. The larger part was in C++:
`measureRange()` visits every body 20 times a second, and each visit searched the sorted motions. Bodies
are nearly always stored in that same order, so a cursor replaces the search. Drawing gains too.

What remains is the range decoder (a fifth) and the cost of waking with cold caches 100 times a second.
Reading the socket only when the controller waits would halve the wakes. I did not build it, because
stale detection measures a frame's age when it is read.

## Replay in both languages

TypeScript parsed history pages with `@bufbuild/protobuf`, and Python would have needed its own copy.
Pages are now parsed once, in `src/replay_binding`. Debian has no WebAssembly build of Protobuf, and
protozero throws exceptions, which that build disables; so 100 lines read the five fields.

Only `verify()` reported a differing hash, so `measure()` could return rows from a replay that had
diverged. Every method that steps now fails at that tick.

A step of the 4,970-body pile takes 2.5 times as long in WebAssembly as natively (5.2 against 2.1 ms,
at the same time). Two attempts gained nothing:

| Attempt | ms per tick |
|---|---|
| `-O3` | 6.0 against 5.2 |
| `i32x4.bitmask` and a vector 64-bit clamp instead of Highway's emulations, interleaved in one process | 3.41 against 3.41 |

## Installing from a git URL

npm installs only the root of a repository. An alias (`tickarena@git+...`) would have kept the
workspaces, but the plain command would then install a package of another name. So the root
`package.json` is the SDK, and the web app imports it by self-reference.

## Where the controller stands

The final runs, at a load average of 60 to 114, gave 9.9 to 12.4 % for TypeScript and 8.8 to 10.9 %
for Python. The target is missed under that load, and was not measured on an idle machine.
