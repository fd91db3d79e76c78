# The recorder of a release's data failed on 0.5.0

**Found by** running `scripts/record-release-data 0.5.0`.

**Cause.** Its scene `Rules` had a `team_counter` rule without teams, and gave a point to the holder of a body without a gripper. 0.5.0 [refuses both](../physics/bug-rules-that-cannot-act.md).

**Fix.** The scene has a team, which gets that point.

**Test.** None runs the recorder, which takes minutes. `Storage.DataOfEveryReleaseOpensAndReplays` reads its output.
