# Metrics and logs

## Problem

The benchmark saw command-to-view latency only from outside: commit, and everything after it. Nobody
could say whether a slow tick waited in a simulator or in a router, and an operator had no signal for
a pause or a fence. Recording had to be cheap enough for every write to a viewer (10 us), and must not
disturb the deterministic simulation, where a dozen nodes share one process.

## Recording

One `record()` into a histogram of 70 buckets, 10 million random values per thread, three runs, on a
machine that was also building (load average 45 to 95):

| Design | One thread | Two threads |
|---|---|---|
| `prometheus::Histogram::Observe` (binary search, mutex) | 60-64 ns | 281-389 ns |
| Log-linear buckets, two atomic additions, shared by the threads | 18-24 ns | 118-196 ns |
| The same, one histogram per event loop | 19-21 ns | 19-24 ns |
| One writer per histogram: a plain load and store (chosen) | 3.5-6.0 ns | 5.8-6.7 ns |

So prometheus-cpp only formats the text. `Metrics` is a plain struct that each `Environment` owns: there
is no registry, no lookup and no global state, and simulated nodes each have their own. I had guessed
5 ns for the two atomic additions and landed them first (41d939e), so that task threads could record too.
They cost four times that, and every caller turned out to run on its event loop.

## Ages instead of durations

Timing each stage would need a timestamp per hop on the wire. Every tick already carries its deadline,
converted to each node's clock for staleness, so each stage records the tick's age and a stage's cost is
a difference. Only the gateway lacked the deadline; it costs one field per response batch.

Two things distort those differences. The conversion errs toward the past, so each hop adds up to a
probe round trip. And stages are weighted differently: in `smoke`, `written_to_student` had a lower mean
(7.05 ms) than `verified` (7.12 ms), because most viewers were in one arena. My first report sorted the
stages by median and so listed them in an impossible order; the order is now fixed.

## Events

The cores already call `mark_branch()` at every fence, resync and lost leader, and the simulation
proves that those calls are reached. A second call beside each would be the same fact written twice,
so the node process counts a listed subset of the branches. The list is fixed instead of growing on
first use, because `increase()` misses a series that first appears with the value 1: the first fence
would not have fired its alert. A test fails if a listed name no longer occurs in the source.

## Gauges during a pause

Arena gauges come from the node's load report. That report was built only while the controller had a
leader, so with three sequencers the gauges would have frozen in exactly the outage that they describe.
For the same reason the pause alert and `status` use the gateway's own links and leader announcements,
not the controller's map. The price is that the alert counts partitions; routers count paused arenas.

## Where a scrape runs

On the node's main loop, so that `/healthz` proves that the loop runs. A scrape of 23 to 25 KB takes
0.6 to 0.8 ms at the median against 0.13 ms for `/healthz` (200 requests each, loaded machine), so it can
delay one tick by about 0.5 ms every 5 s. The task queues were the
alternative, but the background queue starves when the CPU is saturated and the disk queue has a
backlog, which are the times at which metrics matter. Listing `/proc/self/fd` and `statvfs` can take
long, so a thread of their own samples them.

## Exposure

Mutual TLS for scrapes would give Prometheus a certificate from the cluster's CA, and node certificates
have no host names for it to verify. The listener is read-only and holds no user data, so it stays
plain HTTP, on loopback unless the file declares the network trusted.

## Logs

spdlog's asynchronous logger already kept a blocked standard error from delaying a tick. Reading its
shutdown path showed that it joins the blocked writer, so such a node could not exit on SIGTERM. The sink now waits
in `poll()` and gives up one second after shutdown begins. JSON was chosen over logfmt because a library
does the escaping; it is ASCII-only, since JSON itself lets C1 controls and direction overrides through.

## Proxy

A router's viewers cannot be balanced by the proxy: the gateway picks the router, and routers redirect
to each other. One path per router keeps that working with no change to the protocol, since a router's
public URL may already have a path. A host name per router would need a wildcard entry in each school's
filter.
