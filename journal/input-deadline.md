# Sampling input just before a tick

## Problem

Of the 17.5 ms floor from command to view, 16.5 are the wait for the tick. A program that samples a continuous input can choose when
to sample it. A key press cannot, so the benchmark's definition is unchanged.

## Options

| Option | Result |
|---|---|
| The tick's closing time from the server, converted with the probes' clock offset | The offset drifts by 5 ms between probes |
| The earliest arrival of recent frames, less a round trip and a fixed margin | The margin must cover the commit, the step and the timer's lateness, which differ by machine |
| The same, with a margin that the acknowledgements adapt (chosen) | A command that misses its tick adds 0.5 ms, and 400 that do not remove it again |

The arrivals of the last 30 to 60 frames count, so the deadline follows a new leader's phase within a second.
Deadlines are two ticks apart, which is the rate limit. The page's joystick keeps its rate and samples at the next deadline.
`bench/clients/input_latency.js` measures both ways of sampling; docs/performance.md has the figures.
