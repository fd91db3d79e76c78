# More than 16 connected sessions of one identity evicted each other

**Found by.** A lead of an independent test of the clients.

**How it showed.** In a unit scenario with 32 sessions, which the limit of WebSockets per identity allows, commands ended their
epoch instead of being acknowledged. Each new epoch evicts a further session.

**Cause.** A participant's table had 16 sessions, however many were connected.

**Fix.** An opening carries the number of the participant's connected sessions, and the table holds twice that, up to 256.
Stored entries lack the field and apply as they did.

**Test.** `Sessions.ConnectedSessionsOfOneIdentityDoNotEvictEachOther`. The test of an evicted session now closes the 16
sessions that evict it.

**Cost.** One added field in log entries.

## Openings in one tick

Found by reading. The number was taken before the other openings were applied, so of 32 sessions that opened together, 16 were
evicted at once. It now includes the identity's unapplied openings (`Sessions.SessionsThatOpenInOneTickDoNotEvictEachOther`).
