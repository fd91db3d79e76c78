import assert from "node:assert/strict";
import { test } from "node:test";
import { joinArena } from "tickarena";
import {
  clickButton,
  createProfile,
  enterName,
  useClusterAndBrowser,
  waitForStatus,
  waitForText,
} from "./browser.js";
import { TIMEOUT_MS } from "./cluster.js";

const fixture = useClusterAndBrowser();
const getParticipantId = (page) => page.evaluate(() => arena.participantId);

async function openBlankPage(t) {
  const openPage = await createProfile(t, fixture.browser, {
    viewport: { width: 720, height: 400 },
  });
  return [await openPage("about:blank"), await fixture.cluster.createArena({ kind: "empty" })];
}

async function denySiteData(page) {
  await page.addInitScript(() => {
    for (const name of ["localStorage", "sessionStorage"]) {
      Object.defineProperty(window, name, {
        get() {
          throw new DOMException("Access is denied", "SecurityError");
        },
      });
    }
  });
}

test("an altered link opens, and a name keeps its rover until the teacher removes it", async (t) => {
  const [page, { id, student }] = await openBlankPage(t);
  const openInEmptyTab = async (link) => {
    await page.evaluate(() => sessionStorage.clear());
    await page.goto("about:blank");
    await page.goto(link);
  };
  await page.goto(`${student.replace("#token=", "%23token%3D")}%26name%3DAda`);
  await waitForStatus(page, "Live");
  await openInEmptyTab(`${student}…`);
  assert.equal(await getParticipantId(await enterName(page, "ada")), 1);
  await openInEmptyTab(`${student}&name=Ada`);
  await waitForStatus(page, "Live");
  assert.equal(await getParticipantId(page), 1);
  await fixture.cluster.api.removeStudent(id, 1);
  await waitForText(page, "The teacher has removed you from this arena.");
  assert.equal(await getParticipantId(await enterName(page, "Ada")), 2);
  await openInEmptyTab(`${student.slice(0, -9)}…`);
  await waitForText(page, "This link is not valid");
});

test("a student whose claim fails enters the arena without a rover", async (t) => {
  const [page, links] = await openBlankPage(t);
  await page.goto(`${links.student}&name=Ada`);
  await waitForStatus(page, "Live");
  const teacher = await joinArena(links.teacher, { timeoutMs: TIMEOUT_MS });
  t.after(() => teacher.close());
  assert.equal((await teacher.removeParticipant(1)).status, "applied");
  await page.reload();
  await waitForStatus(page, "Live");
  assert.equal(await getParticipantId(page), 1);
  assert.equal(await page.evaluate(() => arena.getRover()), undefined);
});

test("without site data, a bad name is corrected and the join waits for the servers", async (t) => {
  const [page, { student }] = await openBlankPage(t);
  await denySiteData(page);
  await page.goto(`${student}&name=${"x".repeat(200)}`);
  await waitForText(page, "That name is empty, too long");
  await page.route(/wasm|v1/, (route) => route.abort());
  await page.getByLabel("Your name").fill("Ada");
  await clickButton(page, "Join");
  await waitForText(page, "Waiting for the servers");
  await page.unrouteAll();
  await waitForStatus(page, "Live");
});

test("without site data, a student whose claim fails is one participant", async (t) => {
  const [page] = await openBlankPage(t);
  const bounds = { min: [-60, -60], max: [60, 60] };
  const links = await fixture.cluster.createArena({ bounds });
  const teacher = await joinArena(links.teacher, { timeoutMs: TIMEOUT_MS });
  t.after(() => teacher.close());
  await teacher.setPaused(true);
  const joinStudents = async () => {
    for (let count = 0; count < 40; count++) {
      (await joinArena(links.student, { timeoutMs: TIMEOUT_MS })).close();
    }
  };
  await Promise.all(Array.from({ length: 25 }, joinStudents));
  await denySiteData(page);
  await page.goto(`${links.student}&name=Ada`);
  await waitForStatus(page, /Live|Paused/);
  assert.equal(await getParticipantId(page), teacher.participantId + 1001);
});

test("the page explains a router's overloaded, suspended and full answers", async (t) => {
  const [page, { student }] = await openBlankPage(t);
  /** Replaces each message of the router; see docs/protocol.md. */
  const redirect = Buffer.from([0x24, 100]);
  let replacement = redirect;
  await page.routeWebSocket(/view/, (client) =>
    client.connectToServer().onMessage((message) => client.send(replacement ?? message)),
  );
  await page.goto(`${student}&name=Ada`);
  await waitForText(page, "no room for more viewers");
  for (const [message, status, banner] of [
    [Buffer.from([0x23, 4]), "Overloaded", "time runs slowly"],
    [Buffer.from([0x23, 5]), "Suspended", "stopped after a fault"],
    [redirect, "Waiting", "This page keeps trying"],
  ]) {
    replacement = undefined;
    await waitForStatus(page, "Live");
    replacement = message;
    await waitForStatus(page, status);
    await page.locator("#banner").getByText(banner).waitFor();
  }
});
