# One identity per link and name

## Problem

Each `join_arena(link, name=...)` made a new participant with a permanent rover, and a link admitted 100
participants ever. A class of 30 was refused on its fourth run. The tests missed it because each joined
once; one even asserted that each join is a new participant.

## Where the identity comes from

| Option | Result |
|---|---|
| The server derives the subject from link and name | Works across devices, but anyone who types "Ada" drives Ada's rover. Rejected |
| The client stores the identity token under link and name | Chosen. No server change, and the token is already a secret that only its holder has |
| The same, for joins without a name too | A program that joins in a loop to get several rovers would get one. Telling runs from concurrent joins needs file locks, which Node.js lacks. Rejected; the examples pass a name |

A stored identity that the servers refuse is replaced. Storage that cannot be read or written costs only
the identity of the next run. Two first joins at the same moment may both create one; the later is kept.

## What a link's limit counts

| Option | Result |
|---|---|
| A join on a full link evicts an offline student | Deletes work without a teacher's decision, and right after a failover everyone looks offline. Rejected |
| Count connected participants | Chosen. The leader knows them, so nothing is logged when one leaves |

The old limit was checked when an opening was applied. A log of 0.1.0 may hold refused openings, and
accepting them on replay would shift every later participant id. So new openings carry
`limits_connected_participants`, and old ones keep the old rule.

The old limit also kept one link from using all 65,536 participant ids. A limit of 4,096 uncleared
participants per link keeps that protection. A session that reconnects to a link that has filled meanwhile
gets a retryable error, because it may have unresolved commands.

Clearing takes the ids that the teacher saw in the confirmation, and the gateway intersects them with those
offline now. Without the ids, a failover between the click and the request could clear the whole class.

## A wrong guess

`https-proxy-agent` was expected to need no options. Through it, a WebSocket to an IP address never opened,
until the SDK passed its own `checkServerIdentity` for that address.
