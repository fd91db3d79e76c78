// A click or a key press acts on what the user sees.
import assert from "node:assert/strict";
import { test } from "node:test";
import {
  clickButton,
  clickWorld,
  joinInBrowser,
  openWithButton,
  useClusterAndBrowser,
  waitForFrame,
  waitForStatus,
  waitForText,
} from "./browser.js";

const fixture = useClusterAndBrowser();

async function openTeacherPage(t, options) {
  const bodies = [-1, 1].map((x) => ({ size: [2, 2], position: [x, 0] }));
  const links = await fixture.cluster.createArena({ kind: "empty", bodies });
  const [page] = await joinInBrowser(t, fixture.browser, [links.teacher], options);
  return { arenaId: links.id, page };
}

test("Remove on the rod between two touching crates removes the rod", async (t) => {
  const { page } = await openTeacherPage(t);
  await page.evaluate(() => {
    window.listCrates = () => arena.getBodies().filter(({ kind }) => kind === "dynamic");
    const [bodyA, bodyB] = window.listCrates().map(({ id }) => id);
    return arena.createJoint({ kind: "distance", bodyA, bodyB, length: 2 });
  });
  await clickButton(page.getByRole("toolbar"), "Remove");
  await clickWorld(page, { x: 0.2, y: 0 });
  await page.waitForFunction(() => arena.getJoints().length === 0);
  assert.equal(await page.evaluate(() => window.listCrates().length), 2);
});

test("arrow keys in a menu neither choose an option nor drive", async (t) => {
  const { arenaId, page } = await openTeacherPage(t);
  await page.waitForFunction(() => document.querySelector("#permissions").value === "scene");
  await page.getByLabel("Students may").focus();
  await page.keyboard.press("ArrowDown");
  await page.keyboard.press("ArrowDown");
  assert.equal(
    await page.evaluate(() => arena.waitForTick(30).then(() => arena.getRover())),
    undefined,
  );
  assert.equal((await fixture.cluster.api.getControls(arenaId)).canMoveOthers, false);
});

test("a recording can be discarded, and CSV takes the first click after a new range", async (t) => {
  // Each frame fills the plots' legends, whose height moves the button.
  const { arenaId, page } = await openTeacherPage(t, { limitsFrameRate: false });
  await page.getByLabel("Experiment name").fill("Swing ");
  await clickButton(page, "Record");
  await clickButton(page, "Discard");
  const { tick } = await page.evaluate(() => arena.waitForTick(30));
  await clickButton(page, "Record");
  await page.evaluate(() => arena.setPaused(true).then(() => arena.waitForTick(30)));
  await page.locator("#save-experiment").click();
  const replayPage = await openWithButton(page, "Replay");
  await page.close();
  const [{ name, firstTick, lastTick }] = await fixture.cluster.api.listExperiments(arenaId);
  assert.deepEqual([name, firstTick > tick], ["Swing", true]);

  await waitForStatus(replayPage, "hashes match");
  await clickWorld(replayPage, { x: 1, y: 0 });
  await waitForText(replayPage, "Paused at");
  const button = replayPage.locator("#download-csv");
  await replayPage.getByLabel("To tick").fill(String(lastTick - 1));
  await waitForFrame(replayPage);
  const box = await button.boundingBox();
  await replayPage.getByLabel("To tick").fill(String(firstTick - 1));
  await Promise.all([replayPage.waitForEvent("download"), button.click({ delay: 100 })]);
  assert.deepEqual(await button.boundingBox(), box);
});

test("arrow keys in a dialog or in the blocks editor do not drive", async (t) => {
  const links = await fixture.cluster.createArena({ kind: "football" });
  const [page] = await joinInBrowser(t, fixture.browser, [links.teacher]);
  // A command's outcome follows those of all earlier ones.
  const hasRover = () => page.evaluate(() => arena.setPaused(false).then(() => !!arena.getRover()));
  for (const name of ["Results…", "Names…"]) {
    await clickButton(page, name);
    await page.getByRole("dialog").waitFor();
    await page.keyboard.press("ArrowDown");
    await page.evaluate(() => document.activeElement.blur());
    await page.keyboard.press("ArrowDown");
    await clickButton(page, "Close");
    assert.equal(await hasRover(), false);
  }
  await clickButton(page, "Code");
  await page.getByLabel("Language").selectOption("Blocks");
  await page.locator("#editor .controls_repeat_ext").getByText("repeat").first().click();
  await page.keyboard.press("ArrowUp");
  assert.equal(await hasRover(), false);
  await clickWorld(page, { x: 0, y: 4 });
  await page.keyboard.press("ArrowUp");
  await page.waitForFunction(() => arena.getRover());
});

test("on an AZERTY keyboard, the key that zooms out does not also select Remove", async (t) => {
  const { page } = await openTeacherPage(t);
  const pressKey = (key) =>
    page.evaluate(
      (fields) => {
        const { scale } = camera;
        const options = { ...fields, bubbles: true, cancelable: true };
        document.body.dispatchEvent(new KeyboardEvent("keydown", options));
        return [camera.scale < scale, document.querySelector("#stage").dataset.tool];
      },
      { key, code: "Digit6" },
    );
  assert.deepEqual(await pressKey("-"), [true, "push"]);
  assert.deepEqual(await pressKey("6"), [false, "remove"]);
});
