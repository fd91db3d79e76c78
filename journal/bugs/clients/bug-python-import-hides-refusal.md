# Python reported a refused import as "cannot reach"

An independent fault test uploaded 20 MiB on a slow link with a token that may not import. The gateway answered 403 and closed the connection 5 s later,
but urllib reads no response after a failed send. The SDK's connection now reads it.

Test: `test_refusal_during_an_upload_is_reported`.
