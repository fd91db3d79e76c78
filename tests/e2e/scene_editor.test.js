import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { test } from "node:test";
import { createSimulation, joinArena, Robot } from "tickarena";
import {
  clickButton,
  clickWorld,
  createProfile,
  downloadWithButton,
  openWithButton,
  saveScreenshot,
  toPagePoint,
  useClusterAndBrowser,
  waitForStatus,
  waitForText,
} from "./browser.js";
import { TIMEOUT_MS, waitUntil } from "./cluster.js";

const fixture = useClusterAndBrowser();

async function dragWorld(page, start, end) {
  await page.mouse.move(...(await toPagePoint(page, start)));
  await page.mouse.down();
  await page.mouse.move(...(await toPagePoint(page, end)));
  await page.mouse.up();
}

const waitForBodyCount = (page, count) =>
  page.waitForFunction((expected) => window.arena?.getBodies().length === expected, count);

test("a teacher draws a delivery lesson, previews it, and creates its arena", async (t) => {
  const page = await (await createProfile(t, fixture.browser))(fixture.cluster.links.dashboard);
  await clickButton(page, "Scene editor");
  await waitForBodyCount(page, 4);
  await clickButton(page, "Start");
  await dragWorld(page, { x: -4, y: 0 }, { x: -2, y: 0 });
  await page.getByLabel("Angle in degrees").waitFor();
  await clickButton(page, "Wall");
  await dragWorld(page, { x: -4, y: -2 }, { x: -4, y: 2 });
  await waitForText(page, "would overlap a static body");
  await dragWorld(page, { x: -4, y: 2 }, { x: 4, y: 2 });
  await waitForBodyCount(page, 5);
  await clickButton(page, "Crate");
  await clickWorld(page, { x: 0, y: -3 });
  await waitForBodyCount(page, 6);
  await clickButton(page, "Undo");
  await waitForBodyCount(page, 5);
  await clickButton(page, "Redo");
  await waitForBodyCount(page, 6);
  await clickButton(page, "Select");
  await dragWorld(page, { x: 0, y: -3 }, { x: -2, y: 0 });
  await clickButton(page, "Zone");
  await dragWorld(page, { x: 2, y: -1 }, { x: 4, y: 1 });
  await page.getByLabel("Rule").selectOption("Depot: deliver with the gripper");
  await page.getByLabel("Title").fill("Post <office>");
  await page.getByLabel("Instructions").pressSequentially("sad!");
  await page.keyboard.press("Backspace");
  await page.getByLabel("Instructions").blur();
  await page.waitForFunction(() => arena.getMatch().instructions === "sad");
  await saveScreenshot(page, "scene-editor");

  const text = await readFile(await downloadWithButton(page, "Download"), "utf8");
  const simulation = await createSimulation(text);
  const robot = new Robot(simulation);
  await robot.driveDistance(1.1);
  assert.equal(await robot.closeGripper(), true);
  await robot.driveDistance(5);
  assert.equal(simulation.getScoreboard().players[0].score, 1);

  await clickButton(page, "Preview");
  await page.waitForFunction(() => arena.getRover());
  await page.keyboard.down("ArrowUp");
  await page.waitForFunction(() => arena.getRover().x > -3.9);
  await page.keyboard.up("ArrowUp");
  await page.reload();
  await waitForBodyCount(page, 6);
  await clickButton(page, "Create arena");
  await waitForStatus(page, "Live");
  assert.equal(await page.evaluate(() => arena.getMatch().title), "Post <office>");

  await page.evaluate(() => arena.spawnBody({ shape: "circle", radius: 0.4, x: 1, y: -4 }));
  const copy = await openWithButton(page, "Save this state as a scene…");
  await waitForBodyCount(copy, 7);
  await clickButton(copy, "Select");
  await clickWorld(copy, { x: 3, y: 0 });
  assert.match(await copy.getByLabel("Rule").inputValue(), /^Depot/);
});

test("the editor starts from the template that the dashboard has picked, also on a phone", async (t) => {
  const options = { viewport: { width: 390, height: 720 } };
  const openPage = await createProfile(t, fixture.browser, options);
  const page = await openPage(fixture.cluster.links.dashboard);
  await page.getByText("Football", { exact: true }).click();
  await clickButton(page, "Scene editor");
  const title = page.getByLabel("Title");
  assert.equal(await title.inputValue(), "Football");
  await title.fill("Final");
  await title.blur();
  await page.waitForFunction(() => arena.getMatch().title === "Final");
  await page.reload();
  assert.equal(await title.inputValue(), "Final");
});

/** A new editor, and a function that returns the text of its download. */
async function openEditor(t, template) {
  const page = await (await createProfile(t, fixture.browser))(fixture.cluster.links.dashboard);
  if (template) {
    await page.getByText(template, { exact: true }).click();
  }
  await clickButton(page, "Scene editor");
  await page.getByLabel("Title").waitFor();
  return [page, async () => readFile(await downloadWithButton(page, "Download"), "utf8")];
}

/** The tab's document, which is stored after each accepted change. */
const readScene = (page) => page.evaluate(() => JSON.parse(sessionStorage.getItem("scene:")));

