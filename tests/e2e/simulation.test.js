import assert from "node:assert/strict";
import { existsSync } from "node:fs";
import { connect } from "node:net";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { createSimulation, joinArena, Robot } from "tickarena";
import { getRepositoryPath, startCluster } from "./cluster.js";
import { startFaultProxy } from "./fault_proxy.js";
import { CONDA_PYTHON, installPythonSdk, runPython } from "./python.js";

const EMPTY_SCENE = { kind: "empty", rover_starts: [{ position: [0, 0] }] };

let cluster;
before(async () => {
  await installPythonSdk();
  cluster = await startCluster();
});
after(() => cluster.stop());

/** Returns a link whose WebSockets take `delayMs` each way. */
async function addDelay(t, link, delayMs) {
  const proxy = await startFaultProxy(t, link);
  proxy.handleUpgrade = (request, client) => {
    const router = connect(request.url.slice(1), "127.0.0.1").setNoDelay();
    const headers = Object.entries(request.headers).map(([name, value]) => `${name}: ${value}\r\n`);
    router.write(`GET /v1/view HTTP/1.1\r\n${headers.join("")}\r\n`);
    for (const [source, target] of [
      [client, router],
      [router, client],
    ]) {
      source.on("data", (chunk) => setTimeout(() => target.write(chunk), delayMs));
      source.on("error", () => undefined).on("close", () => target.destroy());
    }
  };
  return proxy;
}

test("moves are within 2% at a round trip of 100 ms, and across a lost connection", async (t) => {
  const links = await cluster.createArena(EMPTY_SCENE);
  const proxy = await addDelay(t, links.student, 50);
  const [arena, teacher] = await Promise.all([joinArena(proxy.link), joinArena(links.teacher)]);
  t.after(() => [arena, teacher].forEach((client) => client.close()));
  const robot = new Robot(arena);
  const assertNear = (actual, expected) =>
    assert.ok(Math.abs(actual / expected - 1) < 0.02, `${actual} instead of ${expected}`);
  assert.equal(await robot.driveDistance(0.5), true);
  assert.equal(arena.getReading(), undefined);
  arena.enableSensors();
  assertNear((await arena.waitForReading(10)).x, 0.5);
  const drive = robot.driveDistance(-3);
  await teacher.waitForSteps(45);
  proxy.resetConnections();
  assert.equal(await drive, true);
  assertNear((await arena.waitForReading(10)).x - 0.5, -3);
  assert.equal(await robot.turnDegrees(-10), true);
  assertNear((await arena.waitForReading(10)).angle, (-10 * Math.PI) / 180);
});

test("the same commands at the same ticks give the live hashes in both SDKs", async (t) => {
  const scene = { kind: "collect", match: { countdown_s: 0.1 } };
  const links = await cluster.createArena(scene);
  const student = await joinArena(links.student, { claimsRover: false });
  const teacher = await joinArena(links.teacher);
  t.after(() => [student, teacher].forEach((client) => client.close()));
  const commands = [
    ["claimRover", "claim_rover(", []],
    ["startRound", "start_round(", []],
    ["drive", "drive(4, 4, 50, ", [{ left: 4, right: 4, durationTicks: 50 }]],
    ["setGripper", "set_gripper(True, ", [true]],
    ["drive", "drive(3, 1, 60, ", [{ left: 3, right: 1, durationTicks: 60 }]],
  ];
  const ticks = [];
  for (const [method, , values] of commands) {
    ticks.push((await (method === "startRound" ? teacher : student)[method](...values)).tick);
    await student.waitForTick(method === "drive" ? 50 : 10);
  }
  const { tick, stateHash, viewHash } = student.tickInfo;

  const simulation = await createSimulation(scene, { claimsRover: false });
  const lines = [`from tickarena import Simulation`];
  lines.push(`s = Simulation('${JSON.stringify(scene)}', claims_rover=False)`);
  commands.forEach(([method, pythonCall, values], index) => {
    simulation.step(ticks[index] - 1 - simulation.tickInfo.tick);
    simulation[method](...values);
    lines.push(
      `s.step(${ticks[index] - 1} - s.tick_info.tick); s.${pythonCall}tick=${ticks[index]})`,
    );
  });
  simulation.step(tick - simulation.tickInfo.tick);
  assert.deepEqual(
    [simulation.tickInfo.stateHash, simulation.tickInfo.viewHash],
    [stateHash, viewHash],
  );
  lines.push(`print(s.wait_for_tick(${tick} - s.tick_info.tick).state_hash)`);
  assert.equal((await runPython(["-c", lines.join("\n")])).stdout.trim(), stateHash);
});

