# Rolling upgrades

**Problem.** Links required equal versions, and a new binary wrote its formats at once. Every upgrade stopped all classes, and the only
rollback was a restore.

**One number.** Separate versions for links, entries and the engine would need a rule for each combination. A *cluster version* names all
three (`src/base/release.hpp`). A link has the highest version of both ends; the cluster's is the lowest that links may have.

**Checking is not fencing.** A node can restart with the older binary between the controller's check and its commit. So each node closes its
links of lower versions before it writes anything newer, and a member refuses an entry above its format. `tests/model/versions.pml` fails
without the closing. The file `cluster_version` only makes the refusal early and clear: a sequencer that stopped before writing it starts,
and gets no link.

**Snapshots follow the log,** not the binary or the map. Otherwise a newer follower would write a snapshot that its own rollback cannot read.
Sequencers report their version, so a forced recovery of the controller cannot lower it.

**Testing needs two releases.** A second build of the tree would double the build time. Instead the table is a parameter of the node. The older
test release runs engine 3, and the newer one adds engine 4 and higher format numbers. So the engine really changes, but no record's layout does.

**A release that adds a version** must also gate what it changes beyond entries, snapshots, new arenas and the engine of waking arenas:
imports and restores of newer data, and new messages (`PeerNetwork::get_version`).
