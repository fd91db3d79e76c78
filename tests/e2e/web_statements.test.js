// The page states nothing that it does not know, and shows every link that it creates.
import assert from "node:assert/strict";
import { test } from "node:test";
import { joinArena } from "tickarena";
import {
  clickButton,
  copyWithButton,
  createProfile,
  useClusterAndBrowser,
  waitForStatus,
  waitForText,
} from "./browser.js";
import { waitUntil } from "./cluster.js";

const fixture = useClusterAndBrowser();
const OUTDATED_TEXT = "This list could not be updated.";

async function createExperiment() {
  const links = await fixture.cluster.createArena({ kind: "empty" });
  const teacher = await joinArena(links.teacher);
  await teacher.waitForTick(30);
  teacher.close();
  return { links, experiment: await fixture.cluster.api.saveExperiment(links.id, "Trial") };
}

function readListNote(page, listId) {
  return page
    .locator(`#${listId}`)
    .evaluate((list) => getComputedStyle(list, "::before").content.replaceAll('"', ""));
}

const failReads = (route) =>
  route.request().method() === "GET" ? route.abort() : route.fallback();

test("a list is called empty only after it was loaded", async (t) => {
  const links = await fixture.cluster.createArena({ kind: "empty" });
  const page = await (await createProfile(t, fixture.browser))("about:blank");
  const listIds = ["experiment-list", "roster", "link-list"];
  const readNotes = () => Promise.all(listIds.map((id) => readListNote(page, id)));
  const heldRoutes = [];
  let handleRoute = (route) => heldRoutes.push(route);
  await page.route(/\/(experiments|roster|links)$/, (route) => handleRoute(route));
  await page.goto(links.teacher);
  await waitForStatus(page, "Live");
  assert.deepEqual(await readNotes(), Array(3).fill("Loading…"));
  handleRoute = failReads;
  await Promise.all(heldRoutes.map(failReads));
  await waitUntil(async () => (await readNotes()).every((note) => note === OUTDATED_TEXT));
  handleRoute = (route) => route.fallback();
  await waitUntil(async () => !(await readNotes()).includes(OUTDATED_TEXT));
  assert.deepEqual((await readNotes()).slice(0, 2), ["None saved yet.", "No students."]);
});

test("no link is copied for an experiment that was deleted", async (t) => {
  const { links, experiment } = await createExperiment();
  const openPage = await createProfile(t, fixture.browser);
  const pages = [];
  for (const link of [links.teacher, links.spectator]) {
    pages.push(await openPage(`${link}&experiment=${experiment.id}`));
    await waitForStatus(pages.at(-1), "hashes match");
  }
  await fixture.cluster.api.deleteExperiment(links.id, experiment.id);
  for (const page of pages) {
    await page.evaluate(() => void (navigator.clipboard.writeText = async () => undefined));
    await clickButton(page, "Copy a link");
    assert.match(await page.locator("#toasts p").innerText(), /was deleted/);
  }
});

test("the replay of an arena without ticks confirms no hashes", async (t) => {
  const links = await fixture.cluster.createArena({ kind: "empty" });
  const page = await (await createProfile(t, fixture.browser))(`${links.teacher}&replay=0`);
  await waitForStatus(page, /hashes|ticks/);
  assert.equal(await page.locator("#status").innerText(), "No ticks to replay yet");
});

test("an import is confirmed without the list, and its link can be revoked", async (t) => {
  const { links, experiment } = await createExperiment();
  const buffer = Buffer.from(await fixture.cluster.api.exportExperiment(links.id, experiment.id));
  const openPage = await createProfile(t, fixture.browser);
  const page = await openPage(fixture.cluster.links.dashboard);
  await waitForText(page, "Your arenas");
  await page.route(/\/arenas$/, failReads);
  await page.locator("#import-file").setInputFiles({ name: "a.experiment", mimeType: "", buffer });
  await waitForText(page, "a.experiment was imported");
  assert.equal(await readListNote(page, "arena-list"), OUTDATED_TEXT);
  await page.unrouteAll();
  await page.reload();

  await clickButton(page.getByRole("listitem").filter({ hasText: "Imported" }), "Replay");
  await waitForStatus(page, "hashes match");
  const link = await copyWithButton(page, "Copy a link");
  await waitForStatus(await openPage(link), "hashes match");
  await page.bringToFront();
  await clickButton(page, "Revoke");
  await page.locator("#link-list li").waitFor({ state: "detached" });
  await waitForText(await openPage(link), "This link did not open");
});
