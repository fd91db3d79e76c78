# Open clients hung after a return from a restored cluster to its earlier disks

**Found by.** An independent test of the clients.

**How it showed.** A client stayed `connecting`, while its commands were saved and reported as `unresolved`.

**Cause.** It held the restore's higher generation, and every router took itself for outdated.

**Fix.** Once a leader has confirmed a lower generation after the viewer's subscription, the router ends the view with
`conflict`. A page then reloads, and a program must join again. The client does not continue by itself, because its
outcomes rely on generations that only rise.

**Test.** `NewLogGeneration.RouterInAnOlderGenerationSendsItsViewerOn`, whose redirect now needs a router without a
leader.

**Second find.** An independent test of the core got `conflict` for a valid view, from a router that was cut off with an
abandoned majority. The proof now also needs the controller's leader, and no sequencer that is down and not drained.

**Cost.** After a return to earlier disks, open clients keep retrying while such a sequencer is down.
