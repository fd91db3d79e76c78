# The limit of 16 held bodies counted commands

**Found by** a review of the code.

**How it showed.** A student who drove and pushed their rover got `quota_exceeded` on the sixteenth body. The manual of 0.4.0 promised 16 bodies.

**Cause.** A drive and a force on one rover are two entries, and the limit counted entries.

**Fix.** Engine 5 counts bodies. The manual, which had been reworded to match the code, is restored.

**Cost.** Engine 5 changes. **Test.** `Rules.DriveAndForceOnOneRoverCountAsOneHeldBody`.
