import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import puppeteer from "puppeteer-core";
import { joinArena } from "tickarena";
import {
  clickButton,
  createProfile,
  launchBrowser,
  saveScreenshot,
  waitForStatus,
} from "../e2e/browser.js";
import { startCluster, TIMEOUT_MS, waitUntil } from "../e2e/cluster.js";
import { ROUND_SETTINGS, waitForScoreboard } from "./templates.js";

const TABLET = { viewport: { width: 768, height: 1024 }, hasTouch: true };
const LAPTOP = { viewport: { width: 900, height: 500 } };
/** Python's starter program delivers the crate ahead, and JavaScript's finds the finish. */
const LESSONS = [
  { kind: "line_following", language: "Blocks", text: "playing in a round", screen: TABLET },
  { kind: "collect", language: "Python", text: "drive_to_depot", screen: LAPTOP },
  { kind: "maze_race", language: "JavaScript", text: "ROOM_WIDTH", screen: LAPTOP },
];

async function openLivePage(t, browser, link, screen) {
  const page = await (await createProfile(t, browser, screen))(link);
  await waitForStatus(page, "Live");
  return page;
}

/** Returns the player's result once it has a score and names a program. */
async function playRound(cluster, links) {
  const teacher = await joinArena(links.teacher, { timeoutMs: TIMEOUT_MS });
  try {
    await teacher.startRound();
    await waitForScoreboard(teacher, ({ players }) => players[0].score > 0);
    const player = await waitUntil(async () => {
      const [result] = await readPlayers(cluster, links);
      return result.programs.length > 0 && result;
    });
    await teacher.endRound();
    return player;
  } finally {
    teacher.close();
  }
}

const readPlayers = async ({ api }, { id }) =>
  (await api.getResults(id, undefined, { hasInputs: true })).rounds[0].players;

/** All that a teacher can read about the first player of each arena. */
function readWork(cluster, arenas) {
  const readArena = async (links) => {
    const [player] = await readPlayers(cluster, links);
    const [{ id, version }] = player.programs;
    return [player, await cluster.api.getProgram(links.id, id, version)];
  };
  return waitUntil(() => Promise.all(arenas.map(readArena)).catch(() => undefined));
}

test("three lessons in three languages reach the teacher, and survive a restart and a restore", async (t) => {
  const [cluster, browser] = await Promise.all([startCluster(), launchBrowser()]);
  const clusters = [cluster];
  const runLesson = async ({ kind, language, screen }) => {
    const links = await cluster.createArena({ kind, match: ROUND_SETTINGS });
    const page = await openLivePage(t, browser, `${links.student}&name=Ada`, screen);
    await clickButton(page, "Code");
    await page.getByLabel("Language").selectOption(language);
    await page.locator("#language:enabled").waitFor();
    await clickButton(page, "Run");
    const { programs, usesKeys } = await playRound(cluster, links);
    assert.deepEqual([programs, usesKeys], [[{ id: 1, version: 1, name: language }], false]);
    await saveScreenshot(page, `lessons/${language}`);
    await page.close();
    return links;
  };
  try {
    const arenas = await Promise.all(LESSONS.map(runLesson));
    const work = await readWork(cluster, arenas);
    cluster.signalNodes(() => true, "SIGKILL");
    assert.deepEqual(await readWork(cluster, arenas), work);

    const backupDirectory = join(cluster.directory, "backup");
    await cluster.runCommand("wait");
    await cluster.runCommand("backup", backupDirectory);
    const newCluster = await startCluster();
    clusters.push(newCluster);
    await newCluster.runCommand("restore", backupDirectory, "--merge");
    assert.deepEqual(await readWork(newCluster, arenas), work);
    for (const [index, { language, text }] of LESSONS.entries()) {
      const link = `${newCluster.links.dashboard}&arena=${arenas[index].id}`;
      const page = await openLivePage(t, browser, link, LAPTOP);
      await clickButton(page, "Results…");
      await clickButton(page, `${language} v1`);
      await page.locator("#programs-dialog .editor").getByText(text).first().waitFor();
      await saveScreenshot(page, `lessons/${language}-teacher`);
      await page.close();
    }
  } finally {
    t.after(() => Promise.all([browser.close(), ...clusters.map(({ stop }) => stop())]));
  }
});

test("Firefox runs the delivery lesson in Python, and shows blocks", async (t) => {
  const executablePath = process.env.FIREFOX ?? "/usr/bin/firefox-esr";
  const [cluster, browser] = await Promise.all([
    startCluster(),
    puppeteer.launch({ browser: "firefox", executablePath, timeout: TIMEOUT_MS }),
  ]);
  t.after(() => Promise.all([browser.close(), cluster.stop()]));
  const links = await cluster.createArena({ kind: "collect", match: ROUND_SETTINGS });
  const page = await browser.newPage();
  page.setDefaultTimeout(TIMEOUT_MS);
  await page.goto(`${links.student}&name=Ada`);
  await page.locator("#code-toggle").click();
  const selectLanguage = async (language) => {
    await page.waitForSelector("#language:enabled");
    await page.select("#language", language);
    await page.waitForSelector("#language:enabled");
  };
  await selectLanguage("python");
  await page.locator("#run-program").click();
  assert.equal((await playRound(cluster, links)).programs[0].name, "Python");
  await selectLanguage("blocks");
  await page.waitForSelector(".robot_drive_distance");
});
