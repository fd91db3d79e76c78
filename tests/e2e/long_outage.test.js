import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { createProfile, launchBrowser, waitForStatus } from "./browser.js";
import { isSequencer, startCluster } from "./cluster.js";
import { installPythonSdk, runPython } from "./python.js";

/** Gateways and routers accept no token after 60 s without a sequencer. */
const OUTAGE_MS = 72_000;
const PYTHON_PROGRAM = `
import sys, time
from tickarena import join_arena
with join_arena(sys.argv[1], name="Ada") as arena:
    print("joined", flush=True)
    input()
    print(arena.status != "live", arena.get_rover() is not None, flush=True)
    while arena.status not in ("live", "closed"):
        time.sleep(0.1)
    print(arena.status)
`;

test("clients keep a stale view while no node accepts their token, and then resume", async (t) => {
  await installPythonSdk();
  const [cluster, browser] = await Promise.all([startCluster(), launchBrowser()]);
  const openPage = await createProfile(t, browser, { viewport: { width: 800, height: 500 } });
  t.after(() => {
    cluster.signalNodes(isSequencer, "SIGCONT");
    return Promise.all([browser.close(), cluster.stop()]);
  });
  const { student } = await cluster.createArena({ kind: "empty" });
  const python = runPython(["-c", PYTHON_PROGRAM, student]);
  await once(python.child.stdout, "data");
  const page = await openPage(`${student}&name=Bob`);
  await waitForStatus(page, "Live");
  await page.evaluate(() => (globalThis.firstArena = arena) && undefined);

  cluster.signalNodes(isSequencer, "SIGSTOP");
  await sleep(OUTAGE_MS);
  const headers = { Authorization: `Bearer ${cluster.api.endpoint.token}` };
  assert.equal((await fetch(`${cluster.url}/v1/cluster`, { headers })).status, 503);
  assert.doesNotMatch(await page.locator("#status").innerText(), /Live/);
  assert.ok(await page.evaluate(() => Boolean(globalThis.firstArena.getRover())));
  python.child.stdin.end("\n");
  await once(python.child.stdout, "data");

  cluster.signalNodes(isSequencer, "SIGCONT");
  await waitForStatus(page, "Live");
  await page.waitForFunction(() => globalThis.firstArena.status === "live");
  assert.equal((await python).stdout, "joined\nTrue True\nlive\n");
});
