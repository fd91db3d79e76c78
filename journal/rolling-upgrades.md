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
Nodes report their version, so a forced recovery of the controller cannot lower it.

**Testing needs two releases.** A second build of the tree would double the build time. Instead the table is a parameter of the node. The older
test release runs engine 3, and the newer one adds engine 4 and higher format numbers. So the engine really changes, but no record's layout does.

**Imports and restores** were not gated at first. Before the finalization, an experiment file, a backup's record and a match scene of the newer
engine were all accepted, and no release checked a restored record's engine at all. The leader now refuses a newer engine, and the gateway a newer
record or a scene that the cluster's engine cannot decode. Records in backups and in the object store carry the cluster's format, not the binary's;
no test shows that, because both test releases have one record layout.

**A release that adds a version** must also gate its new messages (`PeerNetwork::get_version`), commands and segment formats.

**Gaps on real processes** were once 26 to 261 ms, on a loaded machine. No cause in the product was found. Twelve rolls of 11 nodes, at a load average above 120,
had longest gaps of 25 to 74 ms. Nine ran as three clusters at once, beside a timer on each core and a loop of syncs. Each of their three gaps above 55 ms
coincided with a stall of one of those probes, and two hit different clusters in the same 2 ms.
