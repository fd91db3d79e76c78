# One faulty host behind a domain made joins fail or take 60 s

An independent fault test killed, froze or cut off the host whose address came first. Python gave each address a request's whole timeout, and every
retry of either SDK began with the same address. Node.js 18 never tried a second one.

Both SDKs now give each of several addresses 2 s for its TCP and TLS handshakes, try again with a longer timeout, and put an address last after
a failure or a status of 500 or more. In Node.js, each request costs a name lookup, and one to a name with several addresses its own connection.
A browser chooses the address itself. Chromium 156 leaves one that refuses or drops its SYN, but not within 6 s one of a frozen host (an expected failure in tests/e2e/domain.test.js).

The relay of a host whose gateway is down also reset an upload to admit idle connections, because it closed its oldest one. It now closes the longest idle one.
It cannot see through TLS, so a request that waits long for its response counts as idle.

Tests: tests/operations/test_domain.py, sdk/python/tests/test_http.py and tests/e2e/faulty_addresses.test.js.
