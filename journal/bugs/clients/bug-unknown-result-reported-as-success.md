# A declined correction or team change looked done

An independent fault test froze the simulators during a countdown. The gateway answered `adjust_score` and `set_team` with 202, saved but of unknown result,
and both SDKs returned as for 200, although the world then declined the action.

Both now raise `timeout` for 202. A correction that is repeated with the error's key gets the result of the saved action.

Test: tests/e2e/repeated_requests.test.js.
