# One control plane at every size

**Problem.** [Large clusters](level-control-plane.md) had a second mode, with a transition between the two, and no fault test ran it on
real processes. It lost dialers, isolated idle nodes and served revoked tokens.

## Dialers

Leases are now kept at every size, and a dense map only adds a mesh. `plan_dialers()` derives the dialers from the hosts, the leases and
the mesh, and one function applies the difference. Reachability and the fallback to the map's leader ask whether a link is expected, not
which mode applies. A lease on a peer of the mesh dials nothing, so small clusters dial in the same direction as before.

The size still selects the map's encoding (whole or delta), the idle timeouts, and whether the controller's hosts get arenas.

## Revocations on a new link

The options were compared on paper, and only the last was built.

| Option | Objection |
|---|---|
| Send the whole map on each link, as small clusters do | It is what kept 200 nodes from converging |
| Defer authorization while a newer map is offered | Requests, sessions and frames each need a waiting state. A node that is cut from the controller is offered a map every second, and would stall for a round trip each time |
| The leader checks tokens | Every request, session and watch would carry a credential, and routers would still need the list for open views |
| The offer carries the revocations and key states (chosen) | Up to 4,096 subjects per new link, compressed |

Both lists merge in any order, so the receiver needs no new state. A sequencer that is offered newer ones passes them on at once, because it
may be elected before it has fetched that map.

My first guess was that only large clusters had the hole. The new test failed at every size for requests that name no arena, because they were
checked only before their wait for a leader. Its pause of a router then showed frames passing on a link whose end the router had not
noticed yet, which is why a feed watches anew after a pause.
