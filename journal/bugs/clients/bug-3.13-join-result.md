# A join returned a closed client, or participant id 0

**Found by.** An independent test of the clients.

**How it showed.** Of 12 students who opened a link for 8 together, some got a closed client and no error. After a join
without a claim, `participantId` was 0, the owner of the scene's bodies.

**Cause.** The join ignored an `unresolved` or finally refused claim, and without a claim it did not wait for the
session.

**Fix.** A join waits for the first epoch of any role that sends commands, and raises the error that closed the client.
It repeats a claim whose result it did not see.

**Test.** `tests/e2e/client_lifecycle.test.js`: "a join fails if its link became full ..." and "a join without a claim
has its participant id".

**Cost.** A teacher's join takes one more commit, and waits while the arena has no quorum.
