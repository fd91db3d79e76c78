// The program's copy of the arena, without a browser.
import assert from "node:assert/strict";
import { test } from "node:test";
import { bundleWebModules, loadBundle } from "./web_modules.js";

const { ProgramArena } = loadBundle(await bundleWebModules(["code/program_arena"]), {});

function createExpiredView(tick) {
  return { fields: { status: "live", tickInfo: { tick } }, copiedAt: 0, liveUntil: 0, queries: {} };
}

test("an expired view causes a status event only if the program has read its status", async () => {
  const arena = new ProgramArena(createExpiredView(1), assert.fail);
  const statuses = [];
  arena.on("status", (status) => statuses.push(status));
  const tickInfo = arena.waitForTick();
  arena.setView(createExpiredView(2));
  assert.deepEqual([await tickInfo, statuses], [{ tick: 2 }, []]);

  assert.equal(arena.status, "stale");
  arena.setView(createExpiredView(3));
  assert.deepEqual(statuses, ["live"]);
});
