# Deleting a sign-in service's key ended nobody's access

**Found.** By an independent test of the clients. After the key's deletion, a teacher who had joined with its
token stayed connected and could join again.

**Cause.** Joining exchanges the token for one under the cluster's key, which did not record the service's
key.

**Fix.** Identities and links carry a hash of that key's DER form. Gateways require the key. Routers have no
such keys, so they refuse one that no live gateway reports.

**Attempts and limits.** At first, a router that started after the deletion accepted such tokens for about 5 s,
because a new key looks the same until a gateway has reported it. An independent test of the fix reset a world
that way. A router now answers `unavailable` for a key that no gateway has reported to it, so a new key's users
wait for the next map, and for the controller if that is down. Tokens of earlier releases name no key.

**Test.** tests/regression/test_sign_in_keys.py.

**Cost.** Links that came from a service's tokens end with its key, as all links end with the token key. Every
gateway needs the service's keys.

**Why tokens of earlier releases cannot be covered.** An independent test of the operator's tools showed that they survive the
deletion. A join of 0.2.0 copies the same claims from a service's token as from an account's token under the cluster's key,
and stores nothing of its issuer. The two identities, and their links, are therefore indistinguishable, and the account's
must keep working. Revoking the subject or replacing the token key ends them. `IdentityWithoutIssuerKeyTest` is expected to fail.
