// Joining, staying connected and closing, in programs of both SDKs.
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { readFile } from "node:fs/promises";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import { joinArena, parseLink } from "tickarena";
import { WebSocket, WebSocketServer } from "ws";
import { getRepositoryPath, startCluster, TIMEOUT_MS, waitUntil } from "./cluster.js";
import { startFaultProxy } from "./fault_proxy.js";
import { installPythonSdk, runPython } from "./python.js";

let cluster;
before(async () => ([cluster] = await Promise.all([startCluster(), installPythonSdk()])));
after(() => cluster.stop());

const JAVASCRIPT_PRELUDE = `
import { joinArena } from "tickarena";
const join = (options) => joinArena(process.argv[1], { timeoutMs: 60_000, ...options });
const print = (value) => console.log(JSON.stringify(value));
`;
const PYTHON_PRELUDE = `
import asyncio, builtins, faulthandler, functools, json, sys, threading, tickarena
from concurrent.futures import ThreadPoolExecutor
faulthandler.dump_traceback_later(${TIMEOUT_MS / 1000}, exit=True)
join = functools.partial(tickarena.join_arena, sys.argv[1], timeout_s=60)
print = lambda value: builtins.print(json.dumps(value))
`;

/** Runs `source` in a new process, and returns the value that it prints. */
async function runProgram(language, source, link) {
  const { stdout, stderr } = await (language === "Python"
    ? runPython(["-c", PYTHON_PRELUDE + source, link])
    : promisify(execFile)(
        process.execPath,
        ["--input-type=module", "-e", JAVASCRIPT_PRELUDE + source, link],
        { cwd: getRepositoryPath(""), timeout: TIMEOUT_MS },
      ));
  assert.equal(stderr, "");
  return stdout && JSON.parse(stdout);
}

async function joinForTest(t, link) {
  const arena = await joinArena(link, { timeoutMs: TIMEOUT_MS });
  t.after(() => arena.close());
  return arena;
}

/** `check` gets the test, the links of a new arena, and a function that runs the program. */
function testPrograms(name, sources, check) {
  for (const [language, source] of Object.entries(sources)) {
    test(`${language}: ${name}`, async (t) => {
      const links = await cluster.createArena({ kind: "empty" });
      await check(t, links, (link) => runProgram(language, source, link));
    });
  }
}

async function expectSpawnedBody(t, links, run) {
  const spectator = await joinForTest(t, links.spectator);
  await run(links.student);
  await waitUntil(() => spectator.getBodies().some(({ shape }) => shape === "circle"));
}

/**
 * `source` prints the Unix times at which its view was not live. That is the right status only if
 * the cluster stalled, so an idle student must have had it too, and at most 1.5 s are excused in all.
 */
async function expectLiveView(t, source) {
  const { student } = await cluster.createArena({ kind: "empty" });
  const observer = await joinForTest(t, student);
  await waitUntil(() => observer.status === "live");
  const stalls = [];
  observer.on("status", () => {
    const time = Date.now() / 1000;
    if (stalls.at(-1)?.endTime === Infinity) {
      stalls.at(-1).endTime = time;
    }
    if (observer.status !== "live") {
      stalls.push({ startTime: time, endTime: Infinity });
    }
  });
  const MARGIN_S = 0.25;
  const isNearStall = (time) =>
    stalls.some(
      ({ startTime, endTime }) => time > startTime - MARGIN_S && time < endTime + MARGIN_S,
    );
  const staleTimes = await runProgram("Python", source, student);
  const excusedDuration = stalls.reduce(
    (sum, stall) => sum + stall.endTime - stall.startTime + 2 * MARGIN_S,
    0,
  );
  assert.deepEqual(
    staleTimes.filter((time) => excusedDuration > 1.5 || !isNearStall(time)),
    [],
  );
}

test("Python: the view stays live while an asyncio task computes between sleeps of 0 s", (t) =>
  expectLiveView(
    t,
    `
import time
async def main():
    async with await tickarena.join_arena_async(sys.argv[1], timeout_s=60) as arena:
        await arena.wait_for_tick(30)
        stale_times, deadline = [], time.monotonic() + 6
        while time.monotonic() < deadline:
            for _ in range(20):
                sum(range(100_000))
                await asyncio.sleep(0)
            if arena.status != "live":
                stale_times.append(time.time())
        print(stale_times)
asyncio.run(main())`,
  ));

