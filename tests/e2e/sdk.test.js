import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { after, before, test } from "node:test";
import { promisify } from "node:util";
import { joinArena, loadReplay } from "tickarena";
import {
  getRepositoryPath,
  isRouter,
  isSequencer,
  startCluster,
  TIMEOUT_MS,
  waitUntil,
} from "./cluster.js";

const BALL = { shape: "circle", radius: 0.25 };

let cluster;
before(async () => (cluster = await startCluster()));
after(() => cluster.stop());

async function join(context, link, options) {
  const arena = await joinArena(link, { timeoutMs: TIMEOUT_MS, ...options });
  context.after(() => arena.close());
  return arena;
}

function assertNear(actual, expected, tolerance = 0.005) {
  assert.ok(Math.abs(actual - expected) <= tolerance, `${actual} is not near ${expected}`);
}

function assertRefused(outcome, code, pattern = /./) {
  assert.deepEqual([outcome.status, outcome.code], ["refused", code]);
  assert.match(outcome.message, pattern);
}

test("each join of a link is a new participant, and an identity token returns to one", async (t) => {
  const { student } = await cluster.createArena({ kind: "empty" });
  const [first, second] = [await join(t, student), await join(t, student)];
  assert.notEqual(first.getRover().id, second.getRover().id);
  const again = await join(t, student, { identityToken: first.identityToken });
  assert.equal(again.getRover().id, first.getRover().id);
  assert.equal(again.getRover().ownerId, first.participantId);
});

test("a value that is no id names no object", async (t) => {
  const links = await cluster.createArena({ kind: "empty" });
  const arena = await join(t, links.student);
  const ball = await arena.spawnBody({ ...BALL, x: 0, y: -4 });
  const replay = await loadCurrentReplay(links.teacher, arena);
  assert.notDeepEqual(await replay.measure([ball.id]), []);
  for (const id of [undefined, null, NaN, true, false, "", ball.id + 0.5, ball.id + 2 ** 32]) {
    for (const command of [
      arena.removeBody(id),
      arena.removeJoint(id),
      arena.removeParticipant(id),
      arena.setMotor(id, { speed: 1 }),
      arena.createJoint({ bodyA: id, bodyB: ball.id }),
      arena.createJoint({ bodyA: ball.id, bodyB: id }),
      arena.applyForce({ bodyId: id ?? null }),
    ]) {
      assertRefused(await command, "invalid_argument", /_id|body_[ab]/);
    }
    assert.equal(arena.getBody(id), undefined);
    assert.deepEqual(await replay.measure([id]), []);
  }
});

test("a command resolves to its tick and result, in SI units", async (t) => {
  const links = await cluster.createArena({ kind: "empty" });
  const arena = await join(t, links.student, { claimsRover: false });
  const box = await arena.spawnBody({ shape: "box", width: 2, height: 1, x: 4, y: -1, angle: 0 });
  assert.equal(box.status, "applied");
  assert.ok(arena.tickInfo.tick >= box.tick);
  const body = arena.getBody(box.id);
  assert.deepEqual([body.width, body.height, body.x, body.y], [2, 1, 4, -1]);

  const vertices = [
    { x: -1, y: -1 },
    { x: 1, y: 0 },
    { x: 0, y: 1 },
  ];
  const polygon = await arena.spawnBody({ shape: "polygon", vertices, x: 0, y: 4 });
  assert.deepEqual(arena.getBodies().find(({ id }) => id === polygon.id).vertices, vertices);
  const ball = await arena.spawnBody({ ...BALL, x: 0, y: -4 });
  assert.deepEqual(arena.castRay({ x: 0, y: -1 }, 0, 5), { bodyId: box.id, distance: 3 });
  assertNear(arena.castRay({ x: 0, y: 0 }, -Math.PI / 2, 5).distance, 3.75);
  assertNear(arena.castRay({ x: 0, y: 0 }, Math.PI / 2, 5).distance, 3.5);
  assert.equal(arena.castRay({ x: 0, y: -1 }, 0, 2.9), undefined);

  const joint = await arena.createJoint({ kind: "spring", bodyA: box.id, bodyB: ball.id });
  assert.deepEqual(
    arena.getJoints().map(({ id, kind }) => [id, kind]),
    [[joint.id, "spring"]],
  );
  assert.equal((await arena.removeBody(ball.id)).status, "applied");
  assert.deepEqual([arena.getBody(ball.id), arena.getJoints()], [undefined, []]);
  assert.equal((await arena.removeBody(ball.id)).code, "body_not_found");

  const tick = arena.tickInfo.tick + 110;
  assert.deepEqual(await arena.removeBody(box.id, { tick }), { status: "applied", tick, id: 0 });
});

