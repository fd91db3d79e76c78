import assert from "node:assert/strict";
import { once } from "node:events";
import { connect, createServer } from "node:net";
import { pipeline } from "node:stream";
import { test } from "node:test";
import {
  clickButton,
  createContext,
  joinInBrowser,
  replaceProgram,
  saveScreenshot,
  useClusterAndBrowser,
  waitForStatus,
} from "./browser.js";

const fixture = useClusterAndBrowser();

async function openCodePanel(t, kind, scene = { kind }) {
  const links = await fixture.cluster.createArena(scene, "Period 3");
  const [page] = await joinInBrowser(t, fixture.browser, [links.student]);
  await clickButton(page, "Code");
  return page;
}

async function waitForOutput(page, pattern) {
  const output = page.getByLabel("Output");
  await output.getByText(pattern).first().waitFor();
  return output.innerText();
}

async function runProgram(page, source, pattern) {
  await replaceProgram(page, source);
  await clickButton(page, "Run");
  return waitForOutput(page, pattern ?? /Finished|Error/);
}

test("an example drives the student's own rover, and the draft survives a reload", async (t) => {
  const page = await openCodePanel(t, "empty");
  await page.getByLabel("Examples").selectOption("Drive to a point");
  await clickButton(page, "Run");
  assert.match(await waitForOutput(page, /Finished|Error/), /Arrived at tick/);
  const rovers = await page.evaluate(() => arena.getBodies().filter((body) => body.ownerId));
  assert.deepEqual(
    rovers.map(({ x, y }) => Math.hypot(x - 3, y - 2) < 1),
    [true],
  );
  await replaceProgram(page, "// was 1");
  await page.reload();
  await clickButton(page, "Code");
  assert.equal(await page.getByRole("textbox", { name: "Program" }).innerText(), "// was 1");
});

async function openCodePanelThroughProxy(t) {
  const links = await fixture.cluster.createArena({ kind: "empty" });
  // The request interception of joinInBrowser() would disable the HTTP cache.
  const context = await createContext(fixture.browser);
  t.after(() => context.close());
  const link = new URL(`${links.student}&name=Ada`);
  const gatewayPort = link.port;
  const sockets = [];
  const proxy = createServer((socket) => {
    sockets.push(socket);
    pipeline(socket, connect(gatewayPort, link.hostname), socket, () => undefined);
  }).unref();
  await once(proxy.listen(0, link.hostname), "listening");
  link.port = proxy.address().port;
  const page = await context.newPage();
  await page.goto(link.href);
  await waitForStatus(page, "Live");
  await clickButton(page, "Code");
  const closeProxy = () => {
    proxy.close();
    sockets.forEach((socket) => socket.destroy());
  };
  return { page, closeProxy };
}

test("a program runs again while the gateway of its page is unreachable", async (t) => {
  const { page, closeProxy } = await openCodePanelThroughProxy(t);
  await runProgram(page, "");
  closeProxy();
  assert.match(await runProgram(page, "console.log(6 * 7);", /42|could not/), /42/);
});

test("the first program runs while the gateway of its page is unreachable", async (t) => {
  const { page, closeProxy } = await openCodePanelThroughProxy(t);
  await page.getByRole("textbox", { name: "Program" }).waitFor();
  closeProxy();
  assert.match(await runProgram(page, "console.log(6 * 7);", /42|could not/), /42/);
});

test("errors name their line, and an endless loop can be stopped", async (t) => {
  const page = await openCodePanel(t, "empty");
  for (const [source, expected] of [
    ["let a;\nlet = = 1;", /Line 2: SyntaxError/],
    ['import { joinArena } from "tickarena";\nawait joinArena();\nfly();', /Line 3: .*fly/],
    ["setTimeout(() => {\n\n\nnull.x; }, 200);", /Line 4: TypeError/],
    ["\narena.removeBody(999);", /Line 2: removeBody.. had no effect: body not found/],
    ["console.log('<b>', { a: 1 });", /<b> {"a":1}/],
    ["for (;;) arena.drive({ left: 0, right: 0 });", /Line 1: .*too many commands/],
  ]) {
    assert.match(await runProgram(page, source), expected);
  }
  await runProgram(page, "for (;;) console.log(1);", /Too much output/);
  await clickButton(page, "Stop");
  await waitForOutput(page, "Stopped.");
});

test("a program's ray hits the seam of a wall, and passes a slit and the wall's end", async (t) => {
  const bodies = [0, 1.2, 2.41].map((y) => ({ type: "static", size: [1, 1.2], position: [3, y] }));
  const page = await openCodePanel(t, undefined, { bodies, rover_starts: [{ position: [-3, 0] }] });
  const rays = `[0.6, 1.805, -0.601].map((y) => arena.castRay({ x: 0, y }, 0, 9)?.distance ?? 9)`;
  const output = await runProgram(page, `console.log(${rays})`);
  assert.deepEqual(JSON.parse(output.split("\n")[0]), [2.5, 9, 9]);
  assert.deepEqual(await page.evaluate(rays), [2.5, 9, 9]);
});

