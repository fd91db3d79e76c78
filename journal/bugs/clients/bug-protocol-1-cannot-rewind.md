# Clients of protocol 1 took results from abandoned ticks

Version 1 has no log generations. Release 0.3.0 held such a view until the new generation had passed its tick by 180, but
`/v1/commands` still acknowledged ticks that the client had seen in the old generation. No server can tell that client
that a tick number was reused, so the version is refused, with the remedy in the message (`test_protocol_version.py`).

The independent client used version 1 by default. With version 2 throughout, its check of one history per generation covers every delivery.
The ranking of `gateway_urls` looked like code for old clients, but `/v1/commands` still needs it.
