# `init --add` refused wildcard listeners

**Found by.** An independent test of the operator's tools.

**Symptom.** After the documented edit for NAT, every addition failed with an address used twice.

**Cause.** Listeners were compared across hosts, and the copied `public_url` was erased.

**Fix.** Listeners are compared per host, and a new node with a wildcard listener gets its host's URL.

**Test.** `test_wildcard_listeners_are_copied`.

**Cost.** None.
