# `DELETE ?version=1` deleted all versions of a program

**Found.** By an independent fault test that followed the manual's table.

**Cause.** The table gave the parameter to both `GET` and `DELETE`, and the deletion ignored it.

**Fix.** A deletion with `version` gets 400, and the table says so.

**Test.** `ProgramRequests.DeletionOfOneVersionIsRefused`.
