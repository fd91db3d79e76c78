import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { after, before, test } from "node:test";
import { joinArena } from "tickarena";
import { startCluster, TIMEOUT_MS } from "./cluster.js";
import { installPythonSdk, runPython } from "./python.js";

let cluster;
before(async () => (cluster = await startCluster()));
after(() => cluster.stop());

/**
 * Returns a student link to a gateway that answers one join and then stops. The only router in
 * its response is at the gateway's own address, so it is unreachable too.
 */
async function createOutdatedLink() {
  const link = new URL((await cluster.createArena({ kind: "empty" })).student);
  const server = createServer(async (request, response) => {
    const headers = { Authorization: request.headers.authorization };
    const join = await (await fetch(cluster.url + request.url, { method: "POST", headers })).json();
    server.close();
    response.setHeader("Connection", "close");
    response.end(JSON.stringify({ ...join, router_urls: [`ws://${link.host}/v1/view`] }));
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  link.port = server.address().port;
  return link.href;
}

test("the TypeScript SDK joins again through another gateway when no router answers", async (t) => {
  const arena = await joinArena(await createOutdatedLink(), { timeoutMs: TIMEOUT_MS });
  t.after(() => arena.close());
  assert.equal(arena.getRover().ownerId, arena.participantId);
});

test("the Python SDK joins again through another gateway when no router answers", async () => {
  await installPythonSdk();
  const script = `
import sys, tickarena
with tickarena.join_arena(sys.argv[1], timeout_s=60) as arena:
    print(arena.get_rover().owner_id == arena.participant_id)`;
  const { stdout } = await runPython(["-c", script, await createOutdatedLink()]);
  assert.equal(stdout, "True\n");
});
