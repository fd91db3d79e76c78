import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { test } from "node:test";
import { joinArena, loadReplay, parseLink } from "tickarena";
import {
  clickButton,
  clickWorld,
  createProfile,
  downloadWithButton,
  useClusterAndBrowser,
  waitForStatus,
  waitForText,
} from "./browser.js";
import { getRepositoryPath, TIMEOUT_MS, waitUntil } from "./cluster.js";

const fixture = useClusterAndBrowser();
const getTick = (page) => page.evaluate(() => arena.tickInfo.tick);
const waitForTicks = (page, count) => page.evaluate((ticks) => arena.waitForTick(ticks), count);
const getSaveButton = (page) => page.getByRole("button", { name: /^Save \d+ s/ });

async function openBlankPage(t) {
  const viewport = { width: 800, height: 500 };
  return (await createProfile(t, fixture.browser, { viewport }))("about:blank");
}

async function openAsTeacher(page) {
  const { id, teacher } = await fixture.cluster.createArena({ kind: "empty" });
  await page.goto(teacher);
  await waitForStatus(page, "Live");
  await page.getByLabel("Experiment name").fill("Trial");
  return id;
}

function waitForExperiment(arenaId, name) {
  return waitUntil(async () =>
    (await fixture.cluster.api.listExperiments(arenaId)).find((saved) => saved.name === name),
  );
}

/** Saves the ticks during `runTrial` as an experiment, and returns it with a teacher link. */
async function saveTrial(t, scene, runTrial) {
  const { id, teacher: link } = await fixture.cluster.createArena(scene);
  const teacher = await joinArena(link, { claimsRover: true, timeoutMs: TIMEOUT_MS });
  t.after(() => teacher.close());
  const { tick: firstTick } = await teacher.waitForTick(2);
  await runTrial(teacher);
  const { tick: lastTick } = await teacher.waitForTick(20);
  return {
    link,
    ...(await fixture.cluster.api.saveExperiment(id, "Trial", { firstTick, lastTick })),
  };
}

test("a double click starts a recording, and a repeated Save keeps its range", async (t) => {
  const page = await openBlankPage(t);
  const id = await openAsTeacher(page);
  await fixture.cluster.api.saveExperiment(id, "Taken", { firstTick: 1, lastTick: 1 });
  await page.getByRole("button", { name: "Record" }).dblclick({ delay: 50 });
  const { tick: tickBeforeSave } = await waitForTicks(page, 40);
  assert.equal((await fixture.cluster.api.listExperiments(id)).length, 1);

  await page.getByLabel("Experiment name").fill("Taken");
  await getSaveButton(page).click();
  await waitForText(page, "already has that name");
  const { tick: tickAfterSave } = await fixture.cluster.api.getArena(id);
  await page.route(/experiments$/, async (route) => {
    await route.fetch();
    await route.abort();
  });
  await page.getByLabel("Experiment name").fill("Trial");
  await getSaveButton(page).click();
  await waitForText(page, "cannot be reached");
  await page.unrouteAll({ behavior: "wait" });
  await page.reload();
  await getSaveButton(page).click();
  await page.getByRole("button", { name: "Record" }).waitFor();
  const { lastTick } = await waitForExperiment(id, "Trial");
  assert.ok(tickBeforeSave <= lastTick && lastTick <= tickAfterSave, `lastTick=${lastTick}`);
});

test("Record without a view marks the arena's tick, or nothing", async (t) => {
  const page = await openBlankPage(t);
  let isConnected = true;
  await page.routeWebSocket(/view/, (client) =>
    client
      .connectToServer()
      .onMessage((message) => (isConnected ? client.send(message) : client.close())),
  );
  const id = await openAsTeacher(page);
  isConnected = false;
  await waitForStatus(page, /Reconnecting|Stale/);
  const tickBeforeRecord = (await getTick(page)) + 90;
  await page.route(/v1\/arenas/, (route) => route.abort());
  await clickButton(page, "Record");
  await waitForText(page, "the recording did not start");
  await page.unroute(/v1\/arenas/);
  await waitUntil(async () => (await fixture.cluster.api.getArena(id)).tick > tickBeforeRecord);
  await page.getByLabel("Experiment name").fill("Second");
  await clickButton(page, "Record");
  await getSaveButton(page).waitFor();
  isConnected = true;
  await page.getByRole("button", { name: /^Save [1-9]/ }).click();
  const { firstTick } = await waitForExperiment(id, "Second");
  assert.ok(firstTick > tickBeforeRecord, `firstTick=${firstTick}`);
});

