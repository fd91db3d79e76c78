# `init --add` accepted a host with the domain's name, and the CA's replacement assumed the ids of `init`

**Found by.** An independent test of the operator's tools.

**Cause.** Only `init` checked the hosts against the domain, so `dns-records.txt` gave an added host's name every host's address. The procedure for a new CA took the node certificates of a second `init`,
which numbers the hosts by position: after a host's replacement they named other nodes.

**Fix.** `init --add` makes that check, unless the existing hosts fail it already. The procedure issues each certificate with `tickarena certificate`.

**Cost.** A cluster whose only gateway and router host has the domain's name cannot add a second such host, as an independent test noticed. That is intended: the name is also that host's peer address, and would
resolve to both hosts. `test_second_client_host_is_refused_if_the_first_has_the_name_of_the_domain` covers it.

**Tests.** `test_added_host_with_the_name_of_the_domain_is_refused`. `test_replace_the_ca_and_the_client_certificate_and_restart_each_node` follows the new steps.
