# An SDK below the rate limit got `rate_limited` after a stall

**Found by.** An independent test of the clients.

**How it showed.** A student sent 29 commands per second on both paths, and the uplink stalled for 3.8 s.

**Cause.** After 2 s the client only reported the path. The epoch continued on the other one, or on the same one while
the view was not live, so over 90 commands arrived together.

**Fix.** A command that has waited for 2 s always ends the epoch. Later commands wait for the next, which may use the
identity's reserve.

For clients that keep their epoch, the leader takes a steady sender's silence of over 1.5 s for a stall, and raises the burst
by what that sender can have issued meanwhile.

The commands of a client that only starts to send during a stall arrive exactly like a burst after idling, which the leader
promises to refuse beyond 90. So gateways and routers ping a session after 1 s of silence, and a silence of 2 s is a stall. A command
that follows one and exceeds the bucket ends the epoch, and the next epoch admits the rest.

**Attempts.** Raising the burst after such a stall would break the promised bucket size. A first version ended the epoch in the
gateway when the refusal came back; later commands could be saved meanwhile, ahead of the resent ones. A second one
covered only 2 s after the stall, and a review showed refusals on a link that recovered more slowly.

**Test.** `CommandSessionTest.StalledEpochTakesOnlyTheCommandsThatFitIntoABurst`,
`RateLimiter.BacklogOfAStalledSenderIsAdmittedInTheSameEpoch`, `WebSocketTest.PingsDistinguishAStalledPeerFromAnIdleOne`,
tests/regression/test_stalled_sender.py.

**Cost.** On a link whose acknowledgements take over 2 s, commands also wait for each new epoch. A steady sender
that pauses may then exceed a burst of 90, though never its mean rate. An idle session costs up to one ping and pong per second.