test("refusals are typed and name their cause", async (t) => {
  const links = await cluster.createArena({ kind: "empty" });
  const [student, spectator] = [await join(t, links.student), await join(t, links.spectator)];
  assertRefused(await student.applyForce({ x: NaN }), "invalid_argument", /x=NaN/);
  assertRefused(await student.drive({ left: 1, rigth: 1 }), "invalid_argument", /rigth/);
  assertRefused(await student.drive({ left: 99, right: 0 }), "invalid_argument", /99/);
  assertRefused(await student.spawnBody({ shape: "star" }), "invalid_argument", /shape=star/);
  assertRefused(await student.setPaused(true), "permission_denied");
  assertRefused(await student.applyForce({ x: 1, tick: 1 }), "tick_closed");
  assertRefused(await spectator.claimRover(), "permission_denied");

  const burst = await Promise.all(Array.from({ length: 400 }, () => student.applyForce({ x: 1 })));
  const kinds = new Set(burst.map(({ status, code }) => code ?? status));
  assert.deepEqual([...kinds].sort(), ["applied", "rate_limited"]);
  student.close();
  assertRefused(await student.claimRover(), "unavailable", /closed/);

  await assert.rejects(joinArena(cluster.url), { code: "invalid_argument" });
  await assert.rejects(joinArena(`${links.student}x`), { code: "unauthenticated" });
});

test("teacher commands change what students may do", async (t) => {
  const links = await cluster.createArena({ kind: "empty" });
  const [teacher, student] = [await join(t, links.teacher), await join(t, links.student)];
  assert.equal((await teacher.stepOnce()).code, "not_paused");
  await teacher.setPaused(true);
  assert.equal(teacher.getProperties().isPaused, true);
  assert.equal((await teacher.stepOnce()).status, "applied");
  await teacher.setSpawnLocked(true);
  assert.equal((await student.spawnBody({ ...BALL, x: 0, y: 0 })).code, "spawn_locked");
  await teacher.setSpawnLocked(false);
  await teacher.setPermissions({ bodyQuota: 0 });
  assert.equal((await student.spawnBody({ ...BALL, x: 0, y: 0 })).code, "quota_exceeded");

  const roverId = student.getRover().id;
  await teacher.resetWorld();
  await waitUntil(() => student.getRover().id !== roverId);
  await teacher.removeParticipant(student.participantId);
  assert.equal((await student.claimRover()).code, "participant_blocked");
  assert.equal(student.getRover(), undefined);
});

test("deleting an arena closes its clients with the reason", async (t) => {
  const links = await cluster.createArena({ kind: "empty" });
  const arena = await join(t, links.spectator);
  const closure = new Promise((resolve) => arena.on("close", resolve));
  await cluster.api.deleteArena(links.id);
  assert.equal((await closure).code, "not_found");
  assert.equal(arena.status, "closed");
  await assert.rejects(arena.waitForTick(), { code: "not_found" });
});

/** Returns a replay that reaches the present tick of `arena`. */
async function loadCurrentReplay(link, arena) {
  const { tick } = arena.tickInfo;
  return waitUntil(async () => {
    const replay = await loadReplay(link);
    return replay.lastTick >= tick && replay;
  });
}

