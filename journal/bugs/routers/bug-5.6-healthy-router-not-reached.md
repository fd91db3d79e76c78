# A client did not reach a healthy router

**Found by.** An independent test of the clients.

**How it showed.** A client stayed on an isolated router after a slow link, alternated between two routers of three, or
never learned of an added one.

**Cause.** A slow link suspended the progress timeout until the view was live. A redirect moved the position in the list
of routers. Only unreachable routers led to a new join.

**Fix.** A link counts as slow for at most 40 s after the router says so and 4 s after the last update, and not while
the arena is paused. Neither a redirect nor a join restarts the round of routers. A client without a live view or
without outcomes joins again after 5 to 10 s, and then every 10 to 20 s. It also leaves a router that a one-element list
no longer names.

**Test.** `ViewSessionTest.SlowViewerLeavesARouterThatStopsDelivering`,
`.RedirectToAnUnreachableRouterDoesNotSkipTheOthers`, `.ViewThatIsNotLiveRequestsAJoinAndUsesTheOnlyNewRouter`,
`.RepeatedJoinsDoNotRestartTheRoundOfRouters`.

**Cost.** While an arena is paused, each of its viewers sends a gateway one request every 15 s on average.
