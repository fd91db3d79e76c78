# A sequencer that was cut from the controller's leader kept a stale map

- **Found by** reading.
- **Symptom.** It went on leading partitions, but learned of no added simulator and no changed membership.
- **Cause.** Sequencers forwarded the map only to the gateways and routers that the controller did not reach, and links between
  sequencers have no relay.
- **Fix.** They forward it to every such node.
- **Test.** `MapForwarding.SequencerThatIsCutFromTheControllersLeaderLearnsOfANewSimulator`.
- **Cost.** Each sequencer sends each map to a node that is cut off like this.
