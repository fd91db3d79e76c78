# One faulty host behind a domain made joins fail or take 60 s

An independent fault test killed, froze or cut off the host whose address came first. Python gave each address a request's whole timeout, and every
retry began with the same address.

Python now gives each of several addresses 2 s for its TCP and TLS handshakes, tries the slow ones again with the whole timeout, and puts an address last after
a failure or a status of 500 or more.

Test: sdk/python/tests/test_http.py.
