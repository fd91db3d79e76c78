# A teacher's second browser created another student link

**Found by** an independent browser test. A student who opened both links had two rovers.

**Cause.** The servers store no token, so only the browser that had created a link could copy it again.

**Fix.** The page names the listed link in `POST /links?link_id=`, and the gateway signs a token for it, with the caller's origin as for a new link. That text is the same
for the same teacher's token and key. Since it differs otherwise, both SDKs also store an identity under the link's id and nonce.
Only a link with the caller's link as its parent qualifies, so a guest teacher's revocation still ends all that they handed out.

**Later find.** After **Remove**, an independent test got two participants from two texts again: the invalid identity under a text hid the valid one under the link. Both SDKs now try both.

**Rejected.** An idempotency key that every browser can derive: it must change when the link is revoked or expires, and the list omits expired links, so a page would try one key for each past week.

**Limit.** A gateway of 0.4.0 ignores the parameter, and two simultaneous first presses create two links. **Continue as** appears only for the same text; typing the name has the same effect.

**Tests.** `reused_links.test.js`, and "a teacher's second browser" in `web_results.test.js`.