test("a local replay reproduces the live hashes in any order, and measures exactly", async (t) => {
  const links = await cluster.createArena({ kind: "pile" });
  const arena = await join(t, links.student);
  const liveTicks = [];
  arena.on("tick", (info) => liveTicks.push(info));
  const { y: top } = arena.getProperties().boundsMax;
  const box = { shape: "box", width: 0.5, height: 0.25, density: 8, angularVelocity: 2 };
  const { id, tick } = await arena.spawnBody({ ...box, x: 0, y: top - 0.5 });
  await arena.waitForTick(130);

  const replay = await loadCurrentReplay(links.teacher, arena);
  await replay.verify();
  for (const live of [liveTicks[125], liveTicks[3], liveTicks[70]]) {
    replay.seek(live.tick);
    assert.equal(replay.stateHash, live.stateHash);
  }
  assert.equal(replay.getBody(id).width, 0.5);
  const rows = await replay.measure([id], { lastTick: tick + 10 });
  assert.deepEqual([rows[0].tick, rows.length], [tick, 11]);
  const { y, velocityY, angularVelocity, kineticEnergy, potentialEnergy } = rows[10];
  const inertia = (0.5 ** 2 + 0.25 ** 2) / 12;
  assertNear(kineticEnergy, (velocityY ** 2 + inertia * angularVelocity ** 2) / 2);
  assertNear(potentialEnergy, -replay.getProperties().gravity.y * y);
  assert.throws(() => replay.seek(-1), { code: "invalid_argument" });
  await assert.rejects(loadReplay(links.student), { code: "permission_denied" });
});

test("a replay names the first tick whose logged hash differs", async (t) => {
  const links = await cluster.createArena({ kind: "field" });
  const arena = await join(t, links.student);
  const { tick, stateHash } = await arena.waitForTick(5);
  const realFetch = fetch;
  t.mock.method(globalThis, "fetch", async (...parameters) => {
    const page = Buffer.from(await (await realFetch(...parameters)).arrayBuffer());
    page[page.indexOf(Buffer.from(stateHash, "hex").reverse())] ^= 1;
    return new Response(page);
  });
  const replay = await loadCurrentReplay(links.teacher, arena);
  const expected = { code: "corrupt_data", message: new RegExp(`at tick ${tick}$`) };
  replay.seek(tick - 1);
  assert.throws(() => replay.seek(tick), expected);
  await assert.rejects(replay.verify(), expected);
  await assert.rejects(replay.measure([1]), expected);
  assert.throws(() => replay.seek(tick), expected);
  assert.equal(replay.tick, tick - 1);
  assertNear(replay.time, replay.tick / 60);
});

test("an experiment replays from its checkpoint, exports, imports and forks", async (t) => {
  const { api } = cluster;
  const links = await cluster.createArena({ kind: "pile", bodies: 40 });
  const arena = await join(t, links.student);
  const { tick, stateHash } = await arena.waitForTick(20);
  await waitUntil(async () => (await api.getArena(links.id)).verifiedTick >= tick + 10);
  const range = { firstTick: tick - 5, lastTick: tick + 10 };
  const { id } = await api.saveExperiment(links.id, "Trial", range);
  const progress = {};
  const onProgress = (stage, value) => (progress[stage] = value);
  const file = await api.exportExperiment(links.id, id, {
    onProgress: (size) => onProgress("size", size),
  });
  const imported = await api.importExperiment(file, { onProgress });
  assert.deepEqual(progress, { size: file.length, upload: 1, verify: 1 });
  assert.deepEqual(await api.importExperiment(file), imported);

  let expectedBodies;
  for (const link of [
    `${links.spectator}&experiment=${id}`,
    `${cluster.links.dashboard}&arena=${imported.arenaId}&experiment=${imported.id}`,
  ]) {
    const replay = await loadReplay(link);
    assert.deepEqual([replay.firstTick, replay.lastTick], [tick - 6, tick + 10]);
    await replay.verify();
    replay.seek(tick);
    assert.equal(replay.stateHash, stateHash);
    expectedBodies = replay.getBodies();
  }
  const fork = await api.forkArena(links.id, { experimentId: id, tick, name: "Fork" });
  const forkReplay = await loadReplay(`${cluster.links.dashboard}&arena=${fork.id}`);
  const getPoses = (bodies) => bodies.map(({ id, x, y, angle }) => [id, x, y, angle]);
  assert.deepEqual(getPoses(forkReplay.getBodies()), getPoses(expectedBodies));
  await assert.rejects(loadReplay(links.student, { experiment: "Other" }), { code: "not_found" });
});

