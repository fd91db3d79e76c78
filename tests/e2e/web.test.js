import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { after, before, test } from "node:test";
import {
  clickWorld,
  createProfile,
  launchBrowser,
  readPixel,
  saveScreenshot,
  toPagePoint,
  waitForStatus,
  waitForText,
} from "./browser.js";
import { isRouter, isSequencer, startCluster, waitUntil } from "./cluster.js";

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

async function joinPages(context, links, options) {
  const openPage = await createProfile(context, browser, options);
  const pages = [];
  for (const link of links) {
    pages.push(await openPage(link));
    await waitForStatus(pages.at(-1), "Live");
  }
  return pages;
}

const getRover = (page) => page.evaluate(() => arena.getRover());
const getBodies = (page) => page.evaluate(() => arena.getBodies());
const clickButton = (page, name) => page.getByRole("button", { name, exact: true }).click();

/** Records the view hash of every tick, and the header's text whenever it shows that tick. */
function recordHashes(page) {
  return page.evaluate(() => {
    window.hashes = {};
    arena.on("tick", ({ tick, viewHash }) => {
      const [shownTick, shownHash] = ["#tick", "#hash"].map(
        (id) => document.querySelector(id).textContent,
      );
      window.hashes[tick] = {
        viewHash,
        isShown: shownTick === `${tick}` && shownHash === viewHash,
      };
    });
  });
}

test("two windows see the same push into the crates", async (t) => {
  const pages = await joinPages(t, [cluster.links.student, cluster.links.student]);
  const [driver, observer] = pages;
  assert.notEqual((await getRover(driver)).id, (await getRover(observer)).id);
  await Promise.all(pages.map(recordHashes));
  const initialBodies = new Map((await getBodies(observer)).map((body) => [body.id, body]));
  const countMovedCrates = async () =>
    (await getBodies(observer)).filter(({ id, kind, shape, x, y }) => {
      const initial = initialBodies.get(id);
      return (
        kind === "dynamic" && shape === "box" && Math.hypot(x - initial.x, y - initial.y) > 0.2
      );
    }).length;

  await driver.keyboard.down("ArrowUp");
  await waitUntil(async () => (await countMovedCrates()) >= 15);
  await driver.keyboard.up("ArrowUp");

  const pushTick = await observer.evaluate(() => arena.tickInfo.tick);
  await waitUntil(async () => {
    const [first, second] = await Promise.all(
      pages.map((page) => page.evaluate(() => window.hashes)),
    );
    const commonTicks = Object.keys(first).filter((tick) => tick in second);
    commonTicks.forEach((tick) => assert.equal(first[tick].viewHash, second[tick].viewHash));
    return commonTicks.some(
      (tick) => tick > pushTick && first[tick].isShown && second[tick].isShown,
    );
  });
  await saveScreenshot(driver, "push-driver");
  await saveScreenshot(observer, "push-observer");

  const roverId = (await getRover(driver)).id;
  await driver.reload();
  await waitForStatus(driver, "Live");
  assert.equal((await getRover(driver)).id, roverId);
});

for (const [name, browserArguments] of [
  ["WebGL", []],
  ["a 2D canvas", ["--disable-3d-apis"]],
]) {
  test(`bodies are drawn at their positions with ${name}`, async (t) => {
    const ownBrowser = await launchBrowser(browserArguments);
    const openPage = await createProfile(t, ownBrowser);
    t.after(() => ownBrowser.close());
    const page = await openPage((await cluster.createArena({ kind: "demo" })).spectator);
    await waitForStatus(page, "Live");
    const bodies = (await getBodies(page)).filter(({ kind }) => kind === "dynamic");
    const crate = bodies.find(({ shape }) => shape === "box");
    const ball = bodies.find(({ shape }) => shape === "circle");
    const isOrange = ([red, , blue]) => red > 120 && red > blue + 40;
    const isBlue = ([red, , blue]) => blue > 150 && blue > red + 40;
    await waitUntil(async () => isOrange(await readPixel(page, crate)));
    assert.ok(isBlue(await readPixel(page, ball)));
  });
}

