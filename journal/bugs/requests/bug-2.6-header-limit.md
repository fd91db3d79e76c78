# The header limit applied to each read

- **Found by** an independent test of the HTTP servers.
- **Symptom.** A client without a token grew a node by 45 MiB with one header of 2.3 MB, sent in pieces.
- **Cause.** Beast compares its header limit with the bytes of one call, and consumes complete fields in between.
- **Fix.** `HttpParser` counts the consumed header bytes, and offers Beast only the rest of the limit.
- **Tests.** `HttpTest.HeaderLimitDoesNotDependOnReadBoundaries`, and the fuzz input `http_request-header-in-many-reads`.
  The targets `http_request` and `http_response` now check the memory that the parser holds after each read.
- **Cost.** None known.
