# A saved command had no outcome while its link was full

**Found by.** An independent test of the clients.

**How it showed.** A student lost the connection after a command was saved, and another student filled the link
meanwhile. The promise never resolved.

**Cause.** The leader checked the link's limit before it reported the outcomes, and only an opened epoch reports them.

**Fix.** A returning session with unresolved commands is opened, gets its outcomes, and is closed with `overloaded` in
the same batch. It never counts as connected and cannot send. Released clients gain too.

**Test.** `FullLink.ReturningSessionGetsItsOutcomesButCannotSend`.

**Cost.** None.
