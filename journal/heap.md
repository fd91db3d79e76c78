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