test("a ray passes between distant near misses, and hits a narrow slit off center", async (t) => {
  const bodies = [
    ...[0.51, 4, 5.024].map((y) => ({ size: [1, 1], position: [3, y] })),
    ...[-4, -5.024].map((y) => ({ radius: 0.5, position: [3, y] })),
    { size: [1, 1], position: [8, -0.51] },
  ];
  const scene = { gravity: [0, 0], bodies, rover_starts: [{ position: [-3, 0] }] };
  const page = await openCodePanel(t, undefined, scene);
  const rays = `[0, 4.502, -4.502].map((y) => arena.castRay({ x: 0, y }, 0, 9)?.distance ?? 9)`;
  const output = await runProgram(page, `console.log(${rays})`);
  assert.deepEqual(JSON.parse(output.split("\n")[0]), [9, 2.5, 3]);
  assert.deepEqual(await page.evaluate(rays), [9, 2.5, 3]);
});

test("a ray that grazes a body has the sensor's range, in a program as in the SDK", async (t) => {
  const angles = [0, 1, 2, 3].map((index) => (index * Math.PI) / 2);
  const rays = `${JSON.stringify(angles)}.map((angle) => arena.measureRange(angle, 9).toFixed(3))`;
  for (const side of [-0.5, 0.5]) {
    const bodies = [
      { type: "static", size: [1, 1], position: [3, side] },
      { type: "static", size: [1, 1], position: [-side, 3] },
      { type: "static", size: [1, 1], position: [-3, -side] },
      { type: "static", radius: 0.5, position: [side, -3] },
    ];
    const scene = { gravity: [0, 0], bodies, rover_starts: [{ position: [0, 0] }] };
    const page = await openCodePanel(t, undefined, scene);
    const expected = await page.evaluate(async (angles) => {
      arena.enableSensors({ angles, rangeMax: 9 });
      return (await arena.waitForReading()).ranges.map(({ distance }) => distance.toFixed(3));
    }, angles);
    assert.deepEqual(expected, ["2.500", "2.500", "2.500", "3.000"]);
    const output = await runProgram(page, `console.log(${rays})`);
    assert.deepEqual(
      { program: JSON.parse(output.split("\n")[0]), sdk: await page.evaluate(rays) },
      { program: expected, sdk: expected },
    );
  }
});

test("a ray from within two bodies hits the higher id, in a program as in the SDK", async (t) => {
  const bodies = [1, 2].map((radius) => ({ type: "static", radius, position: [3, 0] }));
  const page = await openCodePanel(t, undefined, { bodies, rover_starts: [{ position: [-3, 0] }] });
  const query = "arena.castRay({ x: 3, y: 0 }, 0, 0).bodyId";
  assert.equal(await runProgram(page, `console.log(${query})`), "2\nFinished.");
  assert.equal(await page.evaluate(query), 2);
});

test("a program has the SDK's queries, but no token, storage or network", async (t) => {
  const page = await openCodePanel(t, "demo");
  const vertices = [
    { x: -1, y: -1 },
    { x: 1, y: -1 },
    { x: 0, y: 1 },
  ];
  await fixture.cluster.runCommand("arena", "pause", await page.evaluate(() => `${arena.id}`));
  await page.waitForFunction(() => arena.getProperties().isPaused);
  const options = { shape: "polygon", x: 3, y: 3, vertices };
  assert.equal((await page.evaluate((body) => arena.spawnBody(body), options)).status, "applied");
  const rays = `Array.from({ length: 60 }, (_, i) => arena.castRay({ x: i % 7 - 2.1, y: i % 5 }, i, 9)?.distance ?? 9)`;
  const distances = JSON.parse((await runProgram(page, `console.log(${rays})`)).split("\n")[0]);
  for (const [index, expected] of (await page.evaluate(rays)).entries()) {
    assert.ok(Math.abs(distances[index] - expected) < 0.01, `${distances[index]} != ${expected}`);
  }

  const output = await runProgram(
    page,
    `console.log(typeof localStorage, typeof sessionStorage, typeof document, arena.identityToken);
     console.log(await indexedDB.databases(), await caches.keys());
     console.log((JSON.stringify(arena) + location.href).includes("eyJ"));
     console.log(await fetch("/healthz").then(() => "fetched", () => "blocked"));`,
  );
  assert.equal(output, `${"undefined ".repeat(4).trim()}\n[] []\nfalse\nblocked\nFinished.`);
  await page.getByLabel("Examples").selectOption("Drive a square");
  await saveScreenshot(page, "code");
});

test("the output keeps the last line of a flood, and has all console methods", async (t) => {
  const page = await openCodePanel(t, "empty");
  const flood =
    'for (let index = 0; index < 5000; index++) console.log(index); console.log("Sum");';
  assert.match(await runProgram(page, flood), /4999\nSum\nFinished/);
  const source =
    'console.debug("a"); console.table([{ x: 1 }]); console.assert(1); console.assert(0, "b");';
  assert.equal(await runProgram(page, source), 'a\n0: {"x":1}\nAssertion failed. b\nFinished.');
});

test("a drive key after a choice in Examples drives, and keeps the example", async (t) => {
  const page = await openCodePanel(t, "empty");
  await page.getByLabel("Examples").focus();
  await page.getByLabel("Examples").selectOption("Avoid walls");
  const { x } = await page.evaluate(() => arena.getRover());
  await page.keyboard.down("ArrowDown");
  await page.waitForFunction((startX) => arena.getRover().x !== startX, x);
  assert.match(await page.getByRole("textbox", { name: "Program" }).innerText(), /enableSensors/);
});
