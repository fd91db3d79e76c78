// Requests whose response is lost, or that are sent twice, in both SDKs.
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import { buffer } from "node:stream/consumers";
import { after, before, test } from "node:test";
import { Api, joinArena, parseLink } from "tickarena";
import { startCluster, TIMEOUT_MS, waitUntil } from "./cluster.js";
import { installPythonSdk, runPython } from "./python.js";

const SCENE = { kind: "football", match: { countdown_s: 0.1 } };

let cluster;
before(async () => ([cluster] = await Promise.all([startCluster(), installPythonSdk()])));
after(() => cluster.stop());

/** Each gets a function that forwards the request, and the response to the client. */
const FAULTS = {
  reset: async (forward, response) => (await forward()) && response.destroy(),
  badGateway: async (forward, response) => (await forward()) && response.writeHead(502).end(),
  noServer: (_forward, response) => response.writeHead(503).end(),
  unknownResult: async (forward, response) => response.writeHead(202).end((await forward()).text),
  portal: (_forward, response) =>
    response.writeHead(200, { "Content-Type": "text/html" }).end("<p>"),
  /** As Chromium does after the reset of a reused connection. */
  resend: async (forward, response) => (await forward()) && FAULTS.none(forward, response),
  async none(forward, response) {
    const { status, text } = await forward();
    response.writeHead(status).end(text);
  },
};

/** Returns the dashboard link through a proxy that applies one of `faults` to each request. */
async function startProxy(t, faults) {
  const remainingFaults = [...faults];
  const server = createServer(async (request, response) => {
    const { method, url, headers } = request;
    const options = {
      method,
      headers: { Authorization: headers.authorization },
      body: await buffer(request),
    };
    const forward = async () => {
      const answer = await fetch(new URL(url, cluster.url), options);
      return { status: answer.status, text: await answer.text() };
    };
    await FAULTS[remainingFaults.shift()](forward, response);
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close().closeAllConnections());
  return Object.assign(new URL(cluster.links.dashboard), { port: server.address().port }).href;
}

/**
 * Makes the call `count` times, and returns the error code of each, or "ok". Each call may use
 * `key`, the idempotency key of the preceding call's error.
 */
const RUNNERS = {
  async JavaScript(link, count, call) {
    const [api, codes] = [new Api(parseLink(link)), []];
    let key;
    while (codes.length < count) {
      const outcome = await call.JavaScript(api, key).then(
        () => ({ code: "ok" }),
        (error) => error,
      );
      codes.push(outcome.code);
      key = outcome.idempotencyKey;
    }
    return codes;
  },
  async Python(link, count, call) {
    const source = `import sys, tickarena
api, key = tickarena.Api(sys.argv[1]), None
for _ in range(${count}):
    try:
        api.${call.Python}
        key = None
        print("ok")
    except tickarena.TickarenaError as error:
        key = error.idempotency_key
        print(error.code)`;
    return (await runPython(["-c", source, link])).stdout.trim().split("\n");
  },
};

for (const [language, runCalls] of Object.entries(RUNNERS)) {
  const callWithFaults = async (t, faults, call) =>
    runCalls(await startProxy(t, faults), faults.length, call);

  /** Makes the calls in a running round, and returns their codes and the score of team Red. */
  const correctScore = async (t, faults, createCall) => {
    const { id, student, teacher } = await cluster.createArena(SCENE);
    const clients = await Promise.all(
      [student, teacher].map((link) => joinArena(link, { timeoutMs: TIMEOUT_MS })),
    );
    t.after(() => clients.forEach((client) => client.close()));
    await clients[1].startRound();
    await waitUntil(() => clients[1].getScoreboard().phase === "running");
    const codes = await callWithFaults(t, faults, createCall(id));
    await clients[1].endRound();
    const { score } = clients[1].getScoreboard().teams.find(({ name }) => name === "Red");
    return { codes, score };
  };

  test(`${language}: a score correction that is repeated with its key counts once`, async (t) => {
    const faults = ["reset", "badGateway", "noServer", "unknownResult", "portal", "none", "resend"];
    const result = await correctScore(t, faults, (id) => ({
      JavaScript: (api, idempotencyKey) =>
        api.adjustScore(id, { team: "Red", amount: 1 }, { idempotencyKey }),
      Python: `adjust_score(${id}, 1, team="Red", idempotency_key=key)`,
    }));
    const codes = ["timeout", "timeout", "unavailable", "timeout", "malformed", "ok", "ok"];
    assert.deepEqual(result, { codes, score: 2 });
  });

  test(`${language}: a separate score correction counts after an equal one failed`, async (t) => {
    const result = await correctScore(t, ["reset", "none"], (id) => ({
      JavaScript: (api) => api.adjustScore(id, { team: "Red", amount: 1 }),
      Python: `adjust_score(${id}, 1, team="Red")`,
    }));
    assert.deepEqual(result, { codes: ["timeout", "ok"], score: 2 });
  });

  test(`${language}: a save of a running arena is repeated without a key`, async (t) => {
    const { id, student } = await cluster.createArena({ kind: "empty" });
    const client = await joinArena(student, { timeoutMs: TIMEOUT_MS });
    t.after(() => client.close());
    await waitUntil(async () => (await cluster.api.getArena(id)).verifiedTick > 0);
    const codes = await callWithFaults(t, ["reset", "portal", "none"], {
      JavaScript: (api) => api.saveExperiment(id, "Trial"),
      Python: `save_experiment(${id}, "Trial")`,
    });
    assert.deepEqual(codes, ["timeout", "malformed", "ok"]);
    assert.equal((await cluster.api.listExperiments(id)).length, 1);
  });

  test(`${language}: an arena, a fork and a link are created once per success`, async (t) => {
    const { id } = await cluster.createArena({ kind: "empty" });
    await cluster.runCommand("arena", "pause", `${id}`);
    const faults = ["reset", "none", "resend"];
    for (const call of [
      {
        JavaScript: (api, idempotencyKey) =>
          api.createArena(language, { kind: "empty" }, { idempotencyKey }),
        Python: `create_arena("${language}", {"kind": "empty"}, idempotency_key=key)`,
      },
      {
        JavaScript: (api, idempotencyKey) =>
          api.forkArena(id, { name: language, tick: 1, idempotencyKey }),
        Python: `fork_arena(${id}, name="${language}", tick=1, idempotency_key=key)`,
      },
    ]) {
      assert.deepEqual(await callWithFaults(t, faults, call), ["timeout", "ok", "ok"]);
    }
    const arenas = await cluster.api.listArenas();
    assert.equal(arenas.filter(({ name }) => name === language).length, 4);

    const linkCount = (await cluster.api.listLinks(id)).length;
    const codes = await callWithFaults(t, ["resend", "resend"], {
      JavaScript: (api) => api.createLink(id, "student"),
      Python: `create_link(${id}, "student")`,
    });
    assert.deepEqual(codes, ["ok", "ok"]);
    assert.equal((await cluster.api.listLinks(id)).length, linkCount + 2);
  });

  test(`${language}: a change that cannot connect is unavailable`, async () => {
    const server = createServer();
    await once(server.listen(0, "127.0.0.1"), "listening");
    const link = Object.assign(new URL(cluster.links.dashboard), { port: server.address().port });
    await once(server.close(), "close");
    const call = { JavaScript: (api) => api.deleteArena(1), Python: "delete_arena(1)" };
    assert.deepEqual(await runCalls(link.href, 1, call), ["unavailable"]);
  });
}