test("Python: the view stays live while five threads compute", (t) =>
  expectLiveView(
    t,
    `
import time
def compute_until(deadline):
    stale_times = []
    while time.monotonic() < deadline:
        sum(index * index for index in range(500_000))
        arena.drive(1, -1)
        if arena.status != "live":
            stale_times.append(time.time())
    return stale_times
with join() as arena, ThreadPoolExecutor(5) as pool:
    arena.enable_sensors([0])
    arena.wait_for_tick(30)
    print(sum(pool.map(compute_until, [time.monotonic() + 6] * 5), []))`,
  ));

testPrograms(
  "close() delivers an earlier command",
  {
    TypeScript: `const arena = await join();
      arena.spawnBody({ shape: "circle", radius: 0.2, x: 1, y: 2 });
      arena.close();`,
    Python: `with join() as arena: arena.spawn_body("circle", 1, 2, radius=0.2)`,
  },
  expectSpawnedBody,
);

testPrograms(
  "the end of a program delivers its last command",
  { Python: `join().spawn_body("circle", 1, 2, radius=0.2)` },
  expectSpawnedBody,
);

testPrograms(
  "the end of a forked process delivers the last command of its last thread",
  {
    Python: `import multiprocessing
def spawn_after_main_thread(arena):
    threading.main_thread().join()
    arena.wait_for_tick(10)
    arena.spawn_body("circle", 1, 2, radius=0.2)
def run_controller():
    threading.Thread(target=spawn_after_main_thread, args=[join()]).start()
inherited_arena = join()
multiprocessing.get_context("fork").Process(target=run_controller).start()`,
  },
  expectSpawnedBody,
);

for (const expression of ["arena.get_bodies()[0].id", "arena.drive(0, 0).result().status"]) {
  testPrograms(
    `close() delivers a command from a signal handler that interrupts ${expression}`,
    {
      Python: `import signal
from tickarena._core import _FUNCTIONS
arena = join()
def handle_signal(*_):
    future = arena.spawn_body("circle", 1, 2, radius=0.2)
    arena.close()
    assert future.result(0).status in ("saved", "applied")
def call_and_interrupt(function, *values):
    result = function(*values)
    _FUNCTIONS.update(original_functions)
    signal.raise_signal(signal.SIGINT)
    return result
signal.signal(signal.SIGINT, handle_signal)
expected_values = [arena.get_bodies()[0].id, "saved", "unresolved"]
original_functions = dict(_FUNCTIONS)
for name in "get_bodies", "submit_command":
    _FUNCTIONS[name] = functools.partial(call_and_interrupt, _FUNCTIONS[name])
assert ${expression} in expected_values
assert arena.status == "closed"`,
    },
    expectSpawnedBody,
  );
}

testPrograms(
  "a command may outlive its asyncio event loop",
  {
    Python: `
async def main():
    arena = await tickarena.join_arena_async(sys.argv[1], timeout_s=60)
    arena.spawn_body("circle", 1, 2, radius=0.2)
asyncio.run(main())`,
  },
  expectSpawnedBody,
);

test("close() delivers a command that waits for a new connection", async (t) => {
  const arena = await joinForTest(t, (await cluster.createArena({ kind: "empty" })).student);
  arena.resync();
  const outcome = arena.drive({ left: 0, right: 0 });
  arena.close();
  assert.equal(arena.status, "closed");
  assert.match((await outcome).status, /saved|applied/);
});

testPrograms(
  "a join fails if its link became full after the gateway's answer",
  {
    TypeScript: `print(await join().then(({ status }) => status, ({ code }) => code));`,
    Python: `
try: print(join().status)
except tickarena.TickarenaError as error: print(error.code)`,
  },
  async (t, { id }, run) => {
    const { url } = await cluster.api.createLink(id, "student", { participantLimit: 1 });
    const proxy = await startFaultProxy(t, url);
    const { origin, hash } = new URL(proxy.link);
    const headers = { Authorization: `Bearer ${hash.replace("#token=", "")}` };
    await fetch(`${origin}/v1/join`, { method: "POST", headers });
    proxy.handleRequest = (response) => response.end(proxy.lastJoin);
    await joinForTest(t, url);
    for (let attempt = 0; attempt < 3; ++attempt) {
      assert.equal(await run(proxy.link), "limit_exceeded");
    }
  },
);