test("a student spawns, links, pushes and removes by pointer", async (t) => {
  const links = await cluster.createArena({ kind: "empty" });
  const [page] = await joinPages(t, [links.student]);
  const rover = await getRover(page);
  const [cratePoint, ballPoint] = [2, 5].map((x) => ({
    x: rover.x > 0 ? rover.x - x : rover.x + x,
    y: rover.y,
  }));
  const findOwnBody = async (shape) =>
    (await getBodies(page)).find((body) => body.kind === "dynamic" && body.shape === shape);
  const countJoints = () => page.evaluate(() => arena.getJoints().length);

  await clickButton(page, "Crate");
  await clickWorld(page, cratePoint);
  await clickButton(page, "Ball");
  await clickWorld(page, ballPoint);
  const ball = await waitUntil(() => findOwnBody("circle"));
  assert.ok(Math.hypot(ball.x - ballPoint.x, ball.y - ballPoint.y) < 0.1);

  await clickButton(page, "Link");
  await clickWorld(page, cratePoint);
  await clickWorld(page, ballPoint);
  await waitUntil(async () => (await countJoints()) === 1);
  await clickButton(page, "Remove");
  await clickWorld(page, { x: (cratePoint.x + ballPoint.x) / 2, y: rover.y });
  await waitUntil(async () => (await countJoints()) === 0);
  await clickWorld(page, cratePoint);
  await waitUntil(async () => !(await findOwnBody("box")));
  await clickWorld(page, rover);
  await waitForText(page, "not yours");

  await clickButton(page, "Push");
  await page.mouse.move(...(await toPagePoint(page, ballPoint)));
  await page.mouse.down();
  await page.mouse.move(...(await toPagePoint(page, { x: ballPoint.x, y: ballPoint.y + 3 })));
  await waitUntil(async () => (await findOwnBody("circle")).y > ballPoint.y + 1);
  await page.mouse.up();
});

test("a spectator pans and zooms, and has no tools", async (t) => {
  const [page] = await joinPages(t, [cluster.links.spectator]);
  assert.equal(await page.locator("#tools").isVisible(), false);
  const getCamera = () => page.evaluate(() => ({ x: camera.center.x, scale: camera.scale }));
  const initial = await getCamera();
  await page.mouse.move(600, 300);
  await page.mouse.down();
  await page.mouse.move(700, 300);
  await page.mouse.up();
  await page.mouse.wheel(0, -200);
  await waitUntil(async () => (await getCamera()).scale > initial.scale);
  assert.ok((await getCamera()).x < initial.x);
  await page.keyboard.press("0");
  await waitUntil(async () => (await getCamera()).scale === initial.scale);
});

test("a student drives by touch on a tablet", async (t) => {
  const links = await cluster.createArena({ kind: "maze" });
  const tablet = { viewport: { width: 820, height: 1100 }, hasTouch: true, isMobile: true };
  const [page] = await joinPages(t, [links.student], tablet);
  const start = await getRover(page);
  const { x, y, width } = await page.locator("#joystick").boundingBox();
  const session = await page.context().newCDPSession(page);
  const touchPoints = [{ x: x + width / 2, y: y + 5 }];
  await session.send("Input.dispatchTouchEvent", { type: "touchStart", touchPoints });
  await waitUntil(async () => {
    const rover = await getRover(page);
    return Math.hypot(rover.x - start.x, rover.y - start.y) > 0.3;
  });
  await saveScreenshot(page, "tablet");
});

test("a teacher creates an arena, shares it and controls the class", async (t) => {
  const name = "<b>Période 3</b> 教室";
  const openPage = await createProfile(t, browser);
  const teacher = await openPage(cluster.links.dashboard);
  await teacher.getByText("Ball pit").click();
  await teacher.getByLabel("Name").fill(name);
  await clickButton(teacher, "Create arena");
  const row = teacher.getByRole("listitem").filter({ hasText: name });
  await row.waitFor();
  await saveScreenshot(teacher, "dashboard");
  await clickButton(row, "Open");
  await waitForStatus(teacher, "Live");
  assert.equal(await teacher.locator("h1").textContent(), name);

  await clickButton(teacher, "Student");
  const student = await openPage(
    await waitUntil(() => teacher.locator("#share-link").inputValue()),
  );
  await waitForStatus(student, "Live");
  await clickButton(teacher, "Pause");
  await waitForText(student, "Paused by the teacher");
  await saveScreenshot(teacher, "teacher");
  await clickButton(teacher, "Resume");
  await waitForStatus(student, "Live");

  await teacher.getByLabel("Lock spawning").click();
  await student.waitForFunction(() => arena.getProperties()?.isSpawnLocked);
  await clickButton(student, "Ball");
  await student.mouse.click(640, 300);
  await waitForText(student, "The teacher has locked spawning.");
  await clickButton(teacher.locator("#roster"), "Remove");
  await waitUntil(async () => !(await getRover(student)));
  await student.keyboard.press("ArrowUp");
  await waitForText(student, "removed you from this arena");

  await teacher.goBack();
  await clickButton(row, "Delete");
  await waitForText(student, "This arena no longer exists.");
});

