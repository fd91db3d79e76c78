import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { describe, test } from "node:test";
import { joinArena } from "tickarena";
import {
  clickButton,
  copyWithButton,
  createProfile,
  downloadWithButton,
  openWithButton,
  readPixel,
  saveScreenshot,
  useClusterAndBrowser,
  waitForStatus,
  waitForText,
} from "../e2e/browser.js";
import { TIMEOUT_MS } from "../e2e/cluster.js";
import { ROUND_SETTINGS, TEMPLATES, waitForPhase, waitForScoreboard } from "./templates.js";

const fixture = useClusterAndBrowser();
const PHONE_VIEWPORT = { width: 390, height: 720 };

async function joinInNode(t, link, name) {
  const arena = await joinArena(link, { name, storesIdentity: false, timeoutMs: TIMEOUT_MS });
  t.after(() => arena.close());
  return arena;
}

async function openLivePage(t, link, viewport = { width: 1280, height: 720 }) {
  const page = await (await createProfile(t, fixture.browser, { viewport }))(link);
  await waitForStatus(page, "Live");
  return page;
}

const waitForOverlay = (page, pattern) =>
  page.locator("#match-overlay").filter({ hasText: pattern }).waitFor();

describe("matches in Chromium", { concurrency: true }, () => {
  for (const [kind, { hasOpponent, isDecided, checkResult }] of Object.entries(TEMPLATES)) {
    test(`the code panel's starter program plays ${kind} to its end`, async (t) => {
      const links = await fixture.cluster.createArena({ kind, match: ROUND_SETTINGS });
      const teacher = await joinInNode(t, links.teacher);
      const page = await openLivePage(t, `${links.student}&name=Ada`, { width: 900, height: 500 });
      await waitForText(page, teacher.getMatch().instructions);
      if (hasOpponent) {
        await joinInNode(t, links.student, "Opponent");
      }
      await clickButton(page, "Code");
      await clickButton(page, "Run");
      assert.equal((await teacher.startRound()).status, "applied");
      if (isDecided) {
        await waitForScoreboard(teacher, isDecided);
        assert.equal((await teacher.endRound()).status, "applied");
      }
      const scoreboard = await waitForPhase(teacher, "finished");
      checkResult(scoreboard);
      await page.getByLabel("Output").getByText("The round is over").waitFor();
      await waitForOverlay(page, /(Red|Rover \d+) wins/);
      assert.deepEqual(await page.evaluate(() => arena.getScoreboard()), scoreboard);
      await saveScreenshot(page, `lessons/${kind}`);
    });
  }
});

test("a teacher runs a match for an audience on a phone", async (t) => {
  const dashboard = await (
    await createProfile(t, fixture.browser)
  )(fixture.cluster.links.dashboard);
  for (const { title } of Object.values(TEMPLATES)) {
    await waitForText(dashboard, title);
  }
  await dashboard.getByText("Football", { exact: true }).click();
  await dashboard.getByLabel("Name", { exact: true }).fill("Final");
  await clickButton(dashboard, "Create arena");
  await clickButton(dashboard.getByRole("listitem").filter({ hasText: "Final" }), "Open");
  const teacher = dashboard;
  await waitForStatus(teacher, "Live");
  const name = "=<b>Ada</b>";
  const student = await joinInNode(t, await copyWithButton(teacher, "Link for Blue"), name);
  const spectatorLink = await copyWithButton(teacher, "Spectator");
  const spectator = await openLivePage(t, spectatorLink, PHONE_VIEWPORT);
  assert.deepEqual(await readPixel(spectator, { x: 10.25, y: 1.5 }), [0x27, 0x50, 0x7f, 255]);

  await clickButton(teacher, "Start a round");
  await waitForPhase(student, "running");
  await clickButton(teacher, "End the round");
  await waitForOverlay(spectator, "Draw");
  await clickButton(teacher, "Results…");
  const dialog = teacher.getByRole("dialog");
  await clickButton(dialog.getByRole("listitem").filter({ hasText: name }), "+1");
  await dialog.getByText("Team score 1").waitFor();
  const csv = await readFile(await downloadWithButton(teacher, "Download CSV"), "utf8");
  assert.match(csv, /\r\n1,player,1,"Blue",\d+,"'=<b>Ada<\/b>",played,,1,"",0\r\n$/);
  await clickButton(dialog, "Close");
  await waitForOverlay(spectator, /Blue wins.*Rover \d+ \+1/s);
  assert.ok(!(await spectator.content()).includes("Ada"));

  await clickButton(teacher, "Names…");
  await clickButton(dialog, "Approve");
  await waitForOverlay(spectator, `${name} +1`);
  await clickButton(dialog, "Hide");
  await waitForOverlay(spectator, /Rover \d+ \+1/);
  await clickButton(dialog, "Close");

  await clickButton(teacher, "Reset");
  await waitForOverlay(teacher, "Lobby");
  await clickButton(teacher, "Teams…");
  await clickButton(dialog, "To Red");
  await dialog.getByText("Red: 1").waitFor();
  await clickButton(dialog, "Close");

  const replayPage = await openWithButton(teacher, "Replay the last minutes…");
  const events = replayPage.locator("#event-list").getByRole("listitem");
  await clickButton(events.filter({ hasText: "Round 1 ended" }), "Show");
  await waitForOverlay(replayPage, "Draw");
  await clickButton(events.filter({ hasText: "Correction" }), "Show");
  await waitForOverlay(replayPage, "Blue wins");
});
