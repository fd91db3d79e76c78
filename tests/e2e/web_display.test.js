import assert from "node:assert/strict";
import { test } from "node:test";
import { joinArena } from "tickarena";
import {
  createProfile,
  joinInBrowser,
  readPixel,
  toPagePoint,
  useClusterAndBrowser,
  waitForText,
} from "./browser.js";
import { waitUntil } from "./cluster.js";

const fixture = useClusterAndBrowser();
const VIEWPORT = { viewport: { width: 900, height: 640 } };

test("a student has no tools while students may only drive, and none covers the arena", async (t) => {
  const bounds = { min: [-15, -3], max: [15, 3] };
  const links = await fixture.cluster.createArena({ bounds, permissions: { is_drive_only: true } });
  const [page] = await joinInBrowser(t, fixture.browser, [links.student], VIEWPORT);
  await waitForText(page, "Drag to look around");
  assert.equal(await page.locator("#tools").isVisible(), false);

  const teacher = await joinArena(links.teacher);
  t.after(() => teacher.close());
  await teacher.setPermissions({ isDriveOnly: false });
  await waitForText(page, "Drag an object to push it");
  const tools = await page.locator("#tools").boundingBox();
  await waitUntil(
    async () => (await toPagePoint(page, { x: -15, y: 0 }))[0] > tools.x + tools.width,
  );
});

test("a hinge and a weld look different", async (t) => {
  const makePair = (name, x) => [
    { name: `${name}_a`, type: "static", size: [1, 1], position: [x, 0] },
    { name: `${name}_b`, size: [0.8, 0.8], position: [x, 0] },
  ];
  const types = ["revolute", "weld"];
  const links = await fixture.cluster.createArena({
    bounds: { min: [-2, -1], max: [2, 1] },
    bodies: types.flatMap((type, index) => makePair(type, 2 * index - 1)),
    joints: types.map((type) => ({ type, body_a: `${type}_a`, body_b: `${type}_b` })),
  });
  const [page] = await joinInBrowser(t, fixture.browser, [links.spectator], VIEWPORT);
  const [slot, head, weld] = [
    await readPixel(page, { x: -1, y: 0 }),
    await readPixel(page, { x: -1, y: 0.09 }),
    await readPixel(page, { x: 1, y: 0 }),
  ];
  assert.ok(2 * slot[0] < Math.min(head[0], weld[0]), `slot=${slot}, head=${head}, weld=${weld}`);
});

test("a wrong path shows a sentence instead of JSON", async (t) => {
  const page = await (await createProfile(t, fixture.browser))(`${fixture.cluster.url}/lesson`);
  assert.match(await page.innerText("body"), /^This page does not exist\./);
});

test("a range error has the field as it was typed, and that field's limits", async (t) => {
  const arena = await joinArena((await fixture.cluster.createArena({})).student);
  t.after(() => arena.close());
  for (const [outcome, expected] of [
    [arena.drive({ left: 5000, right: 0 }), "left=5000 must be a number from -10 to 10"],
    [arena.drive({ left: 1, right: 1, durationTicks: 300 }), "=300 must be a number from 1 to 120"],
    [
      arena.spawnBody({ shape: "box", width: 0.02, height: 1 }),
      "width=0.02 must be a number from 0.1 to 20",
    ],
  ]) {
    const { message } = await outcome;
    assert.ok(message.endsWith(expected), message);
  }
  const smallestBox = { shape: "box", width: 0.1, height: 0.1, density: 0.1 };
  assert.equal((await arena.spawnBody(smallestBox)).status, "applied");
  await assert.rejects(fixture.cluster.createArena({ bodies: [{ size: [4, 0.02] }] }), {
    message: /height_m=0.02 is outside the range \[0.1, 20\]/,
  });
});
