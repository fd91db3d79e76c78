// The page names the true cause in the user's words, and repeats what an outage has interrupted.
import assert from "node:assert/strict";
import { test } from "node:test";
import { Api, joinArena, parseLink } from "tickarena";
import {
  clickButton,
  clickWorld,
  createProfile,
  joinInBrowser,
  replaceProgram,
  toPagePoint,
  useClusterAndBrowser,
  waitForStatus,
  waitForText,
} from "./browser.js";
import { TIMEOUT_MS } from "./cluster.js";

const fixture = useClusterAndBrowser();
const RACE_SCENE = {
  linear_damping: 2,
  bodies: [],
  rover_starts: [{ position: [0, 0] }],
  match: {
    countdown_s: 0,
    zones: [{ name: "finish", size: [1, 20], position: [1.5, 0] }],
    rules: [{ when: "enter", body: "rover", zone: "finish", actions: [{ type: "finish" }] }],
  },
};

const openBlankPage = async (t) => (await createProfile(t, fixture.browser))("about:blank");

/** Returns a new arena's links, a student's page and a teacher's connection. */
async function openLesson(t, scene) {
  const links = await fixture.cluster.createArena(scene);
  const [page] = await joinInBrowser(t, fixture.browser, [links.student]);
  const teacher = await joinArena(links.teacher, { timeoutMs: TIMEOUT_MS });
  t.after(() => teacher.close());
  return { links, page, teacher };
}

async function runProgram(page, source) {
  await replaceProgram(page, source);
  await clickButton(page, "Run");
  const output = page.getByLabel("Output");
  await output.getByText("Finished.").waitFor();
  return output.innerText();
}

