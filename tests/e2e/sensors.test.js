import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { joinArena, loadReplay } from "tickarena";
import { isRouter, startCluster, TIMEOUT_MS, waitUntil } from "./cluster.js";

let cluster;
before(async () => (cluster = await startCluster()));
after(() => cluster.stop());

async function join(context, link, options) {
  const arena = await joinArena(link, { timeoutMs: TIMEOUT_MS, ...options });
  context.after(() => arena.close());
  return arena;
}

test("each student reads their own rover, and rays measure in meters", async (t) => {
  const links = await cluster.createArena({ kind: "empty" });
  const [first, second] = [await join(t, links.student), await join(t, links.student)];
  first.enableSensors({ angles: [0, Math.PI], rangeMax: 1.25 });
  second.enableSensors();
  assert.equal((await second.waitForReading()).roverId, second.getRover().id);
  const { roverId, x, y, angle } = await first.waitForReading();
  assert.equal(roverId, first.getRover().id);

  const center = { x: x + Math.cos(angle), y: y + Math.sin(angle) };
  const ball = await first.spawnBody({ shape: "circle", radius: 0.125, ...center });
  await waitUntil(() => first.getReading()?.tick > ball.tick);
  const [ahead, behind] = (await first.waitForReading()).ranges;
  assert.equal(ahead.bodyId, ball.id);
  assert.ok(Math.abs(ahead.distance - 0.875) < 1e-3, `distance=${ahead.distance}`);
  assert.deepEqual(behind, { bodyId: 0, distance: 1.25 });

  first.enableSensors({ angles: [0] });
  assert.equal((await first.waitForReading()).ranges.length, 1);
  first.disableSensors();
  assert.equal(first.getReading(), undefined);
  await assert.rejects(first.waitForReading(), { code: "invalid_argument" });
});

test("invalid sensor options and spectators are refused", async (t) => {
  const links = await cluster.createArena({ kind: "empty" });
  const [student, spectator] = [await join(t, links.student), await join(t, links.spectator)];
  assert.throws(() => student.enableSensors({ rangeMax: 101 }), /range_max=101/);
  assert.throws(() => student.enableSensors({ angles: [NaN] }), /angle=nan/);
  assert.throws(() => student.enableSensors({ angles: Array(17).fill(0) }), /ray_count=17/);
  assert.throws(() => spectator.enableSensors(), { code: "permission_denied" });
});

// Last, because the restarted nodes have new process ids.
test("readings equal the replay, before and after routers and simulators are killed", async (t) => {
  const links = await cluster.createArena({ kind: "empty" });
  const arena = await join(t, links.student);
  arena.enableSensors();
  const readings = [];
  for (const isKilled of [() => false, isRouter, (node) => node.name.startsWith("simulator")]) {
    cluster.signalNodes(isKilled, "SIGKILL");
    await arena.waitForTick(30);
    await arena.drive({ left: 0.5, right: 1, durationTicks: 60 });
    for (let index = 0; index < 10; ++index) {
      readings.push(await arena.waitForReading());
    }
  }
  const { tick: lastTick, roverId } = readings.at(-1);
  const replay = await waitUntil(async () => {
    const candidate = await loadReplay(links.teacher);
    return candidate.lastTick >= lastTick && candidate;
  });
  const rows = await replay.measure([roverId], { lastTick });
  assert.ok(readings.some(({ angularVelocity }) => angularVelocity > 0));
  for (const reading of readings) {
    const row = rows.find(({ tick }) => tick === reading.tick);
    for (const name of ["x", "y", "angle", "velocityX", "velocityY", "angularVelocity"]) {
      assert.equal(reading[name], row[name], `${name} at tick=${reading.tick}`);
    }
  }
});
