import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { test } from "node:test";
import { parseLink, readTokenClaims } from "tickarena";
import {
  clickButton,
  clickWorld,
  copyWithButton,
  createProfile,
  downloadWithButton,
  enterName,
  launchBrowser,
  openWithButton,
  waitForStatus,
  waitForText,
} from "./browser.js";
import { getRepositoryPath, startCluster } from "./cluster.js";
import { installPythonSdk, runPython } from "./python.js";

/** Kills the arena's leader and the router with the most viewers. */
async function killLeaderAndRouter(cluster, arenaId) {
  const { leader_node_id: leaderId } = await cluster.runCommand("arena", "show", `${arenaId}`);
  const routers = (await cluster.runCommand("status")).nodes.filter(
    ({ role }) => role === "router",
  );
  const [router] = routers.sort((first, second) => second.viewer_count - first.viewer_count);
  cluster.signalNodes((node) => [leaderId, router.id].includes(node.id), "SIGKILL");
}

/** Returns the rovers that `page` shows once it has passed `tick`. */
function getRoversAfter(page, tick) {
  return page.evaluate(async (tickMin) => {
    while (arena.tickInfo.tick < tickMin) await arena.waitForTick();
    const rovers = arena.getBodies().filter(({ kind }) => kind === "rover");
    return rovers.sort((first, second) => first.id - second.id);
  }, tick);
}

test("a lesson continues through a killed router and leader, and is saved, replayed and exported", async (t) => {
  await installPythonSdk();
  const cluster = await startCluster();
  const browser = await launchBrowser();
  const openPage = await createProfile(t, browser, { viewport: { width: 900, height: 600 } });
  t.after(async () => {
    await browser.close();
    await cluster.stop();
  });

  const teacher = await openPage(cluster.links.dashboard);
  await teacher.getByText("Sumo ring").click();
  await teacher.getByLabel("Name", { exact: true }).fill("Lesson");
  await clickButton(teacher, "Create arena");
  await clickButton(teacher.getByRole("listitem").filter({ hasText: "Lesson" }), "Open");
  await waitForStatus(teacher, "Live");
  const studentLink = await copyWithButton(teacher, "Student");
  const spectator = await openPage(await copyWithButton(teacher, "Spectator"));
  await waitForStatus(spectator, "Live");
  const students = [];
  for (const name of ["Ada", "Björn"]) {
    students.push(await enterName(await openPage(studentLink), name));
  }
  await teacher.getByLabel("Experiment name").fill("Round 1");
  await clickButton(teacher, "Record");
  const firstSeen = await teacher.evaluate(() => arena.waitForTick(2));
  const example = getRepositoryPath("sdk/python/examples/avoid_walls.py");
  const controller = runPython([example, studentLink]);
  await teacher.locator("#roster").getByText("Wall avoider").waitFor();
  await Promise.all(students.map((page) => page.keyboard.down("ArrowUp")));

  await killLeaderAndRouter(cluster, parseLink(studentLink).arenaId);
  assert.match((await controller).stdout, /^Drove/);
  await Promise.all(students.map((page) => page.keyboard.up("ArrowUp")));
  await waitForStatus(teacher, "Live");
  await clickButton(teacher, "Pause");
  await waitForText(teacher, "Paused by the teacher");
  const lastSeen = await teacher.evaluate(() => arena.tickInfo);
  const [expected, ...others] = await Promise.all(
    [teacher, spectator, ...students].map((page) => getRoversAfter(page, lastSeen.tick + 30)),
  );
  assert.equal(expected.length, 3);
  others.forEach((rovers) => assert.deepEqual(rovers, expected));
  await teacher.locator("#roster-summary").getByText("2 live · 1 offline").waitFor();

  await teacher.getByRole("button", { name: /^Save \d+ s/ }).click();
  const file = await downloadWithButton(teacher, "Export");
  assert.ok((await cluster.runCommand("replay", file)).tick_count > lastSeen.tick - firstSeen.tick);

  const studentReplay = await openWithButton(students[0], "Replay");
  await waitForStatus(studentReplay, /All \d+ hashes match/);
  for (const { tick, stateHash } of [firstSeen, lastSeen]) {
    await studentReplay.getByLabel("Tick", { exact: true }).fill(`${tick}`);
    await studentReplay.locator("#hash").filter({ hasText: stateHash }).waitFor();
  }
  await clickWorld(studentReplay, expected[0]);
  const csv = await readFile(await downloadWithButton(studentReplay, "CSV"), "utf8");
  const [, , bodyId, x] = csv.trim().split("\r\n").at(-1).split(",").map(Number);
  assert.equal(bodyId, expected[0].id);
  assert.ok(Math.abs(x - expected[0].x) < 0.005, `x=${x}, expected ${expected[0].x}`);

  const teacherReplay = await openWithButton(teacher, "Replay");
  await teacherReplay.getByLabel("Tick", { exact: true }).fill(`${lastSeen.tick}`);
  await teacherReplay.waitForFunction((tick) => replay.tick === tick, lastSeen.tick);
  const tickLink = await copyWithButton(teacherReplay, "Copy a link");
  assert.equal(readTokenClaims(parseLink(tickLink).token).role, "spectator");
  await (
    await openPage(tickLink)
  )
    .locator("#hash")
    .filter({ hasText: lastSeen.stateHash })
    .waitFor();
});
