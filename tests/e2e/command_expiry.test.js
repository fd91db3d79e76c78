import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { isDeepStrictEqual } from "node:util";
import { joinArena } from "tickarena";
import { createProfile, useClusterAndBrowser, waitForStatus } from "./browser.js";
import { waitUntil } from "./cluster.js";
import { startFaultProxy } from "./fault_proxy.js";

const fixture = useClusterAndBrowser();
const OUTAGE_TICK_COUNT = 360;

/** Returns a teacher whose connection stays intact, and a proxy for students. */
async function startArena(t) {
  const links = await fixture.cluster.createArena({ kind: "empty" });
  const teacher = await joinArena(links.teacher);
  t.after(() => teacher.close());
  return { links, teacher, proxy: await startFaultProxy(t, links.student) };
}

/** The bytes of `sendCommands` arrive after `tickCount` ticks, before the client can reconnect. */
async function delayCommands({ teacher, proxy }, tickCount, sendCommands) {
  proxy.isRefusing = true;
  const deliverBytes = proxy.holdConnections();
  await sendCommands();
  await teacher.waitForTick(tickCount);
  await deliverBytes();
  await teacher.waitForTick(30);
  proxy.isRefusing = false;
}

for (const [tickCount, isApplied] of [
  [30, true],
  [OUTAGE_TICK_COUNT, false],
]) {
  test(`a drive that arrives ${tickCount} ticks late is ${isApplied ? "applied" : "refused"}`, async (t) => {
    const arena = await startArena(t);
    const student = await joinArena(arena.proxy.link, { claimsRover: true });
    t.after(() => student.close());
    const rover = student.getRover();
    let command;
    await delayCommands(arena, tickCount, () => {
      command = student.drive({ left: 3, right: 3, durationTicks: 60 });
    });
    assert.equal((await command).status !== "refused", isApplied);
    const { x, y } = arena.teacher.getBody(rover.id);
    assert.equal(x !== rover.x || y !== rover.y, isApplied);
  });
}

test("a late drive is refused although the arena was held during the outage", async (t) => {
  const { teacher, proxy } = await startArena(t);
  const student = await joinArena(proxy.link, { claimsRover: true });
  t.after(() => student.close());
  const isSimulator = (node) => node.name.startsWith("simulator");
  proxy.isRefusing = true;
  const deliverBytes = proxy.holdConnections();
  const command = student.drive({ left: 3, right: 3, durationTicks: 60 });
  fixture.cluster.signalNodes(isSimulator, "SIGSTOP");
  await setTimeout(4000);
  fixture.cluster.signalNodes(isSimulator, "SIGCONT");
  await teacher.waitForTick(15);
  await deliverBytes();
  await teacher.waitForTick(30);
  proxy.isRefusing = false;
  assert.equal((await command).status, "refused");
});

test("a drive that was unsent before a sleep is refused", async (t) => {
  const links = await fixture.cluster.createArena({ kind: "empty" });
  const student = await joinArena(links.student, { claimsRover: true });
  t.after(() => student.close());
  const readWallClock = Date.now;
  let sleptMs = 60_000;
  t.mock.method(Date, "now", () => readWallClock() + sleptMs);
  // After the first sleep, a command waits for the next epoch.
  const command = student.drive({ left: 3, right: 3, durationTicks: 60 });
  sleptMs += 60_000;
  assert.equal((await command).status, "refused");
});

test("a key that was pressed during an outage does not move the rover afterwards", async (t) => {
  const arena = await startArena(t);
  const page = await (await createProfile(t, fixture.browser))("about:blank");
  await page.route(/\/join$/, async (route) => {
    const url = new URL(route.request().url());
    url.port = new URL(arena.proxy.link).port;
    await route.fulfill({ response: await route.fetch({ url: url.href }) });
  });
  // After a refused WebSocket, the page requests its URL over HTTP.
  await page.route("http://localhost:*/*", (route) => route.fulfill());
  await page.goto(`${arena.links.student}&name=Ada`);
  await waitForStatus(page, "Live");
  const rover = await waitUntil(() => page.evaluate(() => window.arena.getRover()));
  await delayCommands(arena, OUTAGE_TICK_COUNT, () => page.keyboard.down("ArrowUp"));
  assert.deepEqual(arena.teacher.getBody(rover.id), rover);
  // The key is still down, and its new commands are timely.
  await waitUntil(() => !isDeepStrictEqual(arena.teacher.getBody(rover.id), rover));
});
