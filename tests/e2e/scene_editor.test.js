import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { test } from "node:test";
import { createSimulation, Robot } from "tickarena";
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
  await page.getByLabel("Rule").selectOption("Depot: deliver crates and balls");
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
