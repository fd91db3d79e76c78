# Routers subscribed to each other and kept an empty arena awake

**Found by.** An independent fault test.

**How it showed.** After new arenas had moved a neighborhood and one connection was reset, an arena without clients stayed live for over 30 s in 7 of 9 runs.

**Cause.** One router selected its sources by the new order, and subscribed to routers that still subscribed to it. A subscriber keeps a feed in use, and
the bypass never began because the other two sources delivered.

**Fix.** A router without viewers of an arena takes its frames from the replicas, so every subscription between routers ends with a viewer. Selecting
anew with each map would not suffice, because routers get a map at different times.

**Cost.** A router that only relays adds a subscriber to the replicas. It is normally in the first tier anyway.

**Test.** `SecondTier.RoutersThatSubscribedToEachOtherStopAfterTheirLastViewers`.
