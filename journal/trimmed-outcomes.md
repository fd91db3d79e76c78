# Outcomes in trimmed history

## Problem

The history is the record of which commands were saved. With `history_hours`, a search that ran out of history
reported "not saved", and the client resent a command that had been applied.

## Options

These were compared by argument; only the last was built.

| Option | Objection |
|---|---|
| Refuse whenever the search reaches the trimmed ticks | Hibernation discards sessions, so a leader cannot tell a new session from an old one. Each returning student whose first command met a failover would be refused |
| Treat a session that was first seen at epoch 1 as new | A delayed open of epoch 1 can arrive after the session was discarded |
| Keep the ids of discarded sessions | Unbounded, and the same false refusals after any bound |
| The client sends the tick of the epoch in which it sent the commands | One more field in `OpenEpoch` |

All unresolved commands belong to the last epoch that opened, because an open resolves the earlier ones. So that
epoch's tick is an exact lower bound, and a client that lies about it harms only itself. It also ends the search
early: before, a returning student's first unresolved command caused a read of the history back to their first tick.