test("plots and CSV follow a rover and a body of the scene through resets", async (t) => {
  const scene = {
    gravity: [0, 0],
    bounds: { min: [-10, -10], max: [10, 10] },
    bodies: [-4, 0, 4].map((x) => ({ radius: 1, position: [x, 4] })),
    rover_starts: [{ position: [0, 0] }],
  };
  let middleTick;
  const { link, id, firstTick, lastTick } = await saveTrial(t, scene, async (teacher) => {
    await teacher.removeBody(1);
    assert.notEqual((await teacher.resetWorld()).status, "refused");
    await teacher.spawnBody({ shape: "circle", radius: 1, x: 4, y: 0 });
    middleTick = (await teacher.waitForTick(65)).tick;
    assert.notEqual((await teacher.resetWorld()).status, "refused");
  });
  const page = await openBlankPage(t);
  await page.goto(`${link}&experiment=${id}&replay=${middleTick}`);
  await page.waitForFunction((tick) => window.replay?.tick === tick, middleTick);
  await page.evaluate(() => {
    window.shownTicks = new Set();
    const observer = new MutationObserver(() => window.shownTicks.add(replay.tick));
    observer.observe(document.querySelector("#measurement-title"), { childList: true });
  });
  await clickWorld(page, { x: 0, y: 4 });
  await clickWorld(page, { x: 0, y: 0 });
  const csv = await readFile(await downloadWithButton(page, "CSV"), "utf8");
  const rows = csv
    .trim()
    .split("\r\n")
    .slice(1)
    .map((line) => line.split(","));
  const expectedTicks = Array.from(
    { length: lastTick - firstTick + 2 },
    (_, index) => firstTick - 1 + index,
  );
  for (const position of ["0,4", "0,0"]) {
    const ticks = rows
      .filter((row) => row.slice(3, 5).join() === position)
      .map(([tick]) => Number(tick));
    assert.deepEqual(ticks, expectedTicks);
  }
  assert.equal(rows.length, 2 * expectedTicks.length);
  await waitForText(page, /^Reset at [\d.]+ s, [\d.]+ s\.$/);
  await clickWorld(page, { x: 4, y: 0 });
  await waitForText(page, "This body exists only from tick");
  assert.deepEqual(await page.evaluate(() => [...window.shownTicks]), [middleTick]);
});

test("a fork's CSV follows one of several equal bodies through a reset", async (t) => {
  const { api, links } = fixture.cluster;
  const box = { shape: "box", width: 1, height: 1 };
  const bodies = [-6, -3, 0].map((x) => ({ size: [1, 1], position: [x, 0] }));
  const source = await fixture.cluster.createArena({ bodies });
  const teacher = await joinArena(source.teacher, { timeoutMs: TIMEOUT_MS });
  t.after(() => teacher.close());
  await teacher.resetWorld();
  await teacher.removeBody(4);
  await teacher.spawnBody({ ...box, x: 5, y: 5 });
  const link = `${links.dashboard}&arena=${(await api.forkArena(source.id)).id}`;
  const forkTeacher = await joinArena(link, { timeoutMs: TIMEOUT_MS });
  t.after(() => forkTeacher.close());
  await forkTeacher.waitForTick(70);
  await forkTeacher.resetWorld();
  const page = await openBlankPage(t);
  await page.goto(`${link}&replay=5`);
  await page.waitForFunction(() => window.replay?.tick === 5);
  await clickWorld(page, { x: -3, y: 0 });
  const csv = await readFile(await downloadWithButton(page, "CSV"), "utf8");
  const rows = csv.trim().split("\r\n").slice(1);
  assert.deepEqual([...new Set(rows.map((row) => row.split(",")[3]))], ["-3"]);
});