test("an experiment, a fork and a replay start after a stored checkpoint", async (t) => {
  const { api } = cluster;
  const links = await cluster.createArena({ kind: "field" });
  (await join(t, links.student)).close();
  // An arena stores a checkpoint when it hibernates.
  const checkpointTick = await waitUntil(async () => (await api.getArena(links.id)).checkpointTick);
  const { tick, stateHash } = await (await join(t, links.student)).waitForTick(10);
  await waitUntil(async () => (await api.getArena(links.id)).verifiedTick >= tick);
  await api.saveExperiment(links.id, "Late", { firstTick: tick - 2, lastTick: tick });
  await api.forkArena(links.id, { tick });
  for (const options of [{ experiment: "Late" }, { fromTick: tick }]) {
    const replay = await loadReplay(links.teacher, options);
    assert.ok(replay.firstTick >= checkpointTick, `firstTick=${replay.firstTick}`);
    replay.seek(tick);
    assert.equal(replay.stateHash, stateHash);
  }
});

for (const [name, kind, pattern] of [
  ["drive_to_point", "empty", /^Arrived/],
  ["avoid_walls", "maze", /^Drove/],
  ["export_csv", "empty", /^tick,time_s,body_id,x_m/],
  ["build_bridge", "pendulums", /^Built a bridge of 8 planks/],
]) {
  test(`example ${name}`, async () => {
    const links = await cluster.createArena({ kind });
    const { stdout } = await promisify(execFile)(
      process.execPath,
      [getRepositoryPath(`sdk/typescript/examples/${name}.js`), links.teacher],
      { timeout: TIMEOUT_MS },
    );
    assert.match(stdout, pattern);
  });
}

test("a frozen router makes the view stale, and it recovers", async (t) => {
  const arena = await join(t, cluster.links.spectator);
  await waitUntil(() => arena.status === "live");
  cluster.signalNodes(isRouter, "SIGSTOP");
  try {
    await waitUntil(() => arena.status !== "live");
  } finally {
    cluster.signalNodes(isRouter, "SIGCONT");
  }
  await waitUntil(() => arena.status === "live");
});

// Last, because the restarted nodes have new process ids.
test("commands apply exactly once while every server is killed", async (t) => {
  const links = await cluster.createArena({ kind: "empty" });
  const arena = await join(t, links.teacher);
  const ticks = [];
  arena.on("tick", (info) => ticks.push(info));
  const outcomes = [];
  for (let index = 0; index < 40; ++index) {
    outcomes.push(arena.spawnBody({ ...BALL, x: (index % 8) - 4, y: Math.floor(index / 8) }));
    if (index === 20) {
      cluster.signalNodes(isSequencer, "SIGKILL");
    } else if (index === 30) {
      cluster.signalNodes((node) => !isSequencer(node), "SIGKILL");
    }
    await arena.waitForTick();
  }
  const statuses = (await Promise.all(outcomes)).map(({ status }) => status);
  const savedCount = statuses.filter((status) => ["applied", "saved"].includes(status)).length;
  assert.equal(savedCount + statuses.filter((status) => status === "refused").length, 40);
  assert.ok(savedCount >= 20);
  assert.equal(arena.getBodies().filter(({ ownerId }) => ownerId !== 0).length, savedCount);
  ticks.slice(1).forEach(({ tick, isSnapshot }, index) => {
    assert.ok(isSnapshot ? tick >= ticks[index].tick : tick === ticks[index].tick + 1);
  });
});

test("a replay of an arena has the command that was just applied", async (t) => {
  const links = await cluster.createArena({ kind: "empty" });
  const teacher = await join(t, links.teacher);
  for (let index = 0; index < 15; index++) {
    const { tick } = await teacher.setSpawnLocked(false);
    const { lastTick } = await loadReplay(links.teacher);
    assert.ok(lastTick >= tick, `lastTick=${lastTick} tick=${tick}`);
  }
});