testPrograms(
  "a join without a claim has its participant id",
  {
    TypeScript: `const ids = [];
      while (ids.length < 5) {
        const arena = await join({ claimsRover: false });
        ids.push(arena.participantId);
        arena.close();
      }
      print(ids);`,
    Python: `print([join(claims_rover=False).participant_id for _ in range(5)])`,
  },
  async (_t, links, run) => assert.deepEqual(await run(links.student), [1, 2, 3, 4, 5]),
);

testPrograms(
  "concurrent joins and the cases of a name share one participant",
  {
    TypeScript: `const getId = async (name) => (await join({ name })).participantId;
      const ids = await Promise.all(["Ada", "Ada", "Ada"].map(getId));
      for (const name of ["Weiß", "WEISS", "Yıldız", "YILDIZ"]) {
        ids.push(await getId(name));
      }
      print(ids);
      process.exit();`,
    Python: `get_id = lambda name: join(name=name).participant_id
ids = list(ThreadPoolExecutor(3).map(get_id, ["Ada"] * 3))
print(ids + [get_id(name) for name in ("Weiß", "WEISS", "Yıldız", "YILDIZ")])`,
  },
  async (_t, links, run) => {
    assert.deepEqual(await run(links.student), [1, 1, 1, 2, 2, 3, 3]);
    await cluster.api.removeStudent(links.id, 1);
    assert.deepEqual(await run(links.student), [4, 4, 4, 2, 2, 3, 3]);
  },
);

testPrograms(
  "a join's timeout ends a response that never completes",
  {
    TypeScript: `print(await join({ timeoutMs: 1000 }).catch(({ code }) => code)); process.exit();`,
    Python: `
try: join(timeout_s=1)
except tickarena.TickarenaError as error: print(error.code)`,
  },
  async (t, links, run) => {
    const proxy = await startFaultProxy(t, links.student);
    proxy.handleRequest = (response) => {
      const timer = setInterval(() => response.write(" "), 100);
      response.on("close", () => clearInterval(timer));
    };
    assert.equal(await run(proxy.link), "timeout");
  },
);

testPrograms(
  "a client outlasts the responses of a captive portal",
  {
    TypeScript: `const arena = await join();
      while (!arena.getProperties().isPaused) {
        await arena.waitForTick();
      }
      arena.close();`,
    Python: `arena = join()
while not arena.get_properties().is_paused: arena.wait_for_tick()`,
  },
  async (t, links, run) => {
    const teacher = await joinForTest(t, links.teacher);
    const proxy = await startFaultProxy(t, links.student);
    const program = run(proxy.link);
    await waitUntil(() => teacher.getBodies().some(({ kind }) => kind === "rover"));
    // The last response names no working router, so only a further join ends the outage.
    const outdatedJoin = proxy.lastJoin.replace(/(localhost:\d+)\/\d+/g, "$1/");
    const responses = [
      [200, "<html>Sign in</html>"],
      [403, '{"error": "blocked"}'],
      [200, "{}"],
      [200, outdatedJoin],
    ];
    proxy.handleRequest = (response) => {
      const [status, body] = responses.shift() ?? [503, ""];
      response.writeHead(status).end(body);
    };
    proxy.isRefusing = true;
    proxy.resetConnections();
    await Promise.race([program, waitUntil(() => responses.length === 0)]);
    proxy.isRefusing = false;
    proxy.handleRequest = undefined;
    await teacher.setPaused(true);
    await program;
  },
);

testPrograms(
  "a callback can wait for another command",
  {
    Python: `arena, outcomes = join(), []
future = arena.drive(1, 1, tick=arena.tick_info.tick + 60)
future.add_done_callback(lambda _: outcomes.append(arena.drive(0, 0).result()))
while not outcomes: arena.wait_for_tick()
print(outcomes[0].status)`,
  },
  async (_t, links, run) => assert.match(await run(links.student), /applied|saved/),
);

testPrograms(
  "a thread can connect by name after the main thread has returned",
  {
    Python: `
def run_controller():
    threading.main_thread().join()
    print(join(timeout_s=30).participant_id)
threading.Thread(target=run_controller).start()`,
  },
  async (t, links, run) => {
    assert.equal(await run((await startFaultProxy(t, links.student)).link), 1);
  },
);

