# The beginner's API and the offline simulation

## Problem

The square example timed its moves: a drive of N ticks, then the next command. A drive that expires lets the rover coast, so every tick of the
page's lag added to the move, and on a loaded machine a turn missed its angle. Beginners need "drive 2 m" to be right at any round trip, in two SDKs,
in the page's worker, and offline.

## Moves

| Option | Result |
|---|---|
| A timed drive and a brake scheduled for its last tick | Not built. A scheduled tick passes during a pause while steps do not, and it is refused when it arrives late |
| Drive, brake, measure at rest, repeat, in the example | Correct at any lag, but stops three times per move. It remains as the example of feedback. The view's 0.5 degrees cannot give 2% of a 10 degree turn |
| A `move` command of the world | Not built. Exact, but it puts a controller into the hashed state of every engine version |
| A controller in the client core | Chosen |

`RoverMotion` keeps one drive in flight and measures its delay in ticks. It predicts the remainder at the next command's tick, and aims to cover that in 1.6 periods.
It ends only after an exact reading at rest. To the host a move is one command, so the SDKs, the page's Stop and the simulation have no control loop.
In Python it runs on the connection's thread.

Offline, 8 moves from 2 cm to 15 m and 2 to 900 degrees, at delays of 1 to 30 ticks and dampings of 0, 2 and 10, all end within 1%.

| Delay | Drive 2 m (60 ticks at full speed) | Turn 90 degrees (30) |
|---|---|---|
| 1 tick | 72 ticks | 48 |
| 7 ticks, a round trip of 100 ms | 112 | 77 |

The first controller judged a drive by its distance along the first heading, and failed beyond a delay of 40 ticks
([bug](bugs/clients/bug-move-misses-target.md)). It now steers by the whole pose. `RoverMotionFaults` runs 9 moves at dampings of 0, 2 and 30,
with delays of up to 240 ticks, jitter and outages of up to 15 s.

| Attempt | Result |
|---|---|
| Test the lateral offset, and steer for a point 5 periods ahead | With a crate of 5 kg held off center, drives of 5 m and -1 m failed at delays of 7 and 30 ticks |
| Also slow down while off the line, and aim 3 periods ahead, at most half of the remainder | Chosen. All of those arrive |
| Across a snapshot, assume the rotation of the last drive that was sent | A revolution was wrong when that drive had been lost |
| Assume that of the last drive that was applied, and correct it when an outcome from the gap arrives | Wrong after a push. Such a turn now [reports no success](bugs/clients/bug-turn-miscounts-after-snapshot.md) |
| A timeout from the requested distance alone | A rover that had coasted for 15 s without damping was "blocked" on its way back, so that way now counts |

The line follower of the examples was chosen offline as well. Wheel speeds of 1.5 and 0.8 m/s finish in 18 s at a delay of 1 tick and never at 14;
1 and 0.4 m/s take 27 s, and 36 s at 20 ticks.

## Simulation

`BoundSimulation` is a replica's `FrameProducer` behind the C interface of a live client, so a program reads the same quantized view as it would live.
The scene compiler and exporter add 0.3 MB to the WebAssembly module, which is now 2.2 MB.

`bench/clients/simulation.py`: steps per second of CPU time from Python, in `maze` with one rover, three runs on a machine at a load average of 128.

| A reading of 8 rays and a drive | Steps/s |
|---|---|
| Every 100 ticks | 145,000 to 148,000 |
| Every 3 | 42,500 to 43,200 |
| Every 2, the limit of a live arena | 30,500 to 31,000 |
| Every tick | 17,700 to 18,600 |

The last misses 20,000. Most of its time is Python's own: formatting the command, its future, and the reading's named tuples. Fast paths for numbers and rays gained 3%.

## Python without `await`

The sandbox has no `SharedArrayBuffer`, so a program cannot block.

| Option | Result |
|---|---|
| Pyodide, whose `run_sync` blocks | Not built: 6.4 MB compressed, and it needs a feature that only Chromium has |
| Make every function a coroutine | Not built: `__init__`, `sorted(key=...)` and comprehensions would break |
| Make only the functions that reach a wait coroutines | Chosen |

`python_waits.ts` finds them by name, as a fixed point, on Lezer's syntax tree. In 0.4.0 a wrong guess left a coroutine that nobody ran, so the action was skipped.

| To make a wrong guess safe | Result |
|---|---|
| Check the result of every call for a coroutine | Not built. It misses the calls that built-in functions make, and generators have the same type |
| Wrap each coroutine function in an ordinary one, which returns the coroutine only to an awaiting call, and otherwise runs it at once | Chosen. A wait without an awaiting caller raises, so guessing too many functions is harmless too |
| `await` in a lambda, which MicroPython compiles | Failed: the lambda's value is lost. A lambda may wait if its body is one call |

So every call of a variable is awaited, and every loop polls. A sensor read waits for a step as in the SDK if it can, and otherwise leaves that to the next loop.
The error of a wait is raised again at each loop, action and the end, because `except:` may have caught it.

MicroPython also forgets the order of a dictionary's keys, and of equal items in a sort, which reorders a program's moves.

| Option | Result |
|---|---|
| A subclass of `dict` with a list of keys | Failed: `json.dumps()` wrote single quotes, and `copy.deepcopy()` and `%` refused it |
| `OrderedDict` everywhere | It searches its keys one by one: 10,000 insertions took 0.6 s and 100,000 took 45 s, against 0.14 s |
| `OrderedDict` unless a name's uses cannot show the order | Removed. It printed as `OrderedDict({...})` and was equal only in the same order, so comparisons, searches and `type()` were rewritten. Keyword arguments needed a record of each call. Each independent test found further cases |
| A copy of `math.__dict__`, which is an ordered `dict` | Prints and compares correctly, but leaves keyword arguments, `json.loads()`, `copy.deepcopy()` and subclasses unordered |
| Patch the constant in `mp_map_init()` that gives each dictionary its flags | Everything is ordered, but so is the interpreter's table of JavaScript proxies: 30,000 sensor reads took 14.7 s instead of 3.9 s |
| Patch it to read the flags from memory, and set them after the start | Chosen: 3.6 s. The patch has 14 bytes, the package's version is pinned, and a file without that code is refused. A table whose name's uses cannot show the order is still a hash table |
| Build MicroPython with that change | Not built: it needs Emscripten, and vendored sources |
| A merge sort in Python for every sort | An independent test took 42 s instead of 2 s for 1,000 sorts. It now sorts only the program's own objects, which may define only `<` |
| No check of an ordered dictionary's keys | It accepted a list, as that test showed. Displays, and assignments to a dictionary's name, now call `hash()`; other insertions do not |

Downloads on demand, in the gzip copies that the gateway now sends: Python 254 kB (interpreter 192, runtime 62); blocks 197 kB.
