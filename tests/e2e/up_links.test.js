import assert from "node:assert/strict";
import { test } from "node:test";
import { joinArena } from "tickarena";
import { startCluster, TIMEOUT_MS } from "./cluster.js";

test("each link that `up` prints joins with its role", async (t) => {
  const cluster = await startCluster();
  t.after(() => cluster.stop());
  for (const role of ["teacher", "student", "spectator"]) {
    const arena = await joinArena(cluster.links[role], { timeoutMs: TIMEOUT_MS });
    arena.close();
    assert.equal(arena.role, role);
  }
});