testPrograms(
  "a router's second address is tried while the first is silent",
  {
    Python: `import socket
# A listener with a full backlog drops further connection attempts.
listener = socket.create_server(("127.0.0.1", 0), backlog=0)
queued_connection = socket.create_connection(listener.getsockname())
resolve_name = socket.getaddrinfo
def add_silent_address(host, *arguments, **keywords):
    silent = resolve_name(*listener.getsockname(), type=socket.SOCK_STREAM)
    return (silent if host == "localhost" else []) + resolve_name(host, *arguments, **keywords)
socket.getaddrinfo = add_silent_address
print(join(timeout_s=30).participant_id)`,
  },
  async (t, links, run) => {
    assert.equal(await run((await startFaultProxy(t, links.student)).link), 1);
  },
);

test("the status event returns to live although a listener outlasts the first live tick", async (t) => {
  const arena = await joinForTest(t, (await cluster.createArena({ kind: "empty" })).spectator);
  await waitUntil(() => arena.status === "live");
  let lastEvent = "live";
  let isListenerSlow = false;
  arena.on("status", (status) => (lastEvent = status));
  arena.on("tick", () => {
    if (isListenerSlow && lastEvent === "stale" && arena.status === "live") {
      isListenerSlow = false;
      while (arena.status === "live");
    }
  });
  for (let round = 0; round < 5; ++round) {
    isListenerSlow = true;
    for (const endTime = performance.now() + 300; performance.now() < endTime;);
    await arena.waitForTick(30);
    await waitUntil(() => lastEvent === "live");
  }
});

/** Returns the messages of a snapshot and of the following frames. */
async function recordUpdates(link, count) {
  const headers = { Authorization: `Bearer ${parseLink(link).token}` };
  const join = await (await fetch(`${cluster.url}/v1/join`, { method: "POST", headers })).json();
  const [subscribePrefix, snapshotType, frameType] = ["\x20\x02\x00", 0x21, 0x22];
  const updates = [];
  const socket = new WebSocket(join.router_urls[0])
    .on("open", () => socket.send(Buffer.from(subscribePrefix + join.token)))
    .on("message", (data) => [snapshotType, frameType].includes(data[0]) && updates.push(data));
  await waitUntil(() => updates.length >= count);
  socket.terminate();
  return updates.slice(0, count);
}

/** Returns a link whose router sends the first update, and the others after a GET request. */
async function serveUpdates(
  t,
  link,
  [firstUpdate, ...laterUpdates],
  { forcesRejoin = false } = {},
) {
  const proxy = await startFaultProxy(t, link);
  const server = new WebSocketServer({ noServer: true });
  let reportWaiting;
  const waiting = new Promise((resolve) => (reportWaiting = resolve));
  let hasRejoined = false;
  const handleRequest = (response) => {
    // A client whose WebSocket fails or stalls joins again, possibly before its program waits.
    if (response.req.method === "POST") {
      hasRejoined = true;
    } else {
      reportWaiting();
    }
    response.end();
  };
  proxy.handleUpgrade = (request, socket) => {
    proxy.handleRequest = handleRequest;
    if (forcesRejoin && !hasRejoined) {
      return socket.destroy();
    }
    server.handleUpgrade(request, socket, Buffer.of(), async (client) => {
      client.send(firstUpdate);
      await waiting;
      laterUpdates.forEach((data) => client.send(data));
    });
  };
  return proxy.link;
}

testPrograms(
  "a wait for ticks counts those after a rewind",
  {
    TypeScript: `const arena = await join();
      await Promise.all([arena.waitForTick(150), fetch(process.argv[1])]);
      process.exit();`,
    Python: `import urllib.request
async def main():
    arena = await tickarena.join_arena_async(sys.argv[1], timeout_s=60)
    request = asyncio.to_thread(urllib.request.urlopen, sys.argv[1])
    await asyncio.gather(arena.wait_for_tick(150), request)
asyncio.run(main())`,
  },
  async (t, links, run) => {
    const updates = await recordUpdates(links.spectator, 100);
    const generationNotice = Buffer.of(0x04, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x7f);
    const messages = [...updates, generationNotice, ...updates];
    for (const forcesRejoin of [false, true]) {
      const link = await serveUpdates(t, links.spectator, messages, { forcesRejoin });
      await assert.doesNotReject(run(link));
    }
  },
);