test("a page that is loaded during an outage opens after it", async (t) => {
  const links = await fixture.cluster.createArena({ kind: "empty" });
  for (const [link, failingUrl, expectedText] of [
    [fixture.cluster.links.dashboard, /\/v1\//, "Your arenas"],
    [`${links.teacher}&editor=1`, /\/v1\//, "Open a file…"],
    [`${links.teacher}&replay=0`, /replay_page.*\.js/, "Click a body to plot it"],
  ]) {
    const page = await openBlankPage(t);
    await page.route(failingUrl, (route) => route.abort());
    await page.goto(link);
    await waitForText(page, "This page keeps trying");
    await page.unrouteAll();
    await waitForText(page, expectedText);
  }
});

test("the dashboard lists a new arena after its list has failed", async (t) => {
  const page = await openBlankPage(t);
  await page.goto(fixture.cluster.links.dashboard);
  await page.getByLabel("Name", { exact: true }).fill("Unlisted");
  await page.route(/\/arenas$/, (route) =>
    route.request().method() === "GET" ? route.abort() : route.fallback(),
  );
  await clickButton(page, "Create arena");
  await waitForText(page, "“Unlisted” was created, but");
  await page.unrouteAll();
  await page.getByRole("listitem").filter({ hasText: "Unlisted" }).waitFor();
  await page.getByText("was created, but").waitFor({ state: "hidden" });
});

test("a student learns that the world is paused, and that their rover is gone", async (t) => {
  const { page, teacher } = await openLesson(t, {
    bodies: [{ radius: 1, position: [3, 0] }],
    rover_starts: [{ position: [-3, 0] }],
  });
  await teacher.setPaused(true);
  await waitForStatus(page, "Paused");
  await page.mouse.move(...(await toPagePoint(page, { x: 3, y: 0 })));
  await page.mouse.down();
  await waitForText(page, "The world is paused, so nothing moves.");
  await page.mouse.up();
  await teacher.setPaused(false);

  await teacher.removeBody(await page.evaluate(() => arena.getRover().id));
  await waitForText(page, "You have no rover");
  await page.keyboard.down("ArrowUp");
  await page.waitForFunction(() => arena.getRover());
  await page.getByText("You have no rover").waitFor({ state: "hidden" });
});

test("a program that drives across the finish gets no warning, unlike a later one", async (t) => {
  const { page, teacher } = await openLesson(t, RACE_SCENE);
  await clickButton(page, "Code");
  for (const source of [
    'while ((await arena.drive({ left: 3, right: 3 })).code !== "wrong_phase") await arena.waitForTick(3);',
    "await robot.driveDistance(5); await robot.turnDegrees(90);",
  ]) {
    await teacher.waitForSteps(61);
    const { tick } = await teacher.startRound();
    await page.waitForFunction((startTick) => arena.tickInfo.tick >= startTick, tick);
    assert.equal((await runProgram(page, source)).trim(), "Finished.");
    assert.equal(await page.evaluate(() => arena.getScoreboard().players[0].status), "finished");
  }
  const output = await runProgram(page, "await arena.drive({ left: 3, right: 3 });");
  assert.match(output, /drive\(\) had no effect/);
});

test("a key that is held across the finish gets no warning, unlike a later one", async (t) => {
  const { page, teacher } = await openLesson(t, RACE_SCENE);
  await teacher.startRound();
  await page.waitForFunction(() => arena.getScoreboard().phase === "running");
  await page.evaluate(() => {
    const drive = arena.drive.bind(arena);
    arena.drive = async (options) => {
      const outcome = await drive(options);
      window.wasDeclined ||= outcome.code === "wrong_phase";
      return outcome;
    };
  });
  await page.keyboard.down("ArrowUp");
  await page.waitForFunction(() => window.wasDeclined);
  assert.doesNotMatch(await page.locator("#toasts").innerText(), /point of the round/);
  await page.keyboard.up("ArrowUp");
  await page.keyboard.down("ArrowUp");
  await waitForText(page, "You cannot do that at this point of the round.");
});

test("the programs dialog names a used name and a deleted program", async (t) => {
  const { links, page } = await openLesson(t, { kind: "empty" });
  await clickButton(page, "Code");
  await replaceProgram(page, "// Draft");
  const token = await page.evaluate(() => arena.identityToken);
  const api = new Api({ ...parseLink(links.student), token });
  const { id } = await api.createProgram(links.id, {
    name: "a=b",
    language: "python",
    source: "1",
  });
  await page.evaluate(() => void (window.prompt = () => "a=b"));
  await clickButton(page, "Programs…");
  await clickButton(page, "Save as…");
  await waitForText(page, "You already have a program with that name.");
  assert.doesNotMatch(await page.locator("#save-status").innerText(), /that name/);
  await api.deleteProgram(links.id, id);
  await clickButton(page.getByRole("listitem").filter({ hasText: "a=b" }), "View");
  await waitForText(page, "This program or version no longer exists.");
});

test("a damaged import is called damaged", async (t) => {
  const { links, teacher } = await openLesson(t, { kind: "empty" });
  await teacher.waitForTick(30);
  const { id } = await fixture.cluster.api.saveExperiment(links.id, "Trial");
  const buffer = Buffer.from(await fixture.cluster.api.exportExperiment(links.id, id));
  buffer[buffer.length - 5] ^= 1;
  const page = await openBlankPage(t);
  await page.goto(fixture.cluster.links.dashboard);
  await waitForText(page, "Your arenas");
  await page.locator("#import-file").setInputFiles({ name: "a.experiment", mimeType: "", buffer });
  await waitForText(page, "a.experiment is damaged or incomplete.");
});

test("the scene editor describes a refused field without the paths of a file", async (t) => {
  const page = await openBlankPage(t);
  await page.goto(`${fixture.cluster.links.dashboard}&editor=1`);
  await clickButton(page, "Crate");
  await clickWorld(page, { x: 0, y: 0 });
  for (const [label, value, expectedText] of [
    ["Width", "0", "Width 0 is outside the range 0.1 to 20."],
    ["Title", "я".repeat(40), "The title is too long: only 32 of its 40 characters fit."],
    ["Title", "a\u0001", "The title has an invisible character."],
    ["Instructions", "a".repeat(5000), "The instructions are too long."],
  ]) {
    await page.getByLabel(label).fill(value);
    await page.keyboard.press("Tab");
    await page.getByText(expectedText, { exact: true }).waitFor();
  }
});
