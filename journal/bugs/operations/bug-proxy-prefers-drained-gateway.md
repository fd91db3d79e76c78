# HAProxy sent every new connection to a drained gateway

- **Found by** an independent test of the operator's tools.
- **Symptom.** After `drain` of one of three gateways, 4 of 10 clients had no session for 20 s. A gateway without a map also got every join.
- **Cause.** With `balance leastconn`, the gateway that refuses its clients always has the fewest connections.
- **Fix.** `balance roundrobin`, so a retry reaches another gateway, whatever the reason of the refusal.
- **Rejected.** A failing `/healthz`, which is documented to succeed while the process runs. If no gateway has a map, the proxy
  would also hide their explanation.
- **Test.** `HaproxyTest.test_drained_gateway_does_not_get_every_request`.
- **Cost:** such a gateway still refuses its share of attempts, with a retryable error. A restarted gateway gains connections more
  slowly. An installed haproxy.cfg needs the same change.
