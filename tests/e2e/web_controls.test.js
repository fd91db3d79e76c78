import assert from "node:assert/strict";
import { utimes, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { Api, joinArena, parseLink } from "tickarena";
import {
  clickButton,
  clickWorld,
  createProfile,
  joinInBrowser,
  openWithButton,
  saveScreenshot,
  useClusterAndBrowser,
  waitForText,
} from "./browser.js";
import { TIMEOUT_MS, waitUntil } from "./cluster.js";

const fixture = useClusterAndBrowser();

async function joinAs(t, role, options) {
  const links = await fixture.cluster.createArena({ kind: "empty" });
  return [...(await joinInBrowser(t, fixture.browser, [links[role]], options)), links];
}

test("the dashboard creates arenas in a row, and names the cause of a bad file", async (t) => {
  const page = await (await createProfile(t, fixture.browser))(fixture.cluster.links.dashboard);
  const createArena = async (name, expectedText = name) => {
    await page.getByLabel("Name", { exact: true }).fill(name);
    await clickButton(page, "Create arena");
    await waitForText(page, expectedText);
  };
  await createArena("Period 1");
  await createArena("Period 2");
  const path = join(fixture.cluster.directory, "scene.json");
  await writeFile(path, "tick,time_s,body_id\r\n".repeat(9));
  await page.locator("#import-file").setInputFiles(path);
  await waitForText(page, "scene.json is not an experiment file");
  await page.locator("#scene-file").setInputFiles(path);
  await createArena("Period 4", "line 1");
  await writeFile(path, "{}");
  await utimes(path, 1, 1);
  await createArena("Period 4", "scene.json has changed");
  await page.locator("#scene-file").setInputFiles(path);
  await createArena("Period 4");
});

test("dragging pans with Crate selected, and Link starts over without its body", async (t) => {
  const [page] = await joinAs(t, "student");
  const getCrates = () => arena.getBodies().filter(({ kind }) => kind === "dynamic");
  await clickButton(page, "Crate");
  const startX = await page.evaluate(() => camera.center.x);
  await page.mouse.move(600, 300);
  await page.mouse.down();
  await page.mouse.move(660, 300);
  await page.mouse.up();
  assert.ok((await page.evaluate(() => camera.center.x)) < startX);
  await page.evaluate(() => arena.spawnBody({ shape: "circle", radius: 1, x: 3, y: 3 }));
  const [crate, ...others] = await page.evaluate(getCrates);
  assert.deepEqual(others, []);
  await clickButton(page, "Link");
  await clickWorld(page, crate);
  await page.evaluate((id) => arena.removeBody(id), crate.id);
  await waitForText(page, "The first object is gone");
});

test("a recording survives a reload, a teacher link stays hidden, and offline students are cleared", async (t) => {
  const [page, links] = await joinAs(t, "teacher");
  await page.getByLabel("Experiment name").fill("Trial");
  await clickButton(page, "Record");
  const { tick } = await page.evaluate(() => arena.waitForTick());
  await page.reload();
  await page.getByRole("button", { name: /^Save \d+ s/ }).click();
  await page.locator("#experiment-list").getByText("Trial").waitFor();
  assert.ok((await fixture.cluster.api.listExperiments(links.id))[0].firstTick <= tick);

  await page.evaluate(() => (navigator.clipboard.writeText = undefined));
  await clickButton(page, "Teacher");
  await waitForText(page, "It is hidden");
  assert.doesNotMatch(await page.getByLabel("Link to copy").inputValue(), /token/);
  await saveScreenshot(page, "copy");
  await clickButton(page, "Copy");
  await waitForText(page, "It works until");
  await page.context().grantPermissions(["clipboard-read"]);
  assert.match(await page.evaluate(() => navigator.clipboard.readText()), /#token=/);

  const joinStudent = () => joinArena(links.student, { name: "Ada", timeoutMs: TIMEOUT_MS });
  (await joinStudent()).close();
  await clickButton(page, "Clear offline students");
  await page.waitForFunction(() => arena.getBodies().every(({ kind }) => kind !== "rover"));
  const student = await joinStudent();
  t.after(() => student.close());
  assert.ok(student.getRover());
});

test("the links of `up` can be revoked, and the confirmation names who is affected", async (t) => {
  const { teacher } = fixture.cluster.links;
  const { url } = await new Api(parseLink(teacher)).createLink(
    parseLink(teacher).arenaId,
    "student",
  );
  const student = await joinArena(url, { name: "Zoë", timeoutMs: TIMEOUT_MS });
  t.after(() => student.close());
  const [page] = await joinInBrowser(t, fixture.browser, [teacher]);
  const row = page.locator("#link-list li").filter({ hasText: "Teacher link 1" });
  const [dialog] = await Promise.all([page.waitForEvent("dialog"), clickButton(row, "Revoke")]);
  assert.match(dialog.message(), /Student link 4.*Zoë.*You will be disconnected/s);
  await waitForText(page, "revoked this link");
});

test("the confirmation of Revoke names those who joined through an expired link", async (t) => {
  const { api } = fixture.cluster;
  const links = await fixture.cluster.createArena({ kind: "empty" });
  const createChild = (url, role) => new Api(parseLink(url)).createLink(links.id, role);
  const parent = await api.createLink(links.id, "teacher");
  const expired = await createChild(parent.url, "teacher");
  const child = await createChild(expired.url, "student");
  for (const [url, name] of [
    [child.url, "Ada"],
    [links.student, "Bo"],
  ]) {
    const student = await joinArena(url, { name, timeoutMs: TIMEOUT_MS });
    t.after(() => student.close());
  }
  await waitUntil(async () => {
    const { participants } = await api.getRoster(links.id);
    return participants.filter(({ status }) => status === "live").length === 2;
  });
  const [page] = await joinInBrowser(t, fixture.browser, [links.teacher]);
  // The list omits an expired link.
  const listing = await (
    await fetch(`${api.endpoint.baseUrl}/v1/arenas/${links.id}/links`, {
      headers: { Authorization: `Bearer ${api.endpoint.token}` },
    })
  ).json();
  const json = { links: listing.links.filter(({ id }) => id !== expired.id) };
  await page.route(/links$/, (route) => route.fulfill({ json }));
  const row = page.locator("#link-list li").filter({ hasText: `Teacher link ${parent.id}` });
  const [dialog] = await Promise.all([page.waitForEvent("dialog"), clickButton(row, "Revoke")]);
  assert.match(
    dialog.message(),
    new RegExp(`may also revoke Student link ${child.id}\\b.*Ada`, "s"),
  );
  assert.doesNotMatch(dialog.message(), /Bo\b/);
});

test("every control is on screen and uncovered on a small or landscape phone", async (t) => {
  const [page, { id }] = await joinAs(t, "student", { hasTouch: true, isMobile: true });
  await fixture.cluster.runCommand("arena", "pause", `${id}`);
  await clickButton(page, "Link");
  await waitForText(page, "Paused by the teacher");
  for (const [width, height] of [
    [844, 340],
    [568, 280],
    [320, 500],
  ]) {
    await page.setViewportSize({ width, height });
    await saveScreenshot(page, `phone-${width}`);
    const problems = await page.evaluate(() => {
      const boxes = [...document.querySelectorAll("button, select, #joystick, #banner, #status")]
        .map((element) => [element.id || element.innerText, element.getBoundingClientRect()])
        .filter(([, box]) => box.width > 0);
      const overlaps = (a, b) =>
        a.left < b.right && b.left < a.right && a.top < b.bottom && b.top < a.bottom;
      const isOutside = (box) =>
        Math.min(box.left, box.top, innerWidth - box.right, innerHeight - box.bottom) < 0;
      return boxes
        .filter(
          ([, box]) =>
            isOutside(box) || boxes.some(([, other]) => other !== box && overlaps(box, other)),
        )
        .map(([name]) => name);
    });
    assert.deepEqual(problems, [], `${width} x ${height}`);
  }
});

test("the arrow keys drive under gravity if students may only drive", async (t) => {
  const links = await fixture.cluster.createArena({
    gravity: [0, -10],
    permissions: { is_drive_only: true },
    rover_starts: [{ position: [0, 0.6] }],
    bodies: [{ type: "static", size: [100, 1], position: [0, -0.5] }],
  });
  const [page] = await joinInBrowser(t, fixture.browser, [links.student]);
  await page.waitForFunction(() => arena.getRover());
  await page.keyboard.down("ArrowRight");
  await page.waitForFunction(() => arena.getRover().x > 1);
  await page.keyboard.up("ArrowRight");
  await page.keyboard.down("ArrowLeft");
  await page.waitForFunction(() => arena.getRover().x < 0);
  assert.equal(await page.getByText("does not allow").count(), 0);
});

test("a teacher adds a motor, returns their rover, limits students and plots a pause", async (t) => {
  const [page, { id }] = await joinAs(t, "teacher");
  await page.getByLabel("Students may").selectOption("drive");
  await waitUntil(async () => (await fixture.cluster.api.getControls(id)).isDriveOnly);
  const [start, wheelId] = await page.evaluate(async () => {
    await arena.spawnBody({ shape: "circle", radius: 0.4, x: 1, y: 3, kind: "static" });
    const wheel = await arena.spawnBody({ shape: "circle", radius: 0.5, x: 3, y: 3 });
    await arena.claimRover();
    const rover = arena.getRover();
    await arena.drive({ left: 3, right: 3 });
    await arena.waitForTick(20);
    return [rover, wheel.id];
  });
  await clickButton(page, "Return my rover to its start");
  await page.waitForFunction(
    ({ x, y }) => Math.hypot(arena.getRover().x - x, arena.getRover().y - y) < 0.01,
    start,
  );
  await clickButton(page, "Link");
  await page.getByLabel("Kind of link").selectOption("motor");
  await clickWorld(page, { x: 1, y: 3 });
  await clickWorld(page, { x: 3, y: 3 });
  await page.waitForFunction(
    (bodyId) => Math.abs(Math.sin(arena.getBody(bodyId).angle)) > 0.2,
    wheelId,
  );
  assert.ok(await page.evaluate(() => arena.getJoints().at(-1).hasMotor));
  const tick = await page.evaluate(async () => {
    const pause = await arena.setPaused(true);
    await arena.waitForTick(30);
    await arena.setPaused(false);
    await arena.waitForTick(40);
    return pause.tick;
  });

  const replayPage = await openWithButton(page, "Replay the last minutes…");
  await page.close();
  await replayPage.getByLabel("Tick", { exact: true }).fill(`${tick + 25}`);
  await replayPage.waitForFunction((expected) => replay.tick === expected, tick + 25);
  await clickWorld(
    replayPage,
    await replayPage.evaluate((bodyId) => replay.getBody(bodyId), wheelId),
  );
  const time = `${((tick - 1) / 60).toFixed(2)} s`;
  assert.equal(await replayPage.locator("#timeline-time").textContent(), time);
  await waitForText(replayPage, `Paused at ${time}`);
  await saveScreenshot(replayPage, "pause");
});
