# A score correction succeeded and was never applied

An independent fault test lost the response to a +1 in round 1, and did not repeat it. The same student's +1 in round 2 returned round 1's tick and changed nothing.
In another run, a captive portal answered a repetition, and the next repetition counted twice.

Both SDKs remembered the key of a failed call by its arguments, and forgot it at any error that is not retryable. Arguments do not say whether a call is a repetition.
That memory is gone. Each creation, fork and correction has its own key, every error carries it, and a caller who repeats passes it. The cost is that
a repetition without the key is a second change, as in 0.4.0. [request-keys.md](../../request-keys.md) has the options.

Test: tests/e2e/repeated_requests.test.js.
