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

const fixture = useClusterAndBrowser();

async function openPage(t, link) {
  return (await createProfile(t, fixture.browser, { viewport: { width: 800, height: 500 } }))(link);
}

async function findArenas(name) {
  return (await fixture.cluster.api.listArenas()).filter((arena) => arena.name.startsWith(name));
}

/** Presses a button whose request takes effect, but gets no response. */
async function clickWithLostResponse(page, name, scope = page) {
  await page.route(/v1\/arenas/, async (route) => {
    if (route.request().method() === "GET") {
      return route.fallback();
    }
    await route.fetch();
    await route.abort();
  });
  await clickButton(scope, name);
  await waitForText(page, "cannot be reached");
  await page.unrouteAll({ behavior: "wait" });
}

test("Create, Fork and Delete can be repeated after a lost response", async (t) => {
  const page = await openPage(t, fixture.cluster.links.dashboard);
  const rows = page.getByRole("listitem").filter({ hasText: "Repeated" });
  await page.getByLabel("Name", { exact: true }).fill("Repeated");
  await clickWithLostResponse(page, "Create arena");
  await clickButton(page, "Create arena");
  await rows.first().waitFor();
  const arenas = await findArenas("Repeated");
  assert.equal(arenas.length, 1);

  await page.getByLabel("Name", { exact: true }).fill("Repeated");
  await clickButton(page, "Create arena");
  await rows.nth(1).waitFor();
  await clickWithLostResponse(page, "Delete", rows.first());
  await clickButton(rows.first(), "Delete");
  await rows.nth(1).waitFor({ state: "detached" });

  const [{ id }] = await findArenas("Repeated");
  await clickButton(rows, "Open");
  await waitForStatus(page, "Live");
  const experiment = await fixture.cluster.api.saveExperiment(id, "Trial", {
    firstTick: 1,
    lastTick: 5,
  });
  await page.goto("about:blank");
  await page.goto(
    `${fixture.cluster.links.dashboard}&arena=${id}&experiment=${experiment.id}&replay=5`,
  );
  await page.waitForFunction(() => window.replay?.tick === 5);
  await clickWithLostResponse(page, "Fork an arena…");
  await clickButton(page, "Fork an arena…");
  await waitForStatus(page, "Live");
  assert.equal((await findArenas("Fork at tick")).length, 1);
});

test("an idempotency key covers only requests with the same content", async () => {
  const createArena = async (kind, idempotencyKey) =>
    (await fixture.cluster.api.createArena("Keyed", { kind }, { idempotencyKey })).id;
  const ids = await Promise.all([
    createArena("empty", "a"),
    createArena("empty", "a"),
    createArena("sumo", "a"),
    createArena("empty", "b"),
  ]);
  assert.equal(ids[0], ids[1]);
  assert.equal(new Set(ids).size, 3);
});

test("blank names are refused", async (t) => {
  const { api } = fixture.cluster;
  const { id, student } = await fixture.cluster.createArena({ kind: "empty" }, " 三 ");
  const expected = { code: "invalid_argument", message: /^name must have a visible/ };
  for (const name of ["  ", "\u00a0\u3000", "\u200b \ufeff"]) {
    await assert.rejects(api.createArena(name, { kind: "empty" }), expected);
    await assert.rejects(api.forkArena(id, { name }), expected);
    await assert.rejects(api.saveExperiment(id, name), expected);
    await assert.rejects(joinArena(student, { name }), expected);
  }
  const page = await openPage(t, `${student}&name=%20`);
  await page.getByLabel("Your name").fill("\u200b");
  await clickButton(page, "Join");
  await waitForText(page, "That name is empty");
  await enterName(page, "Ada");
});
