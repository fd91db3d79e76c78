# A view on a long round trip changed router forever

The bound on a tick's age includes a round trip, so above 230 ms no view is live, and the client took that for a router without progress.
It now tries each router once, and then stays while a round trip explains the excess age. Staying at once would keep it from a nearer router.
The cost: it does not notice when another router's path recovers first. Test: `ViewOnALongRoundTripTriesEachRouterOnce`.
