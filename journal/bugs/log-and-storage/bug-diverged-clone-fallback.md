# A diverged clone's quarantined blob entered live storage

- **Found by** an independent review of the [repair from a lagging member's quarantine](bug-own-blobs-in-quarantine.md).
- **Symptom.** At an upgrade from 0.1.0, a lagging member supplied a blob with other content when the peers' copies were damaged.
  Shown with a rewritten file; a real clone's directory was refused earlier.
- **Cause.** A common arena counted as proof that the directory was the cluster's own. It proves only a common prefix of the logs.
- **Fix.** The repairer no longer reads these files. The marker now only permits their deletion once the member holds all blobs
  and none is lost. That also deleted the files of arenas that only a clone had, and [is undone](bug-quarantine-deletes-only-copy.md).
- **Rejected.** Verifying the bytes: the state of 0.1.0 has no digest of scenes, records or segments.
- **Tests.** `DivergedCloneTest`, `FallbackCopyTest.OutlastsAPowerLossAndIsNotServed`.
- **Cost:** a blob that is intact only in that quarantine counts as lost until the operator copies it back.