test("commands without other options can be scheduled too", async (t) => {
  const teacher = await join(t, (await cluster.createArena({ kind: "empty" })).teacher);
  await teacher.waitForTick(2);
  const options = { tick: 1 };
  const outcomes = await Promise.all([
    teacher.claimRover(options),
    teacher.stepOnce(options),
    teacher.resetWorld(options),
    teacher.setSpawnLocked(false, options),
    teacher.removeParticipant(999, false, options),
  ]);
  assert.deepEqual(
    outcomes.map(({ code }) => code),
    Array(5).fill("tick_closed"),
  );
});

test("a value in place of a command's options is refused", async (t) => {
  const teacher = await join(t, (await cluster.createArena({ kind: "empty" })).teacher);
  await teacher.claimRover();
  const outcomes = await Promise.all([
    teacher.drive(2, 2),
    teacher.applyForce(100, 0),
    teacher.returnRover(999),
    teacher.setMotor(1, 2),
    teacher.setPermissions(true),
  ]);
  assert.deepEqual(
    outcomes.map(({ code }) => code),
    Array(5).fill("invalid_argument"),
  );
  // A callback of map() also gets an index.
  const { id } = await teacher.spawnBody({ ...BALL, x: 3, y: 3 });
  assert.equal((await [id].map(teacher.removeBody, teacher)[0]).status, "applied");
});

test("a tick in place of optional options, or one that is no number, is refused", async (t) => {
  const teacher = await join(t, (await cluster.createArena({ kind: "empty" })).teacher);
  const spawnBall = async (x) => (await teacher.spawnBody({ ...BALL, x, y: 3 })).id;
  const bodyIds = [await spawnBall(1), await spawnBall(3)];
  const tick = teacher.tickInfo.tick + 90;
  const outcomes = await Promise.all([
    teacher.removeBody(bodyIds[0], tick),
    teacher.removeJoint(1, tick),
    teacher.claimRover(tick),
    teacher.setPaused(true, tick),
    teacher.stepOnce(tick),
    teacher.setSpawnLocked(true, tick),
    teacher.removeParticipant(999, false, tick),
    teacher.resetWorld(tick),
  ]);
  assert.deepEqual(
    outcomes.map(({ code }) => code),
    Array(8).fill("invalid_argument"),
  );
  for (const value of [null, String(tick), BigInt(tick)]) {
    assert.equal((await teacher.resetWorld({ tick: value })).code, "invalid_argument");
  }
  // The index from map(), and the result of `isScheduled && { tick }`, are no ticks.
  const commands = [...bodyIds.map(teacher.removeBody, teacher), teacher.setPaused(false, false)];
  assert.deepEqual(
    (await Promise.all(commands)).map(({ status }) => status),
    Array(3).fill("applied"),
  );
});

test("a command reads the inherited fields that it knows, and no others", async (t) => {
  const arena = await join(t, (await cluster.createArena({ kind: "empty" })).student);
  const createVector = (x, y) => Object.create({ x, y, length: Math.hypot(x, y) });
  const velocity = createVector(0, 5);
  const ball = await arena.spawnBody(
    Object.create({ ...BALL, x: 4, y: 4, velocity, width: 0.5, speed: 5, tick() {} }),
  );
  assert.equal(ball.status, "applied");
  await arena.waitForTick(5);
  assert.notEqual(arena.getBody(ball.id).y, 4);

  const vertices = [createVector(-1, -1), createVector(1, 0), createVector(0, 1)];
  const polygon = await arena.spawnBody({ shape: "polygon", x: -4, y: 6, vertices });
  const anchorA = createVector(0.5, 0);
  await arena.createJoint(Object.create({ bodyA: polygon.id, bodyB: ball.id, anchorA }));
  assert.deepEqual(arena.getJoints()[0].anchorA, { x: 0.5, y: 0 });

  assertRefused(await arena.drive(Object.create({ left: 99 })), "invalid_argument");
  assertRefused(await arena.claimRover(Object.create({ tick: 1 })), "tick_closed");
  assertRefused(await arena.drive({ left: 1, rigth: 1 }), "invalid_argument", /rigth/);
});