testPrograms(
  "a wait ends after the frames that were queued",
  {
    Python: `import time, urllib.request
# A loaded machine must not reach the timeout of the catch-up, which is 0.1 s.
call_later = asyncio.BaseEventLoop.call_later
asyncio.BaseEventLoop.call_later = lambda loop, delay_s, *arguments: call_later(
    loop, 5 if delay_s == 0.1 else delay_s, *arguments)
async def main():
    arena = await tickarena.join_arena_async(sys.argv[1], timeout_s=60)
    first_tick = arena.tick_info.tick
    time.sleep(0.5)
    request = asyncio.to_thread(urllib.request.urlopen, sys.argv[1])
    info, _ = await asyncio.gather(arena.wait_for_tick(), request)
    print(info.tick - first_tick)
asyncio.run(main())`,
  },
  async (t, links, run) => {
    const updates = await recordUpdates(links.spectator, 180);
    const tickCount = await run(await serveUpdates(t, links.spectator, updates));
    assert.ok(tickCount >= 29, `the wait covered ${tickCount} ticks of a backlog of 30`);
  },
);

testPrograms(
  "a wait ends although fewer ticks arrive than were due",
  {
    TypeScript: `import { setTimeout } from "node:timers/promises";
      const arena = await join();
      await setTimeout(300);
      let hasResolved = false;
      arena.waitForTick().then(() => (hasResolved = true));
      await Promise.all([new Promise((resolve) => arena.on("tick", resolve)), fetch(process.argv[1])]);
      // Timers fire in order, and the second lets the tasks of earlier ones run.
      await setTimeout(150);
      await setTimeout(10);
      print(hasResolved);
      process.exit();`,
  },
  async (t, links, run) => {
    const updates = await recordUpdates(links.spectator, 2);
    assert.equal(await run(await serveUpdates(t, links.spectator, updates)), true);
  },
);

testPrograms(
  "a join is repeated after io_error",
  {
    TypeScript: `print((await join()).participantId); process.exit();`,
    Python: `print(join().participant_id)`,
  },
  async (t, links, run) => {
    const proxy = await startFaultProxy(t, links.student);
    proxy.handleRequest = (response) => {
      proxy.handleRequest = undefined;
      response.writeHead(500).end(JSON.stringify({ error: { code: "io_error", message: "" } }));
    };
    assert.equal(await run(proxy.link), 1);
  },
);

testPrograms(
  "a join of an imported arena fails with the cause",
  {
    TypeScript: `print(await join().catch(({ code, message }) => [code, message]));`,
    Python: `try:
    join()
except tickarena.TickarenaError as error:
    print([error.code, error.message])`,
  },
  async (_t, _links, run) => {
    const file = await readFile(getRepositoryPath("tests/releases/0.1.0/lesson.experiment"));
    const { arenaId } = await cluster.api.importExperiment(file);
    const [code, message] = await run((await cluster.api.createLink(arenaId, "student")).url);
    assert.equal(code, "conflict");
    assert.match(message, /is an imported experiment/);
  },
);

testPrograms(
  "the retry timeout of an import or export starts at its first error",
  {
    // Each attempt advances the clock by at least a minute.
    TypeScript: `import { Api, parseLink } from "tickarena";
      const api = new Api(parseLink(process.argv[1]));
      let timeMs = 0;
      performance.now = () => timeMs;
      const { fetch } = globalThis;
      globalThis.fetch = (...values) => fetch(...values).finally(() => (timeMs += 60_000));
      const getCode = ({ code }) => code;
      print([
        await api.exportExperiment(1).catch(getCode),
        await api.importExperiment(new Uint8Array(1)).catch(getCode),
      ]);`,
    Python: `import time
api, reports, codes = tickarena.Api(sys.argv[1]), [], []
time.monotonic = lambda: 60 * len(reports)
for transfer, source in (api.export_experiment, 1), (api.import_experiment, b"0"):
    try:
        transfer(source, on_progress=lambda *values: reports.append(values))
    except tickarena.TickarenaError as error:
        codes.append(error.code)
print(codes)`,
  },
  async (t, links, run) => {
    const proxy = await startFaultProxy(t, links.teacher);
    const methods = [];
    proxy.handleRequest = (response) => {
      methods.push(response.req.method);
      const interruptResponse = () =>
        response.write('{"progress": 0.5}\n', () => response.socket.end());
      response.req.resume().on("end", interruptResponse);
    };
    assert.deepEqual(await run(proxy.link), ["unavailable", "unavailable"]);
    assert.deepEqual(methods, ["GET", "GET", "POST", "POST"]);
  },
);

