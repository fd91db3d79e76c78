# Limits per identity, link and teacher

## Problem

Every limit of 0.1.0 was a total per node, so one user could take all of it: 28,000 command sockets from one
student, the whole upload pool with two stalled imports, all memory with slow downloads. The tests
checked that each total was enforced. None checked that a second user still got in.

## Options

| Option | Result |
|---|---|
| A limit per IP address | A school is one address. Not built. |
| A fixed limit per identity | Not enough: whoever has a link mints identities at `/v1/join` for free. |
| A fixed fraction of the node per link | One spectator link must serve 20,000 viewers, more than one router holds. Half a router per link would double the routers of a large audience. A school whose admin creates every link is one "teacher", with the same effect. |
| Evict from the largest holder when full | Wastes nothing, but ends live views, across event loops. Not built. |
| **A dynamic threshold** | Chosen. A holder may have a multiple of what is still free, as in the shared buffers of switches. |

With the multiples 8 and 16, a link alone gets 8/9 of a node and a teacher 16/17, and the next one the same
share of the rest. The cost is that one audience fills a router to 89% instead of 95% before it is redirected.
Fixed limits apply on top where a real need is known: 32 sockets per identity (16 sessions, two connections each)
and 4,096 per student link.

One class, `UsageLimiter`, counts sockets, requests, body bytes, response bytes, replays, downloads and imports. It
returns a lease that lives in the object that holds the resource. The download bug of 0.1.0 was a counter that
was decremented when the file was built, not when it was sent; a lease inside the response cannot do that.

## Found on the way

- A socket without a token belongs to nobody, and 0.1.0 answered 503 once such sockets filled a gateway. The oldest
  one now makes room. A router gives them half of its free open files.
- Each response for a file of the web app held a copy of it, with no token needed. They are now read in 32 KiB parts.
- History pages had the same fault as downloads, through another endpoint.
- A body of up to 4 KiB counts against no pool, so joins and teacher actions never wait for uploads.

## Not covered

The limits hold per node, so a user's total grows with the number of gateways and routers. Students of a sign-in
service have no grantor: those of one arena count as one link, and each as their own teacher.
