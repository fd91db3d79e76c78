# The code panel

## Problem

Most students cannot install an SDK. A program in the page must be stoppable, so it runs in a worker. It may
be pasted from a classmate, so it must not obtain the token. The SDK's queries, such as `getRover()`, are
synchronous, and a worker cannot call the page synchronously.

## Options

Only the last was built; the others were rejected by reasoning.

| Option | Result |
|---|---|
| The worker joins by itself | It has the token |
| The worker runs the whole SDK, and the page inserts the token into its sockets | The page must parse the protocol and vet every URL, redirects included. Each run opens two more connections |
| Synchronous calls through `SharedArrayBuffer` | Needs cross-origin isolation and HTTPS |
| Asynchronous queries | The SDK's programs would not run unchanged |
| The page copies each tick's query results, and forwards commands | Chosen. The program drives the page's rover over the page's connection |

The cost is a second ray cast, in TypeScript. A test compares it with the SDK's on 60 rays.

## Isolation

Tokens are in `localStorage`, `sessionStorage` and the page's address. Workers have none of these, and the
app stores nothing in IndexedDB or caches. A worker that is loaded from a URL gets the content security
policy of its own response, while a blob worker inherits the page's. So the gateway serves this one file with
`default-src 'none'; script-src 'unsafe-eval'`, and the page still forbids `eval`.

## Keeping Stop usable

`terminate()` ends any loop, but only if the page gets to handle the click. So the worker sends at most 500
lines per second and 256 unresolved commands, and the page keeps one view in transit.

## Line numbers

Acorn parses the program first, which gives syntax errors a line in every browser and finds the imports to
drop. Other errors get theirs from the stack, through `sourceURL`. The editor is 520 kB and the worker 126 kB,
against 404 kB for the page's main script, so both load on demand.