test("a plot ends at a reset if an older fork did not record the scene's bodies", async (t) => {
  const { api, links } = fixture.cluster;
  const file = await readFile(getRepositoryPath("tests/e2e/engine2_fork.experiment"));
  const { arenaId } = await api.importExperiment(file);
  const page = await openBlankPage(t);
  await page.goto(`${links.dashboard}&arena=${arenaId}&experiment=1&replay=10`);
  await page.waitForFunction(() => window.replay?.tick === 10);
  await clickWorld(page, { x: -3, y: 0 });
  await waitForText(page, "does not say which body it is");
  const csv = await readFile(await downloadWithButton(page, "CSV"), "utf8");
  assert.match(csv.trim().split("\r\n").at(-1), /^69,[\d.]+,5,-3,/);
});

test("shortcuts work on the focused slider, and long axis labels are drawn whole", async (t) => {
  const scene = {
    gravity: [0, -10],
    bounds: { min: [-400, -400], max: [400, 400] },
    bodies: [{ size: [10, 10], density: 10, position: [0, 300], velocity: [0, -30] }],
  };
  const { link, id, firstTick } = await saveTrial(t, scene, (teacher) => teacher.waitForTick(10));
  const page = await openBlankPage(t);
  await page.addInitScript(() => {
    const { prototype } = CanvasRenderingContext2D;
    const { fillText } = prototype;
    window.labelStarts = [];
    prototype.fillText = function (text, x, y) {
      if (this.textAlign === "right" && /\d{3},\d{3}/.test(text)) {
        window.labelStarts.push(x - this.measureText(text).width);
      }
      fillText.call(this, text, x, y);
    };
  });
  await page.goto(`${link}&experiment=${id}`);
  await waitForStatus(page, "hashes match");
  await clickWorld(page, await page.evaluate(() => replay.getBody(1)));
  await page.waitForFunction(() => window.labelStarts.length > 0);
  const labelStart = await page.evaluate(() => Math.min(...window.labelStarts));
  await t.test("axis labels", () => assert.ok(labelStart >= 0, `labelStart=${labelStart}`));

  const slider = page.getByLabel("Tick", { exact: true });
  await slider.press("ArrowRight");
  await page.waitForFunction((tick) => replay.tick === tick, firstTick);
  await slider.press("k");
  await page.waitForFunction(() => replay.tick === replay.lastTick);
});

test("a replay from before the retained history starts at its first tick", async (t) => {
  const { api } = fixture.cluster;
  const { arenaId, id, firstTick } = await saveTrial(t, { kind: "empty" }, () => undefined);
  const imported = await api.importExperiment(await api.exportExperiment(arenaId, id));
  const { url } = await api.createLink(imported.arenaId, "teacher");
  assert.equal((await loadReplay(url, { fromTick: 1 })).firstTick, firstTick - 1);
  const page = await openBlankPage(t);
  await page.goto(`${url}&replay=1`);
  await waitForStatus(page, "hashes match");
  assert.ok(await page.locator("#load-earlier").isHidden());
});

test("a replay does not copy a student's personal token", async (t) => {
  const { link, id } = await saveTrial(t, { kind: "empty" }, () => undefined);
  const { arenaId, token: teacherToken } = parseLink(link);
  const options = ["--role", "student", "--arena", `${arenaId}`, "--subject", "ada"];
  const { token } = await fixture.cluster.runCommand("token", ...options);
  const page = await openBlankPage(t);
  await page.goto(`${link.replace(teacherToken, token)}&experiment=${id}`);
  await waitForStatus(page, /hashes match/);
  await page.evaluate(() => {
    navigator.clipboard.writeText = async (text) => (window.copiedText = text);
  });
  await clickButton(page, "Copy a link");
  await waitForText(page, "Your link is personal");
  assert.equal(await page.evaluate(() => window.copiedText), undefined);
});
