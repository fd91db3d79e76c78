# A resent program save got 409 although it was stored

**Found.** By an independent fault test. A gateway resent a save after a leader change, and another device had saved a further version meanwhile.

**Cause.** A repetition was recognized only by the text of the newest version.

**Fix.** It is also recognized by the version after its `base_version`, and answered with that one. So is a resent creation. Neither changes any state,
so the rule applies to all formats. If a full arena has dropped that version meanwhile, the answer is still 409.

**Test.** `ProgramRecords.ResentSaveSucceedsAfterALaterOne`.
