import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { after, before, test } from "node:test";
import { joinArena } from "tickarena";
import {
  clickButton,
  clickWorld,
  copyWithButton,
  createProfile,
  downloadWithButton,
  enterName,
  joinInBrowser,
  launchBrowser,
  openWithButton,
  saveScreenshot,
  waitForStatus,
  waitForText,
} from "./browser.js";
import { startCluster, TIMEOUT_MS, waitUntil } from "./cluster.js";

let cluster;
let browser;
before(async () => {
  cluster = await startCluster();
  browser = await launchBrowser();
});
after(async () => {
  await browser.close();
  await cluster.stop();
});

const findRow = (page, listId, text) => page.locator(`#${listId} li`).filter({ hasText: text });

test("a teacher keeps an arena running without clients", async (t) => {
  const page = await (await createProfile(t, browser))(cluster.links.dashboard);
  await page.getByLabel("Name", { exact: true }).fill("Overnight");
  await clickButton(page, "Create arena");
  const checkbox = findRow(page, "arena-list", "Overnight").getByLabel("Keep running");
  await checkbox.click();
  const { id } = (await cluster.api.listArenas()).find(({ name }) => name === "Overnight");
  await waitUntil(async () => (await cluster.api.getArena(id)).verifiedTick > 0);
  await page.reload();
  assert.equal(await checkbox.isChecked(), true);
  await cluster.api.setKeepRunning(id, false);
  await page.reload();
  assert.equal(await checkbox.isChecked(), false);
  await cluster.api.deleteArena(id);
});

test("a teacher creates an arena, shares it and controls the class", async (t) => {
  const name = "<b>Période 3</b> 教室";
  const studentName = "<img src=x>=1+1 ليلى";
  const openPage = await createProfile(t, browser);
  const teacher = await openPage(cluster.links.dashboard);
  await teacher.getByText("Ball pit").click();
  await teacher.getByLabel("Name", { exact: true }).fill(name);
  await clickButton(teacher, "Create arena");
  const row = findRow(teacher, "arena-list", name);
  await row.waitFor();
  await saveScreenshot(teacher, "dashboard");
  await clickButton(row, "Open");
  await waitForStatus(teacher, "Live");
  assert.equal(await teacher.locator("h1").textContent(), name);
  assert.doesNotMatch(teacher.url(), /token/);
  await teacher.reload();

  const studentLink = await copyWithButton(teacher, "Student");
  assert.equal(await copyWithButton(teacher, "Student"), studentLink);
  const student = await enterName(await openPage(studentLink), studentName);
  const rosterRow = findRow(teacher, "roster", studentName);
  await rosterRow.getByText("Live").waitFor();
  await clickButton(teacher, "Pause");
  await waitForText(student, "Paused by the teacher");
  await saveScreenshot(teacher, "teacher");
  await clickButton(teacher, "Resume");
  await waitForStatus(student, "Live");

  const waitForPreset = (preset) =>
    teacher.waitForFunction((key) => document.getElementById("permissions").value === key, preset);
  await waitForPreset("scene");
  await teacher.evaluate(() => arena.setPermissions({ canMoveUnowned: false, bodyQuota: 7 }));
  await waitForPreset("own");
  await teacher.getByLabel("Students may").selectOption("all");
  const arenaId = await teacher.evaluate(() => arena.id);
  await waitUntil(async () => (await cluster.api.getControls(arenaId)).canRemoveOthers);
  assert.equal((await cluster.api.getControls(arenaId)).bodyQuota, 7);

  await teacher.getByLabel("Lock spawning").click();
  await student.waitForFunction(() => arena.getProperties()?.isSpawnLocked);
  await clickButton(student, "Ball");
  await student.mouse.click(640, 300);
  await waitForText(student, "The teacher has locked spawning.");
  await clickButton(rosterRow, "Remove");
  await waitForText(student, "The teacher has removed you");
  await teacher.waitForFunction(() => arena.getBodies().every(({ kind }) => kind !== "rover"));
  await student.reload();
  await waitForText(student, "The teacher has removed you");

  const other = await enterName(await openPage(studentLink), "Other");
  await clickButton(findRow(teacher, "link-list", "Student link"), "Revoke");
  await waitForText(other, "revoked this link");
  await findRow(teacher, "link-list", "Student link").waitFor({ state: "detached" });
  const last = await enterName(await openPage(await copyWithButton(teacher, "Student")), "Last");

  await clickButton(teacher, "Arenas");
  await clickButton(row, "Delete");
  await waitForText(last, "no longer exists");
});

test("the roster shows who is stale and who has left", async (t) => {
  const links = await cluster.createArena({ kind: "empty" });
  const [teacher, student] = await joinInBrowser(t, browser, [links.teacher, links.student]);
  const row = findRow(teacher, "roster", "Window2");
  await row.getByText("Live").waitFor();
  const session = await student.context().newCDPSession(student);
  await session.send("Debugger.enable");
  await session.send("Debugger.pause");
  await row.getByText("Stale").waitFor();
  await session.send("Debugger.disable");
  await row.getByText("Live").waitFor();
  await teacher.route("**/roster", () => undefined, { times: 1 });
  await row.getByText("Unknown").waitFor();
  assert.equal(await teacher.getByLabel("Students may").inputValue(), "");
  await teacher.reload();
  await student.close();
  await row.getByText("Offline").waitFor();
});

