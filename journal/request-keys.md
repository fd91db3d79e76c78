# Idempotency keys of actions and links

## Problem

A score correction counted twice in two ways: a caller repeated it after a lost response, or Chromium resent the POST by itself. The log already
recognized a repeated action, but by a key that the gateway chose, and only for 6 s.

## Where the key travels

| Option | Result |
|---|---|
| A field of the body, as for arenas | A gateway of 0.4.0 refuses unknown fields, so corrections would fail during a rolling upgrade |
| The header `Idempotency-Key` | The preflight of a 0.4.0 gateway does not allow it, and browsers cache that answer for 2 h |
| A query parameter | Chosen. An old gateway ignores it |

The gateway hashes the key with the caller and the body, so nobody gets another teacher's link or suppresses another action.
From cluster version 6 on, such keys have a prefix, and the arena keeps those among its newest 256 actions at any age. No stored entry has
that prefix, so old entries apply as they did.

## Who repeats a request

| Option | Result |
|---|---|
| The SDK retries within the call | Not built: against an old gateway, the retry itself would count twice |
| One key per set of arguments, as saves had | Two concurrent presses of +1 would count once |
| A call takes over the key of one failed call with the same arguments | Built, and removed: it [dropped a later correction](bugs/clients/bug-remembered-key-drops-correction.md) |
| The same, but the key expires or is bound to the round | Not built: a second +1 within that time would still be dropped |
| Each call has its own key, which its error carries and a repetition passes | Chosen for creations, forks and corrections |

Saves keep one key per set of arguments until they succeed, as in 0.4.0. Names are unique within an arena, so such a call cannot mean a second experiment.

`setTeam` and `createLink` get a new key in each call. With an old key, "team A, team B, team A" would end in team B, and a link could return after its revocation.

The other POSTs need no key: a join stores nothing, a repeated token is never delivered, and settings, names, inputs, program saves, clears and imports are idempotent.
