# `status` and `wait` gave a wrong state, and dangerous advice

**Found by.** An independent fault test, and an independent test of the installation.

**How it showed.** A gateway that reached no sequencer, as when it was refused for its release, advised a forced recovery while all of them ran. `status` said
"not ready" during a leader transfer of 0.2 s. With `init --domain` and a certificate for `*.DOMAIN` alone, every check succeeded and every link failed.

**Cause.** The advice took unreachable for dead. `status` asked `/readyz` once. The command line connects under the node's own name, and nothing compared the
certificate with the name of the links.

**Fix.** A node that misses most of the controller's hosts names no forced recovery, and gives the reason if it has refused a host's hello. `status` repeats
`/readyz` for 1.5 s while a partition has no leader. A node on a shared port loads a certificate only if it is valid for all its names, so `--check`, `reload`
and the start fail.

**Cost.** `status` takes 1.5 s longer during a real outage.

**Later.** [A certificate without its intermediate](bug-certificate-without-intermediate.md) is reported too.

**Test.** `Isolation.GatewayThatIsCutFromRunningSequencersAdvisesNoForcedRecovery`, `RollingUpgrade.NodesThatRollBackDuringTheFinalizationAreRefused`,
`test_status_during_election.py` and `test_certificate_without_the_name_of_the_links_is_refused`.