const TOKEN_REJECTION = JSON.stringify({ error: { code: "unauthenticated", message: "" } });
const PRINT_CLOSURE_OR_PAUSE = {
  TypeScript: `const arena = await join();
    try {
      while (!arena.getProperties().isPaused) await arena.waitForTick();
      print("paused");
    } catch ({ code }) {
      print(code);
    }
    arena.close();`,
  Python: `arena = join()
try:
    while not arena.get_properties().is_paused: arena.wait_for_tick()
    print("paused")
except tickarena.TickarenaError as error: print(error.code)`,
};

/** Starts a program as a spectator, and cuts it off from the routers once it has joined. */
async function interruptProgram(t, links, run, gatewayCount) {
  const proxy = await startFaultProxy(t, links.spectator);
  const { origin, host } = new URL(proxy.link);
  const headers = { Authorization: `Bearer ${parseLink(proxy.link).token}` };
  const join = await (await fetch(`${origin}/v1/join`, { method: "POST", headers })).json();
  join.gateway_urls = Array.from(
    { length: gatewayCount },
    (_, index) => `ws://${host}/${index}/v1/commands`,
  );
  const [snapshot] = await recordUpdates(links.spectator, 1);
  proxy.rejectionCount = 0;
  proxy.handleRequest = (response) => response.end(JSON.stringify(join));
  proxy.handleUpgrade = (request, socket) =>
    new WebSocketServer({ noServer: true }).handleUpgrade(
      request,
      socket,
      Buffer.of(),
      (client) => {
        proxy.handleRequest = (response) => {
          ++proxy.rejectionCount;
          response.writeHead(401).end(TOKEN_REJECTION);
        };
        Object.assign(proxy, { handleUpgrade: undefined, isRefusing: true });
        client.once("message", () => (client.send(snapshot), client.close()));
      },
    );
  return { proxy, program: run(proxy.link) };
}

testPrograms(
  "a client outlasts one gateway's rejection of its token",
  PRINT_CLOSURE_OR_PAUSE,
  async (t, links, run) => {
    const { proxy, program } = await interruptProgram(t, links, run, 0);
    await Promise.race([program, waitUntil(() => proxy.rejectionCount >= 2)]);
    proxy.isRefusing = false;
    await cluster.runCommand("arena", "pause", `${links.id}`);
    assert.equal(await program, "paused");
  },
);

testPrograms(
  "a client without a router closes once every join rejects its token",
  PRINT_CLOSURE_OR_PAUSE,
  async (t, links, run) => {
    assert.equal(await (await interruptProgram(t, links, run, 8)).program, "unauthenticated");
  },
);

/** Forwards to the routers only those messages of a client for which `isForwarded` is true. */
function filterClientMessages(proxy, isForwarded) {
  const server = new WebSocketServer({ noServer: true });
  proxy.handleUpgrade = (request, socket) => {
    const router = new WebSocket(`ws://127.0.0.1:${request.url.slice(1)}/v1/view`);
    socket.on("close", () => router.terminate());
    router.on("error", () => socket.destroy());
    router.on("open", () =>
      server.handleUpgrade(request, socket, Buffer.of(), (client) => {
        client.on("message", (data) => isForwarded(data, client) && router.send(data));
        router.on("message", (data) => client.send(data));
      }),
    );
  };
}

const [EXPIRING_COMMAND_TYPE, REFUSAL_TYPE, SUSPENDED_CODE] = [0x19, 0x14, 14];

testPrograms(
  "a join repeats a claim that a suspended arena refused",
  {
    TypeScript: `print(Boolean((await join()).getRover())); process.exit();`,
    Python: `print(bool(join().get_rover()))`,
  },
  async (t, links, run) => {
    const proxy = await startFaultProxy(t, links.student);
    filterClientMessages(proxy, ([type, sequence], client) => {
      const isFirstClaim = type === EXPIRING_COMMAND_TYPE && sequence === 1;
      if (isFirstClaim) {
        client.send(Buffer.of(REFUSAL_TYPE, sequence, SUSPENDED_CODE));
      }
      return !isFirstClaim;
    });
    assert.equal(await run(proxy.link), true);
  },
);

