# A key registry in the controller

## Problem

Release 0.3.0 inferred the deletion of a token key or sign-in key from reloads and restarts. The controller stored six lists of
fingerprints for each gateway and router, and 332 lines counted their votes. Each repair in [bugs/access](bugs/access/README.md) moved
the error, because an outdated file and a deliberate deletion give the same reports. Three errors remained:

- A key that a minority deleted kept working on the other nodes.
- The only running gateway deleted a sign-in key by restarting with an old file. On 0.3.0, `OutdatedFileTest` gets 401 from the gateway with the right file.
- A deletion could be undone, so a backup could have the deletion without its undo.

## Decision

Files hold keys, and the controller holds their states, which only `tickarena key` changes. An entry has a kind, the last enabling
time, the later disabling times and a deletion time. Merging takes the maximum, the union and the minimum, so maps, backups and recovered
controllers combine in any order. The registry is one field of the map, and refers to no node.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Allow-list or deny-list | A key works only if it is loaded and enabled | A deny-list needs no first registration and keeps the old procedure, but a node with a foreign file would accept that key and issue tokens that no peer accepts |
| Sign-in public keys | They stay in files | In the registry they would rotate with one command. But an operator who removed a leaked key from the files, as 0.3.0 documented, would leave it working |
| The signing key | The first enabled line | An `activate` command: the command line signs without a cluster, so it would go on signing with the old first line |
| The first keys | Those that every reporting node has, after up to 3 s for registered nodes | A majority of registered nodes blocks an upgrade with one of two hosts down. A required command breaks every installation script |
| Deletions of 0.3.0 | They count as disablings | As deletions, one whose undo a backup had missed would destroy the cluster's current key |
| A restore | It stores a refusal only if that changes no registered key's state, and otherwise names the command | Applying it: a restore needs only an admin token, so a leaked key could delete its successor. Needing the operator's certificate for every restore would break `restore --url` after any rotation |
| A node that lacks an enabled key | `unavailable`, and unready only if a peer has the key | Always unready: removing a sign-in key from all files would take every gateway out of a load balancer |

## Wrong guesses

- One disabling time per key, merged by its maximum, repeats [the second deletion's bug](bugs/access/bug-second-key-deletion-revives-link.md). An entry keeps all that were not undone.
- At first a deletion hid the earlier disabling times. `DeletionAfterDisablingTest` showed that a guest's link, which a disabling in the backup had ended,
  worked again once the new cluster deleted the key.
- `KeyModel` (seed 4) found an `enable` that was committed, lost its answer in a failover, and was refused on repetition, because a node without the key had returned.
  Enabling an enabled key now always succeeds.

## Tokens from before 0.3.0

They name neither their creators nor their sign-in key, and [cannot be told from an owner's tokens](bugs/access/bug-sign-in-key-removal.md). Refusing them
all at the upgrade is predictable, but ends every link in clusters that never revoke anyone. So they work until a revocation exists that could have missed them.
Tokens that come from them carry `unknown_origin`, or one join would launder them.

An old link has no random nonce. An old identity equals one that an operator's program signs, and one that 0.3.0 gave an account. Gateways
now always write `issuer_key`, and only payloads in the old releases' claim order count, which spares most programs. `test_old_tokens.py` uses tokens that 0.2.0 issued; on 0.3.0 they get 200 after
each of the three revocations.

Two cases remain, since the token records nothing: a link that 0.3.0 created from an older token looks complete, and nothing stored the removal of a sign-in key before 0.3.0.

## Isolated nodes

An isolated node and a total outage look alike, so a node that refuses tokens when isolated also closes paused views in an outage. After 60 s without a responsive
sequencer it now does, with a retryable error. A lease from the controller's leader would bound more cases, but would close running classes in a controller outage.
`status` reads the last map over the operator channel. Accepting admin tokens with a recent `iat` was simpler, but a deleted key can sign those.

## Cost

A rotation needs two commands on a sequencer's host, and one change of the files instead of three. `init --add` no longer compares the nodes' files.
The tick path is unchanged. The checks of tokens were not measured.
