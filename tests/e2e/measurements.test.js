import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { after, test } from "node:test";
import { formatCsv, joinArena, loadReplay, parseLink } from "tickarena";
import { getRepositoryPath, startCluster } from "./cluster.js";

const cluster = await startCluster();
after(() => cluster.stop());

test("formatCsv needs no loaded replay, and accepts rows stored with release 0.1.0", () => {
  const row = { tick: 30, bodyId: 1, x: 2 ** -16, y: -0, angle: 0, velocityX: 1, velocityY: 2 };
  const csv = formatCsv([{ ...row, angularVelocity: 3, kineticEnergy: 4, potentialEnergy: 5 }]);
  assert.equal(csv.split("\r\n")[1], '30,0.5,1,1.52587890625e-05,0,0,1,2,3,4,5,,,,"","",""');
});

test("a pause does not change the measured gravity, and both CSV writers agree", async (t) => {
  const ball = { name: "=Bäll,1", size: [1, 2], density: 3, position: [0, 400] };
  // The drift gives values on both sides of the threshold of the exponent notation.
  const bodies = [{ ...ball, velocity: [0.001, 0] }];
  const links = await cluster.createArena({ gravity: [0, -1], bodies });
  const teacher = await joinArena(links.teacher);
  t.after(() => teacher.close());
  const pause = await teacher.setPaused(true);
  await teacher.waitForTick(20);
  const resumption = await teacher.setPaused(false);
  const { tick: lastTick } = await teacher.waitForTick(20);
  const { id } = await cluster.api.saveExperiment(links.id, "Fall", { firstTick: 1, lastTick });

  const replay = await loadReplay(links.student, { experiment: id });
  const rows = await replay.measure([1], { firstTick: 1 });
  const { velocityY, time, mass, bodyName } = rows.at(-1);
  assert.ok(Math.abs(velocityY / time + 1) < 0.001, `velocityY=${velocityY} at time=${time}`);
  assert.deepEqual([mass, bodyName], [6, ball.name]);
  assert.equal(rows.filter((row) => row.isPaused).length, resumption.tick - pause.tick);

  const path = join(cluster.directory, "fall.csv");
  await cluster.runCommand("experiment", "csv", `${links.id}:${id}`, path);
  assert.equal(await readFile(path, "utf8"), formatCsv(rows));
  assert.ok(formatCsv(rows).endsWith(`,6,0,0,"'=Bäll,1","Fall",""\r\n`));
});

test("a student returns a rover, moves a motor, and can be limited to driving", async (t) => {
  const links = await cluster.createArena({
    bodies: [
      // The bodies do not touch, so the arm is still at rest when the joint is created.
      { name: "post", type: "static", radius: 0.1, position: [-1, 5] },
      { name: "arm", size: [2, 0.5], position: [1, 5], angle: 0.3 },
    ],
    rover_starts: [{ position: [-5, 0] }],
    permissions: { body_quota: 7 },
  });
  const student = await joinArena(links.student);
  t.after(() => student.close());
  const hinge = { kind: "revolute", bodyA: 1, bodyB: 2 };
  assert.match((await student.createJoint({ ...hinge, motorSpeed: 1 })).message, /no effect/);
  const { id: jointId } = await student.createJoint(hinge);
  await student.setMotor(jointId, { target: 0.5, speed: 4, forceMax: 500 });
  await student.drive({ left: 3, right: 3, durationTicks: 60 });
  await student.waitForTick(60);
  const arm = student.getBody(2);
  assert.ok(Math.abs(arm.angle - 0.8) < 0.02 && Math.abs(arm.x - 1) < 0.01, JSON.stringify(arm));
  const { bodies, joints } = await student.fetchDetails();
  assert.deepEqual(bodies[1], { id: 2, name: "arm", mass: 5 });
  assert.ok(Math.abs(student.getJointAngle(joints[0]) - 0.5) < 0.02);

  await cluster.runCommand("arena", "permissions", links.id, "--drive-only");
  await cluster.runCommand("arena", "permissions", links.id, "--no-move-unowned");
  await cluster.runCommand("arena", "pause", links.id);
  const { bodyQuota, canMoveUnowned, isDriveOnly } = await cluster.api.getControls(links.id);
  assert.deepEqual([bodyQuota, canMoveUnowned, isDriveOnly], [7, false, true]);
  assert.equal((await student.applyForce({ x: 100 })).code, "not_permitted");
  assert.ok(student.getRover().x > -4);
  assert.equal((await student.returnRover()).status, "applied");
  assert.ok(Math.abs(student.getRover().x + 5) < 0.005);
});

test("a replay crosses an engine upgrade, which an older reader is refused", async (t) => {
  const file = getRepositoryPath("tests/releases/0.1.0/lesson.experiment");
  const imported = await cluster.api.importExperiment(await readFile(file));
  const importLink = (await cluster.api.createLink(imported.arenaId, "teacher")).url;
  await (await loadReplay(importLink, { experiment: 1 })).verify();

  const { id } = await cluster.api.forkArena(imported.arenaId);
  const link = (await cluster.api.createLink(id, "teacher")).url;
  const teacher = await joinArena(link);
  t.after(() => teacher.close());
  const { tick: lastTick } = await teacher.waitForTick(10);
  await cluster.api.saveExperiment(id, "Across", { firstTick: 1, lastTick });
  await (await loadReplay(link, { experiment: "Across" })).verify();

  const headers = { Authorization: `Bearer ${parseLink(link).token}` };
  const response = await fetch(`${cluster.url}/v1/arenas/${id}/history`, { headers });
  assert.match(await response.text(), /unsupported_version/);
});