test("every field of every item takes a value, which a download and a reopening keep", async (t) => {
  const [page, downloadScene] = await openEditor(t);
  const fieldValues = { Width: 1.5, Height: 0.75, Radius: 0.625, "Angle in degrees": 90 };
  const bodyFields = ["X", "Y", "Width", "Height", "Angle in degrees"];
  const items = [
    ["Wall", (scene) => scene.bodies[4], bodyFields],
    ["Crate", (scene) => scene.bodies[5], bodyFields],
    ["Ball", (scene) => scene.bodies[6], ["X", "Y", "Radius", "Angle in degrees"]],
    ["Zone", (scene) => scene.match?.zones[0], ["X", "Y", "Width", "Height", "Color"]],
    ["Line", (scene) => scene.match.zones[1], ["Width", "Color"]],
    ["Start", (scene) => scene.rover_starts[0], ["X", "Y", "Angle in degrees"]],
  ];
  const readFields = (item) => ({
    X: item.position?.[0],
    Y: item.position?.[1],
    Width: item.size?.[0] ?? item.width,
    Height: item.size?.[1],
    Radius: item.radius,
    "Angle in degrees": Math.round((item.angle * 180) / Math.PI),
    Color: item.color,
  });
  const getValues = (index) => ({ ...fieldValues, X: 2 * index - 5, Y: 3, Color: "#123456" });
  for (const [index, [tool, getItem, labels]] of items.entries()) {
    await clickButton(page, tool);
    await dragWorld(page, { x: 0, y: -index }, { x: 1, y: -index });
    await waitUntil(async () => getItem(await readScene(page)));
    const inputs = page.locator("#scene-section .fields").first().locator("input");
    assert.equal(await inputs.count(), labels.length, tool);
    for (const label of labels) {
      const value = getValues(index)[label];
      await page.getByLabel(label, { exact: true }).fill(String(value));
      await page.keyboard.press("Tab");
      await waitUntil(async () => readFields(getItem(await readScene(page)))[label] === value);
    }
  }
  await page.getByLabel("X", { exact: true }).fill("");
  await page.keyboard.press("Tab");
  await waitForText(page, "X needs a number.");

  const text = await downloadScene();
  await page.getByLabel("Start from a template").selectOption("Football");
  await page.waitForFunction(() => arena.getMatch().title === "Football");
  const file = { name: "scene.json", mimeType: "application/json", buffer: Buffer.from(text) };
  await page.getByLabel("Open a file…").setInputFiles(file);
  await page.waitForFunction(() => arena.getMatch().title !== "Football");
  assert.equal(await downloadScene(), text);
  const scene = await readScene(page);
  for (const [index, [tool, getItem, labels]] of items.entries()) {
    for (const label of labels) {
      assert.equal(readFields(getItem(scene))[label], getValues(index)[label], `${tool} ${label}`);
    }
  }
  await fixture.cluster.api.createArena("Drawn", text);
});

test("a drawn ring ends its round with one rover left", async (t) => {
  const [page] = await openEditor(t);
  await clickButton(page, "Zone");
  await dragWorld(page, { x: -4, y: -4 }, { x: 4, y: 4 });
  await page.getByLabel("Rule").selectOption("Ring: leaving it eliminates");
  await waitUntil(async () => (await readScene(page)).match.remaining_players === 1);
  await clickButton(page, "Delete");
  await waitUntil(async () => !(await readScene(page)).match.remaining_players);
});

test("a ring around a race lets the last rover finish, whichever is drawn first", async (t) => {
  const rules = ["Ring: leaving it eliminates", "Finish: the first rover wins"];
  for (const order of [rules, rules.toReversed()]) {
    const [page] = await openEditor(t);
    for (const [index, rule] of order.entries()) {
      await clickButton(page, "Zone");
      await dragWorld(page, { x: index * 3, y: -4 }, { x: index * 3 + 2, y: 4 });
      await waitUntil(async () => (await readScene(page)).match?.zones.length === index + 1);
      await page.getByLabel("Rule").selectOption(rule);
      await waitUntil(async () => (await readScene(page)).match.rules.length === index + 1);
    }
    assert.equal((await readScene(page)).match.remaining_players ?? 0, 0);
  }
});

test("the students beyond a race's one drawn start begin near it", async (t) => {
  const [page, downloadScene] = await openEditor(t);
  await clickButton(page, "Start");
  await dragWorld(page, { x: -8, y: 0 }, { x: -7, y: 0 });
  await clickButton(page, "Zone");
  await dragWorld(page, { x: 7, y: -4 }, { x: 8, y: 4 });
  await page.getByLabel("Rule").selectOption("Finish: the first rover wins");
  await waitUntil(async () => (await readScene(page)).match.rules.length === 1);
  const links = await fixture.cluster.createArena(await downloadScene());
  for (let count = 0; count < 12; count++) {
    const student = await joinArena(links.student, { timeoutMs: TIMEOUT_MS });
    const { x } = student.getRover();
    student.close();
    assert.ok(x < -3, `x=${x}`);
  }
});

test("a ball that is added to Football scores, and a start belongs to the nearest team", async (t) => {
  const [page, downloadScene] = await openEditor(t, "Football");
  await clickButton(page, "Ball");
  await clickWorld(page, { x: 0, y: 4 });
  await clickButton(page, "Start");
  await dragWorld(page, { x: 6, y: 4 }, { x: 5, y: 4 });
  await waitUntil(async () => JSON.stringify(await readScene(page)).includes("[6,4]"));
  const { bodies, match } = JSON.parse(await downloadScene());
  assert.deepEqual(bodies.at(-1).tags, ["ball"]);
  assert.deepEqual(match.teams[1].rover_starts.at(-1).position, [6, 4]);
});
