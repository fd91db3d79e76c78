# Routers: two unfinished changes

None is merged or measured.

## held-outcomes.patch: one wake-up for acknowledgements and their frame

The verifying loop holds a viewer loop's outcomes until it posts that loop's next updates, for at most 10 ms. It needs the simulation, the suites on
real processes and a paired benchmark. A prototype that also removed two other wake-ups saved 3% of the routers' time.

## input-deadline.patch: sampling input just before a tick's deadline

`InputScheduler` is the client core's part. It needs a request and an event in the binding, a wait in both SDKs, and a use in `web/src/steering.ts`.
It follows the frames' arrival times, because the converted closing times drift by 5 ms between probes.

`held-outcomes.patch` fails `SharedConnection.AcknowledgementWaitsOnlyForAFutureFrameAndOnlyForALimitedTime`, probably because it also holds
acknowledgements whose frame has already left.
