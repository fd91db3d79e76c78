import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { readdir, readFile } from "node:fs/promises";
import { join } from "node:path";
import { after, test } from "node:test";
import { promisify } from "node:util";
import { formatCsv, joinArena, loadReplay } from "tickarena";
import { EXECUTABLE, getRepositoryPath, startCluster, TIMEOUT_MS } from "./cluster.js";
import { installPythonSdk, runPython } from "./python.js";

await installPythonSdk();
const cluster = await startCluster();
after(() => cluster.stop());

async function joinAs(t, link, options) {
  const arena = await joinArena(link, { timeoutMs: TIMEOUT_MS, ...options });
  t.after(() => arena.close());
  return arena;
}

/** Returns a link to the arena whose experiment 1 is the file. */
async function importFile(path) {
  const { arenaId } = await cluster.api.importExperiment(await readFile(getRepositoryPath(path)));
  return (await cluster.api.createLink(arenaId, "teacher")).url;
}

test("players keep their starts through a reset after one was replaced", async (t) => {
  const positions = [
    [-5, -2],
    [-5, 2],
    [5, -2],
    [5, 2],
  ];
  const links = await cluster.createArena({
    rover_starts: positions.map((position) => ({ position })),
  });
  const teacher = await joinAs(t, links.teacher, { claimsRover: false });
  const players = [];
  for (const name of ["Ada", "Ben", "Cem", "Dee"]) {
    players.push(await joinAs(t, links.student, { name }));
  }
  await teacher.removeParticipant(players[0].participantId);
  players[0] = await joinAs(t, links.student, { name: "Eve" });
  const getPositions = () =>
    players.map(({ participantId }) => {
      const { x, y } = teacher.getBodies().find(({ ownerId }) => ownerId === participantId);
      return [x, y].map(Math.round);
    });
  assert.equal((await teacher.resetWorld()).status, "applied");
  assert.deepEqual(getPositions(), positions);
});

test("both SDKs drag bodies of any mass to a point, and the drags expire", async (t) => {
  const links = await cluster.createArena({
    gravity: [0, -10],
    bodies: [
      ...[0.1, 1000].map((density, index) => ({
        size: [1, 1],
        position: [5 * index, 0.5],
        density,
      })),
      { type: "static", size: [40, 1], position: [0, -0.5] },
    ],
    rover_starts: [{ position: [-8, 0.6] }, { position: [-6, 0.6] }],
  });
  const student = await joinAs(t, links.student, { name: "Ada" });
  const light = await student.dragBody({ bodyId: 1, x: 1, y: 2, durationTicks: 120 });
  const source = `import sys, tickarena
with tickarena.join_arena(sys.argv[1], name="Ben", timeout_s=60) as arena:
    print(arena.drag_body(6, 2, 120, body_id=2).result().tick)`;
  const heavyTick = Number((await runPython(["-c", source, links.student])).stdout);
  assert.equal((await student.dragBody({ bodyId: 3, x: 0, y: 0 })).code, "invalid");
  assert.match((await student.dragBody({ x: 1 })).message, /x and y/);
  assert.match((await student.dragBody({ x: 501, y: 0 })).message, /501/);
  const { id: otherRoverId } = student
    .getBodies()
    .find(({ kind, ownerId }) => kind === "rover" && ownerId !== student.participantId);
  assert.equal(
    (await student.dragBody({ bodyId: otherRoverId, x: 0, y: 9 })).code,
    "not_permitted",
  );

  while ((await student.waitForTick()).tick < heavyTick + 180);
  const replay = await loadReplay(links.teacher);
  for (const [bodyId, tick, targetX] of [
    [1, light.tick, 1],
    [2, heavyTick, 6],
  ]) {
    const rows = await replay.measure([bodyId], { firstTick: tick + 119, lastTick: tick + 180 });
    assert.ok(Math.hypot(rows[0].x - targetX, rows[0].y - 2) < 0.001, JSON.stringify(rows[0]));
    assert.ok(rows.at(-1).y < 0.6, JSON.stringify(rows.at(-1)));
  }
});

test("both SDKs replay the experiment of every release to its recorded hash", async () => {
  const releases = await readdir(getRepositoryPath("tests/releases"));
  assert.ok(releases.length >= 3);
  for (const release of releases) {
    const directory = `tests/releases/${release}`;
    const replays = JSON.parse(await readFile(getRepositoryPath(`${directory}/replays.json`)));
    const expectedHash = replays['["admin","Lesson","Lesson"]'].state_hash;
    const link = await importFile(`${directory}/lesson.experiment`);
    const replay = await loadReplay(link, { experiment: 1 });
    replay.seek(replay.lastTick);
    const source = `import sys, tickarena
replay = tickarena.load_replay(sys.argv[1], 1)
replay.seek(replay.last_tick)
print(replay.state_hash)`;
    const { stdout } = await runPython(["-c", source, link]);
    assert.deepEqual([replay.stateHash, stdout.trim()], [expectedHash, expectedHash]);
  }
});

test("both SDKs report as unknown what engine version 2 did not record", async () => {
  // A paused fork, from the tick after a single step. In its source, the first of three equal crates
  // was replaced after a reset. Tick 70 resets the fork.
  const link = await importFile("tests/e2e/engine2_fork.experiment");
  const replay = await loadReplay(link, { experiment: 1 });
  const rows = await replay.measure([5], { lastTick: replay.firstTick + 1 });
  assert.deepEqual(
    rows.map(({ isPaused }) => isPaused),
    [undefined, true],
  );
  assert.equal(replay.getSceneBodyIds(), undefined);
  replay.seek(replay.lastTick);
  assert.deepEqual(replay.getSceneBodyIds(), [8, 9, 10]);

  const path = join(cluster.directory, "unknown.csv");
  const source = `import sys, tickarena
replay = tickarena.load_replay(sys.argv[1], 1)
rows = replay.measure([5], last_tick=replay.first_tick + 1)
tickarena.write_csv(sys.argv[2], rows)
print([row.is_paused for row in rows], replay.get_scene_body_ids())
replay.seek(replay.last_tick)
print(replay.get_scene_body_ids())`;
  const { stdout } = await runPython(["-c", source, link, path]);
  assert.equal(stdout, "[None, True] None\nrange(8, 11)\n");
  assert.equal(await readFile(path, "utf8"), formatCsv(rows));
  assert.match(formatCsv(rows), /,0,,"","Fork",""\r\n.*,0,1,"","Fork",""\r\n$/);
});

test("a score that a fork has inherited can be corrected", async (t) => {
  const { api } = cluster;
  const links = await cluster.createArena({ kind: "collect", match: { countdown_s: 0 } });
  const teacher = await joinAs(t, links.teacher, { claimsRover: false });
  const { participantId } = await joinAs(t, links.student);
  await teacher.startRound();
  await teacher.endRound();
  let { id } = links;
  for (const expectedScore of [2, 4]) {
    ({ id } = await api.forkArena(id));
    const readPlayer = async () => (await api.getResults(id)).rounds[0].players[0];
    const { inheritedId } = await readPlayer();
    const parameters = ["match", "results", `${id}`, "--data-directory", cluster.directory];
    const { stdout } = await promisify(execFile)(EXECUTABLE, parameters);
    assert.match(stdout, new RegExp(` inherited_id .*\n.* ${inheritedId} `));
    // That id is of the fork's own participant, who is another person.
    await assert.rejects(api.adjustScore(id, { round: 1, participantId, amount: 2 }));
    await api.adjustScore(id, { round: 1, participantId: inheritedId, amount: 2 });
    assert.equal((await readPlayer()).score, expectedScore);
  }
});
