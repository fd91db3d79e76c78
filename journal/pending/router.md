# Routers: three unfinished changes

None is merged or measured.

## shared-stalls.patch: a server stall starts 4 to 15 s on both paths

Silence still activates the standby at once, because a frozen router needs that. The redundancy is undone if both paths resume within two tick
periods of each other, and either the standby had over 1.5 round trips to answer or the first tick was no older than usual. No message changes.

The patch lacks its call, so its test in `two_paths_test.cpp` has not run. Add this to `ViewSession::on_path_message()`, after `handle_update()` of a frame:

```cpp
redundancy_.record_path_ticks(now, paths_[0].get_stream_tick(), paths_[1].get_stream_tick(),
                              get_round_trip_time());
```

Then check that `school_wifi` keeps its p99 at 1 and 2% loss, and update the timers in protocol.md.

## held-outcomes.patch: one wake-up for acknowledgements and their frame

The verifying loop holds a viewer loop's outcomes until it posts that loop's next updates, for at most 10 ms. It needs the simulation, the suites on
real processes and a paired benchmark. A prototype that also removed two other wake-ups saved 3% of the routers' time.

## input-deadline.patch: sampling input just before a tick's deadline

`InputScheduler` is the client core's part. It needs a request and an event in the binding, a wait in both SDKs, and a use in `web/src/steering.ts`.
It follows the frames' arrival times, because the converted closing times drift by 5 ms between probes.

`held-outcomes.patch` fails `SharedConnection.AcknowledgementWaitsOnlyForAFutureFrameAndOnlyForALimitedTime`, probably because it also holds
acknowledgements whose frame has already left.
