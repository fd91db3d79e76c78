# Bugs: operations

Certificates, the proxy, alerts, drains and the command line.

- [Fences and `status` gave wrong details](bug-3.23-wrong-status-details.md)
- [The command line succeeded without writing its output](bug-3.24-unwritable-output.md)
- [`wait` and the redundancy report succeeded without redundancy](bug-3.8-redundancy-report.md)
- [An election failed a drain request](bug-5.16-drain-during-election.md)
- [Endless handovers, and a drain that never ended](bug-5.16-handover-loop-and-last-controller.md)
- [Log lines went into the restart marker](bug-5.19-closed-standard-streams.md)
- [A full router did not name a drained router that had room](bug-5.7-full-router-omits-drained-router.md)
- [`init --add` accepted a host with the domain's name, and the CA's replacement assumed the ids of `init`](bug-added-host-named-like-domain.md)
- [Adding a node removed a renewed certificate from the proxy](bug-added-node-drops-renewed-certificate.md)
- [Messages and entries were added without a cluster version](bug-additions-without-cluster-version.md)
- [Every check accepted a certificate without its intermediate](bug-certificate-without-intermediate.md)
- [After a replacement, nodes dialed the controller's hosts at outdated addresses](bug-controller-host-dialed-at-old-address.md)
- [A copy of an `up` directory linked to its original](bug-copied-up-directory.md)
- [Commands and students of a copied directory reached its original](bug-copy-reaches-original.md)
- [`up` on a copied directory takes the ports of the starting original (open)](bug-copy-takes-ports-of-starting-cluster.md)
- [Damage found at a start fired no alert](bug-damage-at-start-without-alert.md)
- [A dead host could not be replaced while another change was pending](bug-dead-controller-host-not-replaceable.md)
- [Replacing one node of 65 stopped every arena for good](bug-dialers-lost-at-64-nodes.md)
- [A drain counted an unready router as in service](bug-drain-counts-unready-router.md)
- [A gateway with an outdated map reported a drain as cancelled](bug-drain-state-from-outdated-map.md)
- [A drained router kept replicas on simulators that no serving router reached](bug-drained-router-hid-unreachable-simulators.md)
- [`TICKARENA_URL` overrode an explicit cluster](bug-environment-overrides-option.md)
- [`wait` misses an expired CA beside a valid one](bug-expired-ca-beside-successor.md)
- [`wait` succeeded with expired node certificates](bug-expired-certificate-not-reported.md)
- [`wait` missed an expired intermediate CA](bug-expired-intermediate-not-reported.md)
- [An expiry after a CA's gap named the wrong file](bug-expiry-after-gap-names-ca.md)
- [After a forced recovery that lost the finalization, no arena could be created](bug-forced-recovery-undoes-finalization.md)
- [HAProxy held each attempt at a dead router for 3 s](bug-haproxy-retries-dead-router.md)
- [Above 64 nodes, the controller's outage isolated idle nodes](bug-idle-nodes-isolated-without-controller.md)
- [`init --add` refused wildcard listeners](bug-init-add-wildcard-listener.md)
- [`init --add` assigned the id of a running node](bug-init-assigns-running-id.md)
- [`init --add` listed removed hosts](bug-init-lists-removed-host.md)
- [Restarting cut-off gateways and routers resolved all critical alerts](bug-no-alert-for-isolated-restart.md)
- [A router hands no viewers to a peer with an expired certificate](bug-no-handover-to-expired-peer.md)
- [The command line misread empty and zero-padded numbers](bug-numeric-arguments.md)
- [A leader of 0.4.0 accepted a restore of engine 5, and the arena was suspended for good](bug-old-leader-accepts-newer-engine.md)
- [Reinstalling a host after a change of the CA broke its nodes](bug-outdated-node-certificates.md)
- [Two local clusters can reserve one port](bug-port-reservation-not-exclusive.md)
- [One gateway without a map made commands fail behind HAProxy](bug-proxy-keeps-gateway-without-map.md)
- [HAProxy sent every new connection to a drained gateway](bug-proxy-prefers-drained-gateway.md)
- [HAProxy refused the nodes that were added to a cluster from 0.1.0](bug-proxy-refuses-added-certificate.md)
- [A surge behind HAProxy leaves long gaps on saturated cores (open)](bug-proxy-surge-on-saturated-cores.md)
- [Removing one student disconnected a class](bug-removal-closes-class.md)
- [`remove` accepted a running sequencer that was cut from the controller's leader](bug-removal-of-cut-sequencer.md)
- [A CA's late renewal is reported as expired](bug-renewal-after-gap-reported-expired.md)
- [`replace-controller` succeeded for a node that never existed](bug-replacement-of-unknown-node-succeeds.md)
- [Up to 64 nodes, a restarted node could not rejoin without the controller's hosts](bug-restarted-node-waits-for-controller.md)
- [Two routers shared a port, and a failed reload succeeded](bug-shared-port-and-silent-reload.md)
- [A slow import of over 8 MiB timed out behind the proxy](bug-slow-import-behind-proxy.md)
- [Small faults of a first week](bug-small-faults-of-a-first-week.md)
- [`status` advised a `declare-lost` that is refused](bug-status-advises-refused-declaration.md)
- [`status` and `wait` gave a wrong state, and dangerous advice](bug-status-gives-wrong-state-and-advice.md)
- [Lost data and exhausted descriptors fired no alert](bug-storage-alerts.md)
- [`ArenaSuspended` resolved while the arena was still suspended](bug-suspension-alert-resolves.md)
- [One viewer fired `ArenasPaused` on a healthy cluster](bug-unknown-partition-fires-alert.md)
- [Links on demand filled the logs of a large cluster](bug-unused-links-fill-the-log.md)
- [An added node could not roll back, and three commands named each other as the remedy](bug-upgrade-dead-ends.md)
- [A valid node certificate was reported as expired](bug-valid-certificate-reported-as-expired.md)
- [`wait` blocked midway through a rolling change to five controllers](bug-wait-between-added-controllers.md)
- [`wait` succeeded on a cluster without simulators or routers](bug-wait-without-simulators.md)
