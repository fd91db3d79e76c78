# The keep-alive timeout closed an active upload

- **Found by** an independent test of the HTTP API.
- **Symptom.** An upload of 3 s failed on a connection that had been idle for 28 s.
- **Cause.** One deadline, set after the previous response, covered the idle time, the header and the body.
- **Fix.** The deadline starts again at a request's first byte, and at each part of its body. A header must still
  arrive within 30 s.
- **Test.** `HttpTest.IdleTimeDoesNotCountAgainstAnActiveRequest`.
- **Cost.** A body that trickles in holds its connection and its identity's share of memory for longer, as a streamed
  import already could.