testPrograms(
  "a join fails with the code of its failed claim",
  {
    TypeScript: `print(await join({ name: "Ada" }).then(
        (arena) => (arena.close(), arena.participantId),
        (error) => error.code,
      ));`,
    Python: `
try:
    print(join(name="Ada").participant_id)
except tickarena.TickarenaError as error:
    print(error.code)`,
  },
  async (t, links, run) => {
    const participantId = await run(links.student);
    const teacher = await joinForTest(t, links.teacher);
    assert.equal((await teacher.removeParticipant(participantId)).status, "applied");
    assert.equal(await run(links.student), "participant_blocked");
  },
);

testPrograms(
  "close() of an asyncio client returns while a command is unresolved",
  {
    Python: `
async def main():
    arena = await tickarena.join_arena_async(sys.argv[1], timeout_s=60, claims_rover=False)
    outcome = arena.drive(0, 0)
    arena.close()
    done, _ = await asyncio.wait([outcome], timeout=0.2)
    print([arena.status, len(done)])
asyncio.run(main())`,
  },
  async (t, links, run) => {
    const proxy = await startFaultProxy(t, links.student);
    filterClientMessages(proxy, ([type]) => type !== EXPIRING_COMMAND_TYPE);
    assert.deepEqual(await run(proxy.link), ["closed", 0]);
  },
);

testPrograms(
  "a login page confirms no revocation and is no export",
  {
    TypeScript: `import { Api, parseLink } from "tickarena";
      const api = new Api(parseLink(process.argv[1]));
      const results = await Promise.allSettled([api.revokeLink(1, 1), api.exportExperiment(1, 1)]);
      print(results.map(({ reason }) => reason?.code));`,
    Python: `api, codes = tickarena.Api(sys.argv[1]), []
for send_request in api.revoke_link, api.export_experiment:
    try: send_request(1, 1)
    except tickarena.TickarenaError as error: codes.append(error.code)
print(codes)`,
  },
  async (t, links, run) => {
    const proxy = await startFaultProxy(t, links.teacher);
    proxy.handleRequest = (response) => {
      const headers = response.req.method === "GET" ? { "Content-Type": "text/html" } : {};
      response.writeHead(200, headers).end("Sign in");
    };
    assert.deepEqual(await run(proxy.link), ["malformed", "malformed"]);
  },
);

test("a client reconnects while its timer is overdue, as in a hidden tab", async (t) => {
  const proxy = await startFaultProxy(t, (await cluster.createArena({ kind: "empty" })).student);
  const arena = await joinForTest(t, proxy.link);
  const timers = t.mock.method(globalThis, "setTimeout", () => undefined);
  await sleep(1500);
  timers.mock.restore();
  assert.ok(timers.mock.callCount() > 0);
  proxy.isRefusing = true;
  proxy.resetConnections();
  await sleep(1000);
  let tickCount = 0;
  arena.on("tick", () => ++tickCount);
  proxy.isRefusing = false;
  await waitUntil(() => tickCount > 0);
});

testPrograms(
  "a loop on the input deadline stays within the rate limit, and ends when the client closes",
  {
    TypeScript: `const arena = await join();
      const [commands, start] = [[], performance.now()];
      while (commands.length < 120) {
        await arena.waitForInputDeadline();
        commands.push(arena.drive({ left: 1, right: 1 }));
      }
      const seconds = (performance.now() - start) / 1000;
      const tickCount = new Set((await Promise.all(commands)).map(({ tick }) => tick ?? 0)).size;
      const wait = arena.waitForInputDeadline().catch(({ code }) => code);
      arena.close();
      print({ seconds, tickCount, code: await wait });`,
    Python: `import time
arena, commands, start = join(), [], time.monotonic()
while len(commands) < 120:
    arena.wait_for_input_deadline()
    commands.append(arena.drive(1, 1))
seconds = time.monotonic() - start
ticks = {command.result().tick for command in commands}
threading.Timer(0.2, arena.close).start()
try:
    while True: arena.wait_for_input_deadline()
except tickarena.TickarenaError as error:
    print({"seconds": seconds, "tickCount": len(ticks), "code": error.code})`,
  },
  async (t, links, run) => {
    const { seconds, tickCount, code } = await run(links.student);
    assert.ok(seconds >= 3.9, `seconds=${seconds}`);
    assert.ok(tickCount > 1);
    assert.equal(code, "unavailable");
  },
);
