# An admin's link needed the controller

**Found by.** An independent fault test.

**How it showed.** Without a majority of the controller, `POST /v1/tokens` with `arena_id` got 503. Release 0.4.0 answered 201.

**Cause.** [Every change by an admin](bug-revocation-missed-on-new-link.md) had the controller confirm the map, also one that the arena's leader stores.

**Fix.** A link first asks the arena's leader, as `POST /v1/arenas/{id}/links` does. The caller is checked after that answer, and again when the link is signed.

**Cost.** A round trip to that leader instead of the controller, and a second parse of the body.

**Test.** `RevocationPaths.OnlyALinkIsIssuedWithoutTheController`.