test("a program takes the same course in both SDKs", async () => {
  const simulation = await createSimulation({ kind: "line_following" }, { inputDelayTicks: 7 });
  const robot = new Robot(simulation);
  while (await robot.isPlaying()) {
    const [left, right] = [await robot.readFloorColor(1), await robot.readFloorColor(3)];
    await robot.setWheelSpeeds(right === "white" ? 1 : 0.4, left === "white" ? 1 : 0.4);
  }
  await robot.driveDistance(1);
  assert.equal(simulation.getScoreboard().players[0].status, "finished");
  const source = `from tickarena import Robot, Simulation
simulation = Simulation({"kind": "line_following"}, input_delay_ticks=7)
robot = Robot(simulation)
while robot.is_playing():
    left, right = robot.read_floor_color(1), robot.read_floor_color(3)
    robot.set_wheel_speeds(1 if right == "white" else 0.4, 1 if left == "white" else 0.4)
robot.drive_distance(1)
print(simulation.tick_info.state_hash)`;
  assert.equal((await runPython(["-c", source])).stdout.trim(), simulation.tickInfo.stateHash);
});

test("time passes only in a step, a wait or an awaited outcome", async () => {
  const simulation = await createSimulation(EMPTY_SCENE);
  const command = simulation.drive({ left: 1, right: 1, tick: 9 });
  await new Promise(setImmediate);
  assert.equal(simulation.tickInfo.tick, 1);
  assert.deepEqual(await command, { status: "applied", tick: 9, id: 0 });
  assert.equal((await simulation.drive({ left: 11, right: 1 })).code, "invalid_argument");
  simulation.enableSensors();
  assert.equal((await simulation.waitForReading(3)).tick, 12);
  assert.deepEqual([simulation.reset().tick, simulation.getRover().x], [1, 0]);
  await simulation.setPaused(true);
  await assert.rejects(simulation.waitForSteps(1), /the world is paused/);
  await assert.rejects(createSimulation({ kind: "mace" }), /line 1: kind/);
  simulation.close();
  assert.throws(() => simulation.step(), /closed/);
});

test("a wait for step() ends with its tick, whatever the wall clock shows", async () => {
  const simulation = await createSimulation(EMPTY_SCENE, { stepsOnWait: false });
  for (const startWait of [
    () => simulation.waitForTick(2),
    () => simulation.waitForSteps(2),
    () => simulation.waitForInputDeadline(),
  ]) {
    await sleep(100);
    let [stepCount, hasEnded] = [0, false];
    startWait().then(() => (hasEnded = true));
    for (; !hasEnded; stepCount++) {
      simulation.step();
      await new Promise(setImmediate);
    }
    assert.equal(stepCount, 2);
  }
  const wait = simulation.waitForTick();
  simulation.close();
  await assert.rejects(wait, { code: "unavailable" });
  await assert.rejects(simulation.waitForTick(), { code: "unavailable" });
});

test("a sensor read renews the wheel speeds", async () => {
  const simulation = await createSimulation(EMPTY_SCENE);
  const robot = new Robot(simulation);
  await robot.setWheelSpeeds(1, 1);
  for (let index = 0; index < 20; index++) {
    simulation.step(12);
    await robot.measureDistance();
  }
  assert.ok(Math.abs((await robot.getX()) - 4.05) < 0.05);
});