test("a teacher replays a pendulum, plots it and exports CSV", async (t) => {
  const links = await cluster.createArena({ kind: "pendulums" }, "Pendulum lab");
  const [live] = await joinPages(t, [links.teacher]);
  const seen = await live.evaluate(() => arena.waitForTick(200));
  await live.evaluate(() => arena.waitForTick(100));
  const [page] = await Promise.all([
    live.context().waitForEvent("page"),
    clickButton(live, "Replay and plot…"),
  ]);
  await waitForStatus(page, /All \d+ hashes match/);
  await live.close();

  await page.getByLabel("Tick", { exact: true }).fill(`${seen.tick}`);
  await page.locator("#hash").filter({ hasText: seen.stateHash }).waitFor();
  const bob = await page.evaluate(() =>
    replay.getBodies().find(({ kind, shape }) => kind === "dynamic" && shape === "circle"),
  );
  await clickWorld(page, bob);
  await page.getByLabel("From tick").fill("100");
  await page.getByLabel("To tick", { exact: true }).fill("109");
  const [download] = await Promise.all([page.waitForEvent("download"), clickButton(page, "CSV")]);
  const lines = (await readFile(await download.path(), "utf8")).trim().split("\r\n");
  assert.equal(lines.length, 11);
  assert.match(lines[1], new RegExp(`^100,1.666\\d+,${bob.id},`));

  await page.goto(`${links.teacher}&replay=150`);
  await page.locator("#tick").filter({ hasText: "150" }).waitFor();
  await clickWorld(page, await page.evaluate((id) => replay.getBody(id), bob.id));
  await waitForText(page, "Energy (J)");
  await saveScreenshot(page, "replay");
  await clickButton(page, "Play");
  await page.waitForFunction(() => replay.tick === replay.lastTick);
});

test("a teacher saves an experiment, replays it, and is warned before deleting it", async (t) => {
  const links = await cluster.createArena({ kind: "pendulums" }, "Trials");
  const [page] = await joinPages(t, [links.teacher]);
  await page.evaluate(() => arena.waitForTick(120));
  await page.goto(`${links.teacher}&replay=0`);
  await waitForStatus(page, /All \d+ hashes match/);
  const saveExperiment = async (lastTick) => {
    await page.getByLabel("Save as").fill("<b>実験</b>");
    await page.getByLabel("First tick").fill("20");
    await page.getByLabel("Last tick").fill(`${lastTick}`);
    await clickButton(page, "Save");
  };
  await saveExperiment(50);
  const row = page.locator("#experiment-list li").filter({ hasText: "<b>実験</b>" });
  await clickButton(row, "Replay");
  await page.getByRole("button", { name: "Play", exact: true }).waitFor();
  await page.waitForFunction(() => replay.tick === 50);
  assert.equal(await page.locator("#last-tick").inputValue(), "50");
  await saveExperiment(60);
  await waitForText(page, "already has that name");
  await saveScreenshot(page, "experiments");

  const extra = await cluster.api.saveExperiment(links.id, "Extra");
  await cluster.api.deleteExperiment(links.id, extra.id);
  await assert.rejects(cluster.api.deleteArena(links.id), { code: "conflict" });
  await page.goto(cluster.links.dashboard);
  const arenaRow = page.locator("#arena-list li").filter({ hasText: "Trials" });
  const [dialog] = await Promise.all([
    page.waitForEvent("dialog"),
    clickButton(arenaRow, "Delete"),
  ]);
  assert.match(dialog.message(), /saved experiments \(1\)/);
  await arenaRow.waitFor({ state: "detached" });
});

test("a forked arena replays in the browser", async (t) => {
  const links = await cluster.createArena({ kind: "pile", bodies: 50 });
  const [page] = await joinPages(t, [links.teacher]);
  await page.evaluate(() => arena.waitForTick(30));
  const fork = await cluster.runCommand("arena", "fork", `${links.id}`);
  const [forkPage] = await joinPages(t, [fork.links.teacher]);
  await forkPage.evaluate(() => arena.waitForTick(30));
  await forkPage.goto(`${fork.links.teacher}&replay=0`);
  await waitForStatus(forkPage, /All [1-9]\d* hashes match/);
});

test("a missing or damaged link gets an explanation", async (t) => {
  const openPage = await createProfile(t, browser);
  await waitForText(await openPage(cluster.url), "Open a link to join");
  await waitForText(await openPage(cluster.links.student.slice(0, -5)), "This link is not valid");
});

test("the status reports lost servers, and the rover survives them", async (t) => {
  const [page] = await joinPages(t, [cluster.links.student]);
  const roverId = (await getRover(page)).id;
  for (const [isSelected, pattern] of [
    [isSequencer, /Paused|Stale/],
    [isRouter, /Reconnecting/],
  ]) {
    cluster.signalNodes(isSelected, "SIGSTOP");
    await waitForStatus(page, pattern).finally(() => cluster.signalNodes(isSelected, "SIGCONT"));
    await waitForStatus(page, "Live");
  }
  assert.equal((await getRover(page)).id, roverId);
});
