# Two builds of 0.3.0 applied an entry differently

- **Found by** an independent review of the fix for the order of commands that target the next tick.
- **Symptom.** With one sequencer of the build before that fix, acknowledged indexes differed from the log in 6 of 6 runs with
  faults. Neither build was released, and both releases are refused.
- **Cause.** The earlier build ignores `targets_closing_tick`, but both had wire version 3.
- **Fix.** The wire version is 4, so the builds refuse each other's links.
- **Test.** None is new: `PeerNetworkTest` covers the refusal of another version.
- **Cost:** none for a release; the upgrade already stops all nodes.
