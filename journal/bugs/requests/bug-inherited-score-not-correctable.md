# A score that a fork had inherited could not be corrected

**Found by** an independent test of the world: the results list the player, and `adjust_score` with that id gets 409.

**Cause.** A fork adds 2^20 to its source's participant ids. The results print them modulo 2^20, and the action accepted only ids below that.

**Fix.** The results give such a player's whole id as `inherited_id`, which the action and the page's dialog use. Every engine version already accepted it.
A fallback from the printed id would correct a stranger: the fork's participant 1 is not its source's. A flag would not tell a source's player from that of the source's source.

The table of `tickarena match results` at first lacked that id, although the help of `match adjust` refers to it. It now has the column in a round with an inherited player.

**Tests.** "a score that a fork has inherited" in `world_rules.test.js` and `web_results.test.js`.
