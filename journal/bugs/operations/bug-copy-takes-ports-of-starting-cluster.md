# `up` on a copied directory takes the ports of the starting original (open)

- **Found by** a CI run on a loaded machine, in which `CopiedDirectoryTest` timed out. Under load it failed in 3 of 99 runs.
- **Symptom.** The copy's `up` exits, because a second router or gateway gets "Address already in use".
- **Cause.** `up` prefers the ports of its last run, and a reservation fails only once someone listens. `status` had already
  succeeded for the original before those nodes listened.
- **Fix.** None was attempted in the product: nothing is lost, and the error names the cause. The test now waits until every node
  of the original listens. Its assertion is unchanged.
- **Test.** None shows the race.
- **Cost:** none.
