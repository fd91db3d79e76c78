# A revoked viewer got the frames of a router's outage

**Found by.** An independent test of the clients.

**How it showed.** After a cut of 2 s, 8 of 12 revoked viewers got over 120 ticks from after their revocation.

**Cause.** A feed released the replicas' backlog before it tested whether its revocations were outdated.

**Fix.** From 1 s after losing its leader, a feed releases no frame or reading until a leader has sent the revocations.

**Test.** `RouterRevocations.BacklogThatPrecedesTheLeadersAnswerReachesNoRevokedViewer`.

**Cost.** After such an outage, the first frame also waits for the leader's answer.
