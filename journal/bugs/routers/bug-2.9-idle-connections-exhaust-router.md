# Idle connections took all of a router's descriptors

**Found by.** An independent test of the API.

**How it showed.** 16,800 connections that sent nothing filled a router with 8 loops and 16,384 open files, and a
student had to wait for their timeout.

**Cause.** Each viewer loop had the HTTP server's default limit of 4,096 connections, whatever the open-file limit.

**Fix.** The loops share 20% of the open files, or a third of those that viewers leave if that is less, with at least 16
for each loop.

**Failed attempts and limits.** Unfinished TLS handshakes keep their own limit of 512 per loop.

**Test.** `Admission.IdleConnectionsOfAllLoopsHoldAFifthOfTheOpenFiles`.

**Cost.** None measured.
