# Routers: an unfinished change

## input-deadline.patch: sampling input just before a tick's deadline

`InputScheduler` is the client core's part. It needs a request and an event in the binding, a wait in both SDKs, and a use in `web/src/steering.ts`.
It follows the frames' arrival times, because the converted closing times drift by 5 ms between probes.
