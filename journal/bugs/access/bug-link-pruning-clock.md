# A gateway's clock erased valid links

**Found.** By an independent test of the clients. Creating a link through a gateway whose clock was two hours
ahead erased a valid 90-minute link for good.

**Cause.** Each creation erased the links that had expired by the creating gateway's clock.

**Fix.** Entries of version 2 erase one link, and only from a list of 1,000: a revoked one, or else the one
that expires first.

**Attempts and limits.** With 1,000 valid links and such a clock, the one that expires first is still erased
(`AccessRecordsKnownError.GatewayClockThatIsAheadErasesAValidLinkOfAFullList`).

**Test.** `AccessRecords.GatewayClockThatIsAheadErasesNoLink`.

**Cost.** An arena's record keeps up to 1,000 links, expired ones included.
