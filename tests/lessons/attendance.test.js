import assert from "node:assert/strict";
import { test } from "node:test";
import { Api, joinArena, parseLink } from "tickarena";
import { startCluster, TIMEOUT_MS, waitUntil } from "../e2e/cluster.js";
import { startFaultProxy } from "../e2e/fault_proxy.js";

test("a round ranks neither a student who has left nor the teacher", async (t) => {
  const cluster = await startCluster();
  const arenas = [];
  t.after(() => {
    arenas.forEach((arena) => arena.close());
    return cluster.stop();
  });
  const links = await cluster.createArena({ kind: "sumo", match: { countdown_s: 0 } });
  for (const link of [links.teacher, links.student, links.student, links.student]) {
    arenas.push(await joinArena(link, { storesIdentity: false, timeoutMs: TIMEOUT_MS }));
  }
  const [teacher, absentStudent, ...presentStudents] = arenas;
  const teacherLink = parseLink(links.teacher);
  const api = new Api(teacherLink);
  const { arenaId } = teacherLink;
  const postAction = async (action) => {
    const response = await fetch(`${teacherLink.baseUrl}/v1/arenas/${arenaId}/actions`, {
      method: "POST",
      headers: { Authorization: `Bearer ${teacherLink.token}` },
      body: JSON.stringify({ action }),
    });
    assert.ok(response.ok, await response.text());
  };
  await teacher.claimRover();
  absentStudent.close();
  await waitUntil(async () => {
    const { participants } = await api.getRoster(arenaId);
    return participants.some(({ status }) => status === "offline");
  });
  const starters = [() => teacher.startRound(), () => postAction("start_round")];
  for (const startRound of starters) {
    await teacher.waitForSteps(61);
    await startRound();
    const { tick } = await teacher.endRound();
    const { rounds } = await api.getResults(arenaId, tick);
    assert.deepEqual(
      rounds.at(-1).players.map(({ participantId }) => participantId),
      presentStudents.map(({ participantId }) => participantId),
    );
  }
});

/** Starts a round of `scene` while its only student has no connection, and then restores that. */
async function startRoundDuringOutage(t, scene) {
  const cluster = await startCluster();
  const arenas = [];
  t.after(() => {
    arenas.forEach((arena) => arena.close());
    return cluster.stop();
  });
  const links = await cluster.createArena(scene);
  const proxy = await startFaultProxy(t, links.student);
  for (const link of [links.teacher, proxy.link]) {
    arenas.push(await joinArena(link, { storesIdentity: false, timeoutMs: TIMEOUT_MS }));
  }
  const [teacher, student] = arenas;
  const getStatus = () => teacher.getScoreboard().players[0].status;
  proxy.isRefusing = true;
  proxy.resetConnections();
  await waitUntil(async () => {
    await teacher.resetWorld();
    await teacher.waitForSteps(61);
    await teacher.startRound();
    await teacher.waitForSteps(61);
    return getStatus() === "waiting";
  });
  assert.notEqual(teacher.getScoreboard().phase, "finished");
  proxy.isRefusing = false;
  await waitUntil(() => getStatus() === "playing");
  assert.equal(teacher.getScoreboard().players[0].participantId, student.participantId);
  return teacher.getScoreboard();
}

test("a student whose connection is down at the start plays once it is back", async (t) => {
  const scene = { kind: "sumo", match: { countdown_s: 3600 } };
  assert.equal((await startRoundDuringOutage(t, scene)).phase, "countdown");
});

test("a round waits for its only student, who is back after the countdown", async (t) => {
  const scene = { kind: "line_following", match: { countdown_s: 0.25, duration_s: 3600 } };
  assert.equal((await startRoundDuringOutage(t, scene)).phase, "running");
});

test("a student whose open connection is silent waits, and plays once they are back", async (t) => {
  const cluster = await startCluster();
  const arenas = [];
  t.after(() => {
    arenas.forEach((arena) => arena.close());
    return cluster.stop();
  });
  const links = await cluster.createArena({ kind: "sumo", match: { countdown_s: 3600 } });
  const proxy = await startFaultProxy(t, links.student);
  for (const link of [links.teacher, proxy.link]) {
    arenas.push(await joinArena(link, { storesIdentity: false, timeoutMs: TIMEOUT_MS }));
  }
  const [teacher, student] = arenas;
  const getStatus = () => teacher.getScoreboard().players[0].status;
  proxy.isRefusing = true;
  const deliverHeldData = proxy.holdConnections();
  t.after(deliverHeldData);
  await waitUntil(async () => {
    await teacher.resetWorld();
    await teacher.waitForSteps(61);
    await teacher.startRound();
    await teacher.waitForSteps(61);
    return getStatus() === "waiting";
  });
  const { participants } = await cluster.api.getRoster(links.id);
  assert.notEqual(participants.find(({ id }) => id === student.participantId).status, "offline");
  proxy.isRefusing = false;
  await waitUntil(() => getStatus() === "playing");
});
