# Bugs: access

Tokens, keys, links, revocations and quotas.

- [A deposed leader took revocations back](bug-2.1-revocation-rollback.md)
- [A comment in the token key file was a signing key](bug-2.11-token-key-comments.md)
- [A revoked subject was accepted after the answer](bug-2.12-revocation-delay.md)
- [Arena ids repeated after a restore or a forced recovery](bug-2.2-arena-ids-repeat.md)
- [A new link revived a lost one](bug-2.3-link-id-reuse.md)
- [Revocations missed descendants](bug-2.4-revocation-descendants.md)
- [An added node accepted a deleted token key](bug-2.5-added-node-has-deleted-key.md)
- [Damage to a backup's revocations went unnoticed](bug-2.7-damaged-revocations.md)
- [A token signed right after a revocation was revoked](bug-3.24-token-after-revocation.md)
- [The arena quota refused below its limit](bug-5.19-arena-quota.md)
- [An admin's link needed the controller](bug-admin-link-needs-controller.md)
- [A revoked viewer got the frames of a router's outage](bug-backlog-reaches-revoked-viewer.md)
- [A corrected sign-in key stayed refused while a gateway was down](bug-corrected-sign-in-key-stays-refused.md)
- [A router that was cut off sent a revoked link frames for 3 s](bug-cut-router-serves-revoked-link.md)
- [A token of a deleted key obtained a link of the new key](bug-deleted-key-obtains-new-link.md)
- [The first gateway accepted a token key that was deleted while it was down](bug-first-gateway-missed-rotation.md)
- [A flapping link to the leader froze a router's views](bug-flapping-link-holds-frames.md)
- [A router back from an outage sent a revoked subject frames](bug-frames-reach-revoked-subject.md)
- [An identity outlasted the deleted key of its link](bug-identity-outlasts-deleted-key.md)
- [A revoked account completed an import](bug-import-outlasts-revocation.md)
- [A host that missed the undo of a rotation locked the cluster out](bug-key-undo-locks-out.md)
- [A gateway's clock erased valid links](bug-link-pruning-clock.md)
- [A gateway brought a deleted sign-in key back, and an added one had none](bug-missed-sign-in-key-deletion.md)
- [A viewer of a new link was not told of a lost quorum](bug-new-link-without-leader.md)
- [A gateway or router of 0.4.0 relays a revoked subject's commands after an outage (open)](bug-old-relay-serves-revoked-subject.md)
- [One of two gateways with a wrong file ended sign-in on both](bug-one-gateway-ends-sign-in.md)
- [One gateway with a wrong key or clock closed clients for good](bug-one-gateway-rejects-token.md)
- [One router with a wrong key or clock closed clients for good](bug-one-router-rejects-token.md)
- [An outdated file on the only running gateway deleted sign-in keys](bug-outdated-file-deletes-sign-in-key.md)
- [Nodes accepted a deleted key if they were the majority, or if restarts had deleted it](bug-outdated-nodes-accept-deleted-key.md)
- [A gateway accepted tokens after a pause of over 60 s](bug-pause-not-counted-as-isolation.md)
- [A restart beyond a split undid a confirmed revocation](bug-restart-forgets-confirmed-revocation.md)
- [A forced recovery dropped the revocations beyond 4,096](bug-returned-revocations-dropped.md)
- [A revocation was confirmed while the other side of a split still served its subject](bug-revocation-confirmed-in-a-split.md)
- [Above 64 nodes, a revoked teacher deleted an arena](bug-revocation-missed-on-new-link.md)
- [A new gateway relayed a revoked subject's commands to a leader of 0.4.0](bug-revocation-missed-during-upgrade.md)
- [The confirmation of Revoke omitted the descendants of an expired link](bug-revoke-omits-expired-parent.md)
- [A host that missed a key's deletion while running accepted the key after a restart](bug-running-host-missed-key-deletion.md)
- [A key's second deletion revived a guest's link](bug-second-key-deletion-revives-link.md)
- [A pause of under 60 s restarted the isolation timeout](bug-short-pause-restarts-isolation-timeout.md)
- [Deleting a sign-in service's key ended nobody's access](bug-sign-in-key-removal.md)
- [A steady stream of revocations got 504 and blamed the disks](bug-steady-revocations-unconfirmed.md)
- [A link to a tick held a student's personal token](bug-tick-link-has-identity.md)
- [`POST /v1/tokens` returned a token that no node accepted](bug-token-issued-under-future-revocation.md)
- [A revocation was confirmed in a split after the controller's hosts had restarted](bug-unknown-members-confirm-revocation.md)
- [`init --add` copied a sign-in file that the gateway had not loaded](bug-unloaded-sign-in-file-copied.md)
- [The links of `tickarena up` were refused](bug-up-links-lack-nonce.md)
- [A working token was said to need no revocation](bug-working-token-needs-no-revocation.md)
