# A gateway with an outdated map reported a drain as cancelled

**Found by.** A tester of the operator's tools.

**How it showed.** By reading: behind HAProxy, `drain` polls another gateway than the one that started the drain, and fails
on `in_service`.

**Cause.** `GET /v1/nodes/ID/drain` answered from the cached map.

**Fix.** It confirms the map with the controller first, and the command retries `no_quorum`. `wait` and `backup` already
confirm their answers.

**Test.** `NodeRemoval.GatewayWithAnOutdatedMapDoesNotReportADrainAsCancelled`.

Cost: that request gets 503 without the controller.
