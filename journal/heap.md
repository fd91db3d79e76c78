# The heap

## Problem

In a profile of `school_day.json`, the user time of every role was spread over the functions that
first touch an arena, a session or a connection in each tick: a hash table lookup cost 0.6 us. A
random read of a 512 MiB array takes 336 ns on this virtual machine, and 215 ns with huge pages.
All figures here were taken while other jobs built and tested on the same machine.

## Options

CPU cores with 1,200 arenas (60% of `school_day.json`):

| Allocator | Simulators | Sequencer loops |
|---|---|---|
| glibc, three runs | 9.4, 9.4, 9.6 | 1.44-1.48 |
| jemalloc with `thp:always`, two runs | 8.5, 8.7 | 1.35-1.37 |
| jemalloc with a reserve of huge pages, one run | 8.6 | 1.33 |

glibc uses huge pages only if `GLIBC_TUNABLES` is set before the process starts, which a default
cannot rely on.

## The first access to a page

I expected huge pages to make growth cheaper too. Milliseconds to touch 2 MiB for the first time:

| Memory | 4 KiB pages | One huge page |
|---|---|---|
| Already backed by the host | 1.2-2.2 | 0.1 |
| New to the guest, or returned by its balloon | 7-9, in 512 faults | 4-11, in one fault |

One 10 ms fault on an event loop is a late tick, and a sequencer's heap grows by several MiB per
second in its first minutes. So `thp:always` is not usable here. Instead jemalloc grows by 2 MiB at a
time, from a reserve that a background thread has faulted in.

The first version mapped a huge page anyway when the reserve was empty. `full_arenas.json` allocates
10 GiB in a few seconds, and its join p99 rose from 7 s to 22 s: the guest had gigabytes of backed
fragments, which only small pages can use. An allocation that outruns the reserve now gets small
pages.

## Growth over one hour

In one hour of commit fc71229a, with 8 classrooms and no faults, the three sequencers' resident memory
rose from 290 MiB (minutes 5 to 10) to 358: 27 MiB per process and hour, without levelling off. The simulators'
rose from 229 to 258 MiB, and in `soak.json` on too few cores from 321 to 412.

**No leak was found.** I ran the same binary twice for about 260 s with jemalloc's heap profiler, and grouped
live allocations by stack. One run had 2.1 million commands (the hour: 3.1), and the other 1.7 million ticks
of 110 arenas (the hour: 1.7). MiB of one process:

| | Many commands | Many ticks |
|---|---|---|
| Sequencer: log entries, a sawtooth | 14-52 | 19-42 |
| Sequencer: history tails and snapshots | 2-6 | up to 26 |
| Sequencer: the rest, at 50 s and near the end | 9.6, 8.5 | 11.1, 11.7 |
| Simulator: worlds, first and highest | 2.5, 6.0 | 4.5, 5.1 |
| Simulator: the rest, first and near the end | 26.6, 26.9 | 28.9, 29.4 |

These runs had only a tenth of the hour's WAL writes or fewer, no faults, and no replica that lagged for long,
so they do not exclude a leak on those paths. The state that grows with history is small: 8 bytes per segment,
a record per eighth checkpoint, and the participants. A sequencer's snapshots had 2.3 MB after the hour.

Three things raise a sequencer's resident memory without a leak:

- **The log follows the disk's speed.** Entries stay in memory until a snapshot, which a small partition takes only when the
  WAL reaches 256 MiB. A busier machine puts more entries in each write. Filling the WAL took 144 s in a short run of this workload,
  and about 205 s at the end of the hour, which makes about 5 MiB more. The bound is 9 MiB of counted entries per partition,
  unless its snapshot is larger than 8 MiB.
- **The address space grows by [fragmentation](sequencer-memory.md).** Without the profiler, a sequencer had 32 MiB
  allocated after 275 s, 42 resident by jemalloc's count, and 65 of address space.
- **The reserve of huge pages grows with the address space**, by a quarter of it, and never shrinks. It was about 13 MiB in that run;
  the bound is 32 MiB. Sizing it by recent demand would save up to 28 MiB, but risks late ticks in a burst, and was not tried.

That these explain the hour is an inference, because its processes recorded no allocator statistics. For the simulators, the pilots'
bodies and joints explain a part: the checkpoints of the arenas that ran throughout grew by up to 80% without faults, and by 28% in `soak.json`, and
had stopped growing by the last quarter. The students' quotas bound them. The rest of the growth in `soak.json` is not attributed.
