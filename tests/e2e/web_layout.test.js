// What a user needs is within a small window, and stays under the pointer.
import assert from "node:assert/strict";
import { test } from "node:test";
import { joinArena } from "tickarena";
import {
  clickButton,
  createProfile,
  joinInBrowser,
  useClusterAndBrowser,
  waitForText,
} from "./browser.js";
import { TIMEOUT_MS, waitUntil } from "./cluster.js";

const fixture = useClusterAndBrowser();
const LAPTOP_OPTIONS = { viewport: { width: 1366, height: 657 } };
const PHONE_OPTIONS = { viewport: { width: 390, height: 664 } };

/** Returns the number of elements of `locator` whose center is visible without scrolling. */
function countVisibleElements(locator) {
  return locator.evaluateAll(
    (elements) =>
      elements.filter((element) => {
        const { x, y, width, height } = element.getBoundingClientRect();
        return element.contains(document.elementFromPoint(x + width / 2, y + height / 2));
      }).length,
  );
}

async function joinInNode(t, link, name) {
  const arena = await joinArena(link, { name, storesIdentity: false, timeoutMs: TIMEOUT_MS });
  t.after(() => arena.close());
  return arena;
}

test("the error and the result of Create arena are within a laptop's window", async (t) => {
  const openPage = await createProfile(t, fixture.browser, LAPTOP_OPTIONS);
  for (const [name, selector] of [
    ["я".repeat(200), "#create-error"],
    ["Period 4", "#arena-list li:has-text('Period 4')"],
  ]) {
    const page = await openPage(fixture.cluster.links.dashboard);
    await page.getByLabel("Name", { exact: true }).fill(name);
    await page.keyboard.press("Enter");
    await waitUntil(() => countVisibleElements(page.locator(selector)));
    assert.equal(await countVisibleElements(page.locator("header")), 1);
  }
});

test("a laptop's roster shows a dozen students at once", async (t) => {
  const links = await fixture.cluster.createArena({ kind: "empty" });
  for (let number = 1; number <= 12; number++) {
    await joinInNode(t, links.student, `Student ${number}`);
  }
  const [page] = await joinInBrowser(t, fixture.browser, [links.teacher], LAPTOP_OPTIONS);
  await waitForText(page, "Student 12");
  await page.locator("#roster-section").evaluate((section) => section.scrollIntoView());
  assert.equal(await countVisibleElements(page.locator("#roster li")), 12);
});

test("a narrow roster does not break a name within a word", async (t) => {
  const links = await fixture.cluster.createArena({ kind: "empty" });
  await joinInNode(t, links.student, "Maximiliane");
  const options = { ...LAPTOP_OPTIONS, viewport: { width: 1280, height: 657 } };
  const [page] = await joinInBrowser(t, fixture.browser, [links.teacher], options);
  await waitForText(page, "Maximiliane");
  const countLines = () => document.querySelector("#roster bdi").getClientRects().length;
  assert.equal(await page.evaluate(countLines), 1);
});

test("a phone's blocks editor has over a third of the window, also with output", async (t) => {
  const links = await fixture.cluster.createArena({ kind: "empty" });
  const [page] = await joinInBrowser(t, fixture.browser, [links.student], PHONE_OPTIONS);
  await clickButton(page, "Code");
  await page.getByLabel("Language").selectOption("blocks");
  await page.locator(".injectionDiv").waitFor();
  await page.getByLabel("Output").evaluate((output) => output.append("line\n".repeat(20)));
  const { height } = await page.locator("#editor").boundingBox();
  assert.ok(height > PHONE_OPTIONS.viewport.height / 3, `height=${height}`);
});

test("a click on Follow counts, although the ranking changes during it", async (t) => {
  const links = await fixture.cluster.createArena({ kind: "sumo", match: { countdown_s: 0 } });
  const [page] = await joinInBrowser(t, fixture.browser, [links.student]);
  const teacher = await joinInNode(t, links.teacher);
  await teacher.startRound();
  await page.waitForFunction(() => arena.getScoreboard().phase === "running");
  await teacher.endRound();
  await waitForText(page, "wins");
  await clickButton(page, "Show the whole arena");
  await page.locator("#follow[aria-pressed=false]").waitFor();
  await page.locator("#match-ranking button").hover();
  await page.mouse.down();
  const participantId = await page.evaluate(() => arena.participantId);
  await teacher.adjustScore({ participantId, amount: 1000 });
  await waitForText(page, "+1000");
  await page.mouse.up();
  await page.locator("#follow[aria-pressed=true]").waitFor();
  await waitForText(page, /Score 1\d{3}/);
});

test("the arrow keys drive after Enter has started a recording", async (t) => {
  const links = await fixture.cluster.createArena({ kind: "empty" });
  const [page] = await joinInBrowser(t, fixture.browser, [links.teacher]);
  await page.getByLabel("Experiment name").fill("Trial");
  await page.keyboard.press("Enter");
  await page.locator("#save-experiment:focus").waitFor();
  await page.keyboard.down("ArrowUp");
  await page.waitForFunction(() => arena.getRover());
});
