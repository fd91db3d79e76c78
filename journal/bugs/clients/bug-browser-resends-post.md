# One press of +1 added two points

An independent browser test reset the connection in place of a correction's response. Chromium sent the POST again by itself, and the page saw only a 200.
Actions and links had no key that the client chose, and the SDKs sent none for arenas and forks unless the caller did.

Both SDKs now send a key with each of them; [request-keys.md](../../request-keys.md) has the design. An arena's record keeps up to 256 such actions,
of about 50 bytes each, after the 6 s for which it kept them before.

Tests: tests/e2e/repeated_requests.test.js, and `AccessRecords.ActionWithAClientKeyIsRecognizedAfterAnyTime`.
