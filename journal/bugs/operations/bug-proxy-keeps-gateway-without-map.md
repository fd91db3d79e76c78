# One gateway without a map made commands fail behind HAProxy

**Found by.** An independent review.

**How it showed.** With three gateways, `status` and `arena fork` failed 6 of 6 times.

**Cause.** HAProxy balances each request, `/healthz` kept that gateway in rotation, and those commands send several requests.

**Fix.** The health check sends an invalid token and expects 401. A gateway without a map or current keys answers 503. Each
gateway is also an unchecked backup, so its explanation is visible if none passes. `retry-on 503` was rejected: it would
multiply the 5 s for which a request waits for a leader.

**Test.** `test_gateway_without_a_map_gets_requests_only_if_no_other_runs`.

Cost: an installed haproxy.cfg needs the new backend. A gateway that is cut off after it got a map stays in rotation.
