# Removing one student disconnected a class

**Found.** By an independent test of the clients. Removing an assistant who had also created the class's link
made routers refuse that link, which gateways still accepted.

**Cause.** Routers treated a removed student as a revoked subject, which also matches a token's grantor.

**Fix.** Routers compare removed students with the subject only, as leaders do.

**Test.** `RouterRevocations.RemovedStudentTakesNoLinkWithThem`.

**Cost.** None.
