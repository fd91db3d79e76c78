# `replace-controller` succeeded for a node that never existed

**Found by.** Two independent fault tests.

**How it showed.** After any replacement, an unknown id or swapped arguments exited with 0 and changed nothing.

**Cause.** Every request whose old id was no host, and whose new id was one, counted as a repetition.

**Fix.** The list records which host each one replaced, and only that pair is a repetition.

**Test.** `ControllerReplacement.OnlyARepetitionSucceedsWithoutAChange`.