test("a scene file from Windows loads, and a bad one names its cause", async (t) => {
  const page = await (await createProfile(t, browser))(cluster.links.dashboard);
  const uploadScene = async (density, encoding) => {
    const text = `\ufeff{\r\n"bodies": [\r\n{"name": "Träger", "radius": 1, "density": ${density}}]}`;
    const buffer = Buffer.from(text, encoding);
    await page.getByLabel("Name", { exact: true }).fill("From a file");
    await page.locator("#scene-file").setInputFiles({ name: "a.json", mimeType: "", buffer });
    await clickButton(page, "Create arena");
  };
  await uploadScene(5, "utf16le");
  await waitForText(page, "a.json is not UTF-8");
  await uploadScene(0, "utf8");
  await waitForText(page, "line 3: bodies[0].density");
  await uploadScene(5, "utf8");
  await clickButton(findRow(page, "arena-list", "From a file"), "Open");
  await waitForStatus(page, "Live");
  assert.deepEqual(await page.evaluate(() => arena.getBodies().map(({ width }) => width)), [2]);
});

test("a teacher replays the history, plots it, exports CSV and saves a range", async (t) => {
  const links = await cluster.createArena({ kind: "pendulums" }, "Pendulum lab");
  const [live] = await joinInBrowser(t, browser, [links.teacher]);
  const seen = await live.evaluate(async () => {
    await arena.waitForTick(200);
    const [tick, hash] = ["tick", "hash"].map((id) => document.getElementById(id).textContent);
    return { tick: Number(tick), hash };
  });
  await waitUntil(async () => (await cluster.api.getArena(links.id)).verifiedTick > seen.tick);
  const page = await openWithButton(live, "Replay the last minutes…");
  await waitForStatus(page, /All \d+ hashes match/);
  await live.close();

  await page.getByLabel("Tick", { exact: true }).fill(`${seen.tick}`);
  await page.locator("#hash").filter({ hasText: seen.hash }).waitFor();
  const bobs = await page.evaluate(() =>
    replay.getBodies().filter(({ kind, shape }) => kind === "dynamic" && shape === "circle"),
  );
  await clickWorld(page, bobs[1]);
  await clickWorld(page, bobs[0]);
  await waitForText(page, "Energy (J)");
  await saveScreenshot(page, "replay");
  await page.getByLabel("From tick").fill("100000");
  await clickWorld(page, bobs[1]);
  await waitForText(page, "Enter two whole ticks");
  await waitUntil(async () => !/\d/.test(await page.locator("#plots").innerText()));
  await page.getByLabel("From tick").fill("100");
  await page.getByLabel("To tick", { exact: true }).fill("109");
  const lines = (await readFile(await downloadWithButton(page, "CSV"), "utf8"))
    .trim()
    .split("\r\n");
  assert.equal(lines.length, 21);
  assert.match(lines[1], new RegExp(`^100,1.666\\d+,${bobs[0].id},`));
  assert.match(lines[20], new RegExp(`^109,1.816\\d+,${bobs[1].id},`));
  await clickButton(page, "Copy a link");
  await waitForText(page, "Save one that includes this tick");

  const saveExperiment = async (lastTick) => {
    await page.getByLabel("Experiment name").fill("<b>実験</b>");
    await page.getByLabel("First tick").fill("20");
    await page.getByLabel("Last tick").fill(`${lastTick}`);
    await clickButton(page, "Save");
  };
  await saveExperiment(50);
  const row = findRow(page, "experiment-list", "<b>実験</b>");
  await row.waitFor();
  await saveExperiment(60);
  await waitForText(page, "already has that name");
  await clickButton(row, "Replay");
  await waitForStatus(page, "All 31 hashes match");
  await clickButton(page, "Play");
  await page.waitForFunction(() => replay.tick === 50);

  await page.goto(cluster.links.dashboard);
  const arenaRow = findRow(page, "arena-list", "Pendulum lab");
  const [dialog] = await Promise.all([
    page.waitForEvent("dialog"),
    clickButton(arenaRow, "Delete"),
  ]);
  assert.match(dialog.message(), /1 saved experiment\?/);
  await arenaRow.waitFor({ state: "detached" });
});

test("a teacher imports a file and forks it, and a damaged file is refused", async (t) => {
  const links = await cluster.createArena({ kind: "pile", bodies: 50 });
  const source = await joinArena(links.student, { timeoutMs: TIMEOUT_MS });
  t.after(() => source.close());
  await waitUntil(async () => (await cluster.api.getArena(links.id)).verifiedTick >= 40);
  const { id } = await cluster.api.saveExperiment(links.id, "Heap", {
    firstTick: 11,
    lastTick: 40,
  });
  const buffer = Buffer.from(await cluster.api.exportExperiment(links.id, id));

  const page = await (await createProfile(t, browser))(cluster.links.dashboard);
  const importFile = (bytes) =>
    page
      .locator("#import-file")
      .setInputFiles({ name: "a.experiment", mimeType: "", buffer: bytes });
  await importFile(buffer.subarray(0, -9));
  await page
    .locator("#import-error")
    .filter({ hasText: /is damaged or incomplete/ })
    .waitFor();
  await importFile(buffer);
  await clickButton(findRow(page, "arena-list", "Imported experiment"), "Replay");
  await waitForStatus(page, "All 30 hashes match");
  await page.getByLabel("Tick", { exact: true }).fill("25");
  await page.waitForFunction(() => replay.tick === 25);
  await clickButton(page, "Fork an arena…");
  await waitForStatus(page, "Live");
  assert.equal(await page.locator("h1").textContent(), "Fork at tick 25");
  await page.evaluate(() => arena.waitForTick(30));
  await waitForStatus(
    await openWithButton(page, "Replay the last minutes…"),
    /All [1-9]\d* hashes/,
  );
});
