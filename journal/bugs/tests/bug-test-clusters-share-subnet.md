# Two test clusters could draw the same subnet

- **Found by** a CI run. The product was not affected.
- **Symptom.** The variant `power` of `tests/independent` could not bind its first address: `address already in use`.
- **Cause.** Each of the six concurrent clusters drew one of 25,600 loopback subnets, so two collided in 1 of 1,700 runs. Nothing else in
  the project uses that port. The other clusters' files were already deleted, so the collision is inferred.
- **Fix.** `reserve_subnet()` holds a listening socket in the subnet, and draws again if another cluster has it.
- **Test.** None in the suite. With the random draws replaced by equal ones, the second cluster drew again.
- **Cost:** none.
