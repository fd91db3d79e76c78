import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import {
  clickButton,
  clickWorld,
  createProfile,
  enterName,
  joinInBrowser,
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

const joinPages = (context, links, options) => joinInBrowser(context, browser, links, options);

const getRover = (page) => page.evaluate(() => arena.getRover());
const getBodies = (page) => page.evaluate(() => arena.getBodies());

/** Records the view hash of every tick, and the header's text whenever it shows that tick. */
function recordHashes(page) {
  return page.evaluate(() => {
    window.hashes = {};
    arena.on("tick", ({ tick, viewHash, stateHash }) => {
      const [shownTick, shownHash] = ["#tick", "#hash"].map(
        (id) => document.querySelector(id).textContent,
      );
      window.hashes[tick] = {
        viewHash,
        isShown: shownTick === `${tick}` && shownHash === stateHash,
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
  await waitForText(page, "Only the teacher can remove a rover.");

  await clickButton(page, "Push");
  await page.mouse.move(...(await toPagePoint(page, ballPoint)));
  await page.mouse.down();
  await page.mouse.move(...(await toPagePoint(page, { x: ballPoint.x, y: ballPoint.y + 3 })));
  await waitUntil(async () => (await findOwnBody("circle")).y > ballPoint.y + 1);
  await page.mouse.up();
});

test("a pushed light body settles at the pointer", async (t) => {
  const links = await cluster.createArena({
    bodies: [{ size: [1, 1], position: [0, 0], density: 0.5 }],
    rover_starts: [{ position: [-4, -4] }],
  });
  const [page] = await joinPages(t, [links.student]);
  await page.mouse.move(...(await toPagePoint(page, { x: 0, y: 0 })));
  await page.mouse.down();
  await page.mouse.move(...(await toPagePoint(page, { x: 2, y: 0 })));
  const errorMax = await page.evaluate(async () => {
    const { tick } = await arena.waitForTick(180);
    let error = 0;
    do {
      error = Math.max(error, Math.abs(arena.getBody(1).x - 2));
    } while ((await arena.waitForTick()).tick < tick + 60);
    return error;
  });
  await page.mouse.up();
  assert.ok(errorMax < 0.2, `errorMax=${errorMax}`);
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

test("a student returns to the same rover from a new tab, or joins as someone else", async (t) => {
  const links = await cluster.createArena({ kind: "empty" });
  const openPage = await createProfile(t, browser);
  const first = await enterName(await openPage(links.student), "Zoë");
  const roverId = (await getRover(first)).id;
  await first.close();
  const second = await openPage(links.student);
  await second.getByRole("button", { name: "Continue as Zoë" }).waitFor();
  await saveScreenshot(second, "join");
  await clickButton(second, "Continue as Zoë");
  await waitForStatus(second, "Live");
  assert.equal((await getRover(second)).id, roverId);
  const third = await enterName(await openPage(links.student), "Yan");
  assert.notEqual((await getRover(third)).id, roverId);
});

test("a frozen tab is current again after it is shown, with the same rover", async (t) => {
  const links = await cluster.createArena({ kind: "pendulums" });
  const [page] = await joinPages(t, [links.student]);
  const roverId = (await getRover(page)).id;
  const session = await page.context().newCDPSession(page);
  await page.evaluate(() => {
    window.statuses = [];
    arena.on("status", (status) => window.statuses.push(status));
  });
  await session.send("Debugger.enable");
  await session.send("Debugger.pause");
  const getTick = async () => (await cluster.api.getArena(links.id)).verifiedTick;
  const targetTick = (await getTick()) + 120;
  await waitUntil(async () => (await getTick()) > targetTick);
  await session.send("Debugger.disable");
  await page.evaluate(() => document.dispatchEvent(new Event("visibilitychange")));
  await page.waitForFunction(
    (tick) => arena.status === "live" && arena.tickInfo.tick > tick,
    targetTick,
  );
  assert.ok((await page.evaluate(() => window.statuses)).some((status) => status !== "live"));
  assert.equal((await getRover(page)).id, roverId);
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
    [isSequencer, /Paused/],
    [isRouter, /Reconnecting/],
  ]) {
    cluster.signalNodes(isSelected, "SIGSTOP");
    await waitForStatus(page, pattern).finally(() => cluster.signalNodes(isSelected, "SIGCONT"));
    await waitForStatus(page, "Live");
  }
  assert.equal((await getRover(page)).id, roverId);
});