test("wheel speeds last until a scheduled drive", async () => {
  for (let tickCount = 90; tickCount < 105; tickCount++) {
    const simulation = await createSimulation(EMPTY_SCENE);
    const robot = new Robot(simulation);
    await robot.setWheelSpeeds(1, 1);
    void simulation.drive({ left: 0, right: 0, tick: simulation.tickInfo.tick + tickCount });
    await robot.waitSeconds(3);
    const x = await robot.getX();
    assert.ok(Math.abs(x - (tickCount + 2) / 60) < 0.05, `tickCount=${tickCount} x=${x}`);
  }
});

test("a scheduled drive ends the wheel speeds that precede its tick, unless it is refused", async () => {
  const measureSpeed = async (sendDrives) => {
    const simulation = await createSimulation(EMPTY_SCENE);
    const robot = new Robot(simulation);
    await robot.waitSeconds(0.5);
    const stopAfter = (tickCount) =>
      void simulation.drive({ left: 0, right: 0, tick: simulation.tickInfo.tick + tickCount });
    await sendDrives(() => robot.setWheelSpeeds(1, 1), stopAfter);
    await robot.waitSeconds(4);
    const x = await robot.getX();
    await robot.waitSeconds(1);
    return Math.round(Math.abs((await robot.getX()) - x));
  };
  assert.deepEqual(
    [
      await measureSpeed((start, stopAfter) => (stopAfter(60), start())),
      await measureSpeed((start, stopAfter) => (stopAfter(1), start())),
      await measureSpeed((start, stopAfter) => start().then(() => stopAfter(-1))),
    ],
    [0, 1, 1],
  );
});

test("short waits add up", async () => {
  for (const count of [400, 200, 80]) {
    const simulation = await createSimulation(EMPTY_SCENE);
    const [robot, startCount] = [new Robot(simulation), simulation.stepCount];
    await robot.setWheelSpeeds(1, 1);
    for (let index = 0; index < count; index++) {
      await robot.waitSeconds(2 / count);
    }
    assert.equal(simulation.stepCount - startCount, 120);
  }
});

test("the gripper repeats a late command, and throws for a refused one", async () => {
  const simulation = await createSimulation({
    rover_starts: [{ position: [0, 0] }],
    bodies: [{ size: [0.3, 0.3], position: [0.8, 0], tags: ["crate"] }],
    match: { gripper: { tags: ["crate"] } },
  });
  const [robot, setGripper] = [new Robot(simulation), simulation.setGripper.bind(simulation)];
  // Tick 1 is closed, and tick -1 is invalid.
  const ticks = [1, 1, 0, 1, 0, -1];
  simulation.setGripper = (isClosed) => setGripper(isClosed, { tick: ticks.shift() });
  assert.equal(await robot.closeGripper(), true);
  await robot.openGripper();
  assert.equal(simulation.getScoreboard().players[0].heldBodyId, null);
  await assert.rejects(robot.openGripper(), { code: "invalid_argument" });
});

test("Python example first_steps", async () => {
  const { student } = await cluster.createArena(EMPTY_SCENE);
  const path = getRepositoryPath("sdk/python/examples/first_steps.py");
  const { stdout } = await runPython([path, student]);
  const corners = ["2.0 0.0", "2.0 2.0", "0.0 2.0", "0.0 0.0"];
  assert.equal(
    stdout.replaceAll("-0.0", "0.0"),
    corners.map((corner, index) => `Corner ${index + 1} ${corner}\n`).join(""),
  );
});

test("the Gymnasium environment passes check_env, and rewards a finish", async (t) => {
  if (!existsSync(CONDA_PYTHON)) {
    return t.skip("micromamba is not installed");
  }
  const path = getRepositoryPath("tests/e2e/check_gymnasium.py");
  assert.equal((await runPython([path], {}, CONDA_PYTHON)).stdout, "1.0\n");
});
