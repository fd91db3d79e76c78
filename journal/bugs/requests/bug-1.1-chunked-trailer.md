# A long chunked trailer aborted a router or gateway

- **Found by** an independent test of the HTTP servers.
- **Symptom.** One chunked request with a trailer of 66,000 bytes, and no token, aborted a router.
- **Cause.** Beast applies no limit to a trailer, and throws when a field exceeds 64 KiB. Our own size check ran only
  when the parser asked for more input, so a trailer that arrived complete in one read passed it.
- **Fix.** `HttpParser` hands Beast at most the header limit per call. A header, chunk header or trailer that is not
  complete within it is refused. The HTTP and WebSocket clients share that parser. Catching the exception was
  rejected: it would have left trailers of up to 64 KiB per field accepted.
- **Tests.** `HttpTest.RefusesACompleteTrailerOrChunkHeaderAboveTheLimit`, and the fuzz input
  `http_request-long-trailer`. The fuzzers had missed it because their inputs end at 8 KiB; the stream targets now expand a
  marked part of an input to 70,000 bytes.
- **Cost.** A body is parsed in parts of 8 KiB. The effect on speed was not measured.
