import assert from "node:assert/strict";
import { test } from "node:test";
import puppeteer from "puppeteer-core";
import { joinArena } from "tickarena";
import {
  clickButton,
  createProfile,
  replaceProgram,
  useClusterAndBrowser,
  waitForStatus,
} from "./browser.js";
import { TIMEOUT_MS, waitUntil } from "./cluster.js";

const fixture = useClusterAndBrowser();
const getEditor = (page) => page.getByRole("textbox", { name: "Program" });

/** Returns the arena's id, and a function that opens a further tab of one student. */
async function createStudent(t, bodies = []) {
  const bounds = { min: [-400, -400], max: [400, 400] };
  const scene = { gravity: [0, 0], bounds, bodies, rover_starts: [{ position: [0, 0] }] };
  const { id, student } = await fixture.cluster.createArena(scene);
  const openPage = await createProfile(t, fixture.browser, {
    viewport: { width: 720, height: 400 },
  });
  const openTab = async () => {
    const page = await openPage(`${student}&name=Ada`);
    await waitForStatus(page, "Live");
    return page;
  };
  return { id, openTab };
}

async function openCodePanel(t) {
  const page = await (await createStudent(t)).openTab();
  await clickButton(page, "Code");
  return page;
}

async function waitForOutput(page, pattern) {
  await page.getByLabel("Output").getByText(pattern).first().waitFor();
  return page.getByLabel("Output").innerText();
}

async function runProgram(page, source, pattern = /Finished|Error/) {
  await replaceProgram(page, source);
  await clickButton(page, "Run");
  return waitForOutput(page, pattern);
}

/** Returns the distance that the rover moves in the next `tickCount` ticks. */
function measureTravel(page, tickCount) {
  return page.evaluate(async (count) => {
    const start = arena.getRover();
    await arena.waitForTick(count);
    return Math.hypot(arena.getRover().x - start.x, arena.getRover().y - start.y);
  }, tickCount);
}

test("a keystroke in an older tab keeps the program that a newer tab saved", async (t) => {
  const { openTab } = await createStudent(t);
  const older = await openTab();
  await clickButton(older, "Code");
  await replaceProgram(older, "// first");
  const newer = await openTab();
  await clickButton(newer, "Code");
  await replaceProgram(newer, "// second");
  await newer.close();
  await getEditor(older).getByText("// second").waitFor();
  await getEditor(older).press("Control+End");
  await getEditor(older).press("!");
  await older.reload();
  await clickButton(older, "Code");
  assert.equal(await getEditor(older).innerText(), "// second!");
});

const DRIVE = "left: 10, right: 10, durationTicks: 120";
for (const [cause, source] of Object.entries({
  "a force": "await arena.applyForce({ x: 100, durationTicks: 120 });",
  "a scheduled drive": `const schedule = () => arena.drive({ ${DRIVE}, tick: arena.tickInfo.tick + 90 });
    schedule(); setInterval(schedule, 500);`,
  "a drive at the rate limit": `await arena.drive({ ${DRIVE} });
    let pendingCount = 0;
    await new Promise((resolve) => setInterval(async () => {
      if (pendingCount >= 200) return;
      pendingCount++;
      if ((await arena.drive({ ${DRIVE} })).status === "refused") resolve();
      pendingCount--;
    }, 10));`,
})) {
  test(`the rover rests once a program with ${cause} has stopped`, async (t) => {
    const page = await openCodePanel(t);
    await runProgram(
      page,
      `${source}\nconsole.log("ready"); await arena.waitForTick(1e6);`,
      "ready",
    );
    await clickButton(page, "Stop");
    await waitForOutput(page, "Stopped.");
    const distance = await measureTravel(page, 110);
    assert.ok(distance < 0.1, `distance=${distance}`);
  });
}

test("Stop brakes wheel speeds that were set before the round", async (t) => {
  const bounds = { min: [-400, -400], max: [400, 400] };
  const match = { countdown_s: 0, phases: { lobby: { can_drive: false } } };
  const links = await fixture.cluster.createArena({
    bounds,
    linear_damping: 0,
    rover_starts: [{ position: [0, 0] }],
    match,
  });
  const page = await (await createProfile(t, fixture.browser))(`${links.student}&name=Ada`);
  await clickButton(page, "Code");
  const teacher = await joinArena(links.teacher);
  t.after(() => teacher.close());
  await page.waitForFunction(() => arena.getRover());
  const source = `await robot.setWheelSpeeds(5, 5);
    await robot.waitSeconds(1); console.log("ready"); await robot.waitSeconds(1000);`;
  await runProgram(page, source, "ready");
  await waitUntil(async () => (await teacher.startRound()).status === "applied");
  await page.waitForFunction(() => arena.getRover().x > 2);
  await clickButton(page, "Stop");
  await waitForOutput(page, "Stopped.");
  const distance = await measureTravel(page, 30);
  assert.ok(distance < 0.1, `distance=${distance}`);
});

test("the rover rests once a program that holds 16 forces has stopped", async (t) => {
  const bodies = Array.from({ length: 16 }, (_, index) => ({ radius: 0.2, position: [index, 4] }));
  const page = await (await createStudent(t, bodies)).openTab();
  await clickButton(page, "Code");
  const source = `await arena.drive({ left: 2, right: 2, durationTicks: 10 });
    await arena.waitForTick(15);
    for (;;) {
      await Promise.all(Array.from({ length: 16 }, (_, index) =>
        arena.applyForce({ bodyId: index + 1, y: 0.01, durationTicks: 120 })));
      console.log("ready");
      await arena.waitForTick(60);
    }`;
  await runProgram(page, source, "ready");
  await clickButton(page, "Stop");
  await waitForOutput(page, "Stopped.");
  const distance = await measureTravel(page, 30);
  assert.ok(distance < 0.1, `distance=${distance}`);
});

test("Stop and Run work in a paused world in which an earlier run holds 16 forces", async (t) => {
  const bodies = Array.from({ length: 16 }, (_, index) => ({ radius: 0.2, position: [index, 4] }));
  const { id, openTab } = await createStudent(t, bodies);
  const page = await openTab();
  await clickButton(page, "Code");
  await fixture.cluster.runCommand("arena", "pause", `${id}`);
  await runProgram(
    page,
    "for (let bodyId = 1; bodyId <= 16; bodyId++) await arena.applyForce({ bodyId, y: 0.01 });",
  );
  const source = `for (;;) {
      const command = arena.drive({ left: 1, right: 1, tick: arena.tickInfo.tick + 60 });
      console.log("ready");
      await command;
    }`;
  await runProgram(page, source, "ready");
  await clickButton(page, "Stop");
  await waitForOutput(page, "Stopped.");
  assert.match(await runProgram(page, `console.log("next run")`), /next run/);
});

test("a pause during the braking does not release the brake", async (t) => {
  const { id, openTab } = await createStudent(t);
  const page = await openTab();
  await clickButton(page, "Code");
  await page.exposeFunction("pauseArena", () =>
    fixture.cluster.runCommand("arena", "pause", `${id}`),
  );
  const source = `await arena.drive({ ${DRIVE} }); console.log("ready"); await arena.waitForTick(1e6);`;
  await runProgram(page, source, "ready");
  await page.evaluate(() => {
    const [drive, waitForTick] = [arena.drive.bind(arena), arena.waitForTick.bind(arena)];
    window.driveDurations = [];
    arena.drive = (options) => (window.driveDurations.push(options.durationTicks), drive(options));
    // The pause begins within the first wait for the rover's rest.
    arena.waitForTick = async (count) => {
      arena.waitForTick = waitForTick;
      await window.pauseArena();
      while (!arena.getProperties().isPaused) {
        await waitForTick();
      }
      return waitForTick(count);
    };
  });
  await clickButton(page, "Stop");
  await waitForOutput(page, "Stopped.");
  assert.equal(await page.evaluate(() => arena.getProperties().isPaused), true);
  assert.equal(await page.evaluate(() => window.driveDurations.at(-1)), 120);
});

test("an error brakes the rover, and no brake reaches the next run", async (t) => {
  const page = await openCodePanel(t);
  await page.evaluate(() => {
    const drive = arena.drive.bind(arena);
    window.speeds = [];
    arena.drive = (options) => (window.speeds.push(options.left), drive(options));
  });
  await runProgram(page, `await arena.drive({ ${DRIVE} }); await arena.waitForTick(20); fly();`);
  await runProgram(
    page,
    "await arena.drive({ left: 3, right: 3 }); await arena.waitForTick(60);",
    "Finished",
  );
  assert.match((await page.evaluate(() => window.speeds)).join(), /^10(,0)+,3$/);
});

test("the output keeps the values that JSON lacks, and a program can catch errors", async (t) => {
  const page = await openCodePanel(t);
  assert.equal(
    await runProgram(
      page,
      `const cycle = {}; cycle.self = cycle;
      console.log({ a: NaN, b: [-Infinity, undefined] }, new Set([1]), new Map([["k", 2n]]), cycle);`,
    ),
    '{"a":NaN,"b":[-Infinity,undefined]} Set {1} Map {"k" => 2} {"self":[circular]}\nFinished.',
  );
  const enable = "arena.enableSensors({ rangeMax: 1000 });";
  assert.equal(
    await runProgram(
      page,
      `try { ${enable} } catch (error) { console.log(error.code); }`,
      /Finished|Line/,
    ),
    "invalid_argument\nFinished.",
  );
  assert.match(await runProgram(page, `// first\n${enable}`), /^Line 2: .*rangeMax=1000/);
  const error = { code: "permission_denied", message: "denied" };
  await page.route(/objects$/, (route) => route.fulfill({ status: 403, json: { error } }));
  assert.equal(
    await runProgram(
      page,
      "await arena.fetchDetails().catch(({ message }) => console.log(message));",
    ),
    "denied\nFinished.",
  );
  assert.equal(
    await runProgram(page, "// first\narena.fetchDetails();"),
    "Line 2: TickarenaError: denied",
  );
});

const COMPUTE = "for (const end = Date.now() + 1000; Date.now() < end; );";

test("a program's view is stale after a long computation, until a status event", async (t) => {
  const source = `while (arena.status !== "live") await arena.waitForTick();
    ${COMPUTE} console.log(arena.status);
    await new Promise((resolve) => arena.on("status", (status) => status === "live" && resolve()));
    arena.close();`;
  assert.equal(await runProgram(await openCodePanel(t), source), "stale\nFinished.");
});

test("after a long computation, a program reads a tick that arrived during it", async (t) => {
  const page = await openCodePanel(t);
  await page.evaluate(() => {
    window.arrivals = [];
    arena.on("tick", ({ tick }) => window.arrivals.push({ tick, time: Date.now() }));
  });
  const source = `await arena.waitForTick(5); ${COMPUTE}
    console.log(Date.now(), (await arena.waitForTick()).tick);`;
  const [endTime, tick] = (await runProgram(page, source)).split(/\s/).map(Number);
  const arrivals = await page.evaluate(() => window.arrivals);
  const expected = arrivals.findLast(({ time }) => time < endTime - 100).tick;
  assert.ok(tick >= expected, `tick=${tick}, expected at least ${expected}`);
});

test("a slow loop on the page's thread reads the ticks of its last computation", async (t) => {
  const page = await (await createStudent(t)).openTab();
  const tickCounts = await page.evaluate(async () => {
    // A loaded machine must not reach the timeout of the catch-up, which is 100 ms.
    const startTimer = window.setTimeout;
    window.setTimeout = (callback, delayMs) =>
      startTimer(callback, delayMs === 100 ? 60_000 : delayMs);
    const counts = [];
    for (let index = 0; index < 10; index++) {
      const firstTick = arena.tickInfo.tick;
      for (const end = performance.now() + 300; performance.now() < end;);
      counts.push((await arena.waitForTick()).tick - firstTick);
    }
    return counts;
  });
  assert.ok(Math.min(...tickCounts) >= 15, `tickCounts=${tickCounts}`);
});

test("a program gets no reading of its previous sensor options", async (t) => {
  const source = `for (let index = 0; index < 6; index++) {
      arena.enableSensors({ angles: [0], rangeMax: 1 + (index % 2) });
      const previous = arena.getReading();
      console.log(previous, (await arena.waitForReading()).ranges[0].distance);
    }
    arena.enableSensors({ angles: [0], rangeMax: 2 });
    console.log(arena.getReading().ranges[0].distance);`;
  assert.equal(
    await runProgram(await openCodePanel(t), source),
    `${"undefined 1\nundefined 2\n".repeat(3)}2\nFinished.`,
  );
});

test("a program can generate UUIDs", async (t) => {
  const output = await runProgram(await openCodePanel(t), "console.log(crypto.randomUUID());");
  assert.match(output, /^[\da-f]{8}-[\da-f]{4}-4[\da-f]{3}-[89ab][\da-f]{3}-[\da-f]{12}\n/);
});

test("a program cannot store data", async (t) => {
  const page = await openCodePanel(t);
  for (const source of [
    'indexedDB.open("shared");',
    'await caches.open("shared");',
    "await navigator.storage.getDirectory();",
  ]) {
    assert.match(await runProgram(page, source), /^Line 1: \w+Error|^SecurityError/);
  }
});

// Playwright reports the crash of a frame as that of its page, so this test uses Puppeteer.
test("the page survives a program that exhausts its memory", async (t) => {
  // Puppeteer's default arguments would disable the process isolation of sandboxed frames.
  const browser = await puppeteer.launch({
    executablePath: process.env.CHROMIUM ?? "/usr/bin/chromium",
    ignoreDefaultArgs: true,
    args: [
      ...puppeteer.defaultArgs().map((argument) => argument.replace("IsolateSandboxedIframes", "")),
      "--no-sandbox",
      "--js-flags=--max-old-space-size=256",
    ],
    timeout: TIMEOUT_MS,
  });
  t.after(() => browser.close());
  const page = await browser.newPage();
  page.setDefaultTimeout(TIMEOUT_MS);
  await page.goto(`${(await fixture.cluster.createArena({ kind: "empty" })).student}&name=Ada`);
  await page.locator("#code-toggle").click();
  for (const [source, expected] of [
    ["const rows = []; for (;;) rows.push(new Array(1e6).fill(0.5));", "out of memory"],
    ["console.log(1);", "Finished"],
  ]) {
    await page.locator(".cm-content").click();
    await page.$eval(".cm-content", (editor, text) => (editor.innerText = text), source);
    await page.locator("#run-program").click();
    await waitUntil(async () =>
      (await page.$eval("#program-output", (node) => node.textContent)).includes(expected),
    );
  }
});

test("Tab indents, and Run ends on a closed page", async (t) => {
  const page = await openCodePanel(t);
  await replaceProgram(page, "");
  await page.keyboard.press("Tab");
  await page.keyboard.type("// was");
  assert.equal(await getEditor(page).innerText(), "  // was");
  await fixture.cluster.api.deleteArena(await page.evaluate(() => arena.id));
  await waitForStatus(page, "Closed");
  await runProgram(page, "await arena.waitForTick();", "no longer connected");
  assert.ok(await page.getByRole("button", { name: "Stop" }).isDisabled());
});

test("the code panel opens with its layout after a first attempt during an outage", async (t) => {
  const page = await (await createStudent(t)).openTab();
  await page.route(/assets/, (route) => route.abort());
  await clickButton(page, "Code");
  await page.locator("#toasts p").waitFor();
  await page.unrouteAll();
  await clickButton(page, "Code");
  await getEditor(page).waitFor();
  assert.equal(
    await page.locator("#code-panel").evaluate((panel) => getComputedStyle(panel).display),
    "flex",
  );
  assert.equal(await runProgram(page, "console.log(1);"), "1\nFinished.");
});

test("the error of a function that a program did not await is reported", async (t) => {
  const page = await openCodePanel(t);
  for (let index = 0; index < 10; index++) {
    // The next view is queued during the computation.
    const source = `async function main() {
        await arena.waitForTick(2);
        for (const end = Date.now() + 60; Date.now() < end; );
        throw new Error("run ${index}");
      }
      main();`;
    assert.match(await runProgram(page, source), new RegExp(`Error: run ${index}$`));
  }
});

test("close() in a program leaves its other and later clients open", async (t) => {
  const source = `const [first, second] = [await joinArena(), await joinArena()];
    first.close();
    await second.waitForTick();
    second.close();
    console.log(second.status, (await (await joinArena()).drive({ left: 0, right: 0 })).status);`;
  assert.match(
    await runProgram(await openCodePanel(t), source),
    /^closed (applied|saved)\nFinished/,
  );
});

test("close() in a program refuses its commands and rejects its waits", async (t) => {
  const source = `const waits = [arena.waitForTick(1e6)];
    arena.on("close", () => console.log("close"));
    arena.close();
    arena.on("tick", () => console.log("tick"));
    waits.push(arena.waitForTick());
    const codes = Promise.all(waits.map((wait) => wait.catch(({ code }) => code)));
    const { status, code } = await arena.drive({ left: 1, right: 1 });
    console.log(arena.status, status, code, ...(status === "refused" ? await codes : []));
    if (status !== "refused") throw new Error();`;
  assert.equal(
    await runProgram(await openCodePanel(t), source),
    "close\nclosed refused unavailable unavailable unavailable\nFinished.",
  );
});

test("a line of output that is cut off says so", async (t) => {
  const source = `const text = "1".repeat(2000);
    console.log(text); console.log(text + "1"); console.log(text, 1);`;
  const lines = (await runProgram(await openCodePanel(t), source)).split("\n");
  assert.deepEqual(
    lines.map((line) => line.replace(/^1+/, "")),
    ["", "… (cut off)", "… (cut off)", "Finished."],
  );
});

test("close() in a program affects only its own client", async (t) => {
  const source = `const [first, second] = [await joinArena(), await joinArena()];
    let tickCount = 0;
    const removeListener = first.on("tick", () => tickCount++);
    first.close();
    await second.waitForTick(2);
    removeListener();
    first.close();
    const isRefused = async (client) => (await client.drive({})).status === "refused";
    console.log(tickCount, await isRefused(first), await isRefused(second));
    second.close();
    console.log(await isRefused(arena));
    await joinArena();
    console.log(first.status);`;
  assert.equal(
    await runProgram(await openCodePanel(t), source),
    "0 true false\nfalse\nclosed\nFinished.",
  );
});

test("a client of a program never reads the rays of another client's sensors", async (t) => {
  const source = `const [first, second] = [await joinArena(), await joinArena()];
    first.enableSensors({ angles: [0] });
    second.enableSensors({ angles: [1, 2, 3] });
    console.log((await second.waitForReading()).ranges.length, first.getReading());
    console.log(await first.waitForReading().catch((error) => error.code));
    first.close();
    first.disableSensors();
    console.log((await second.waitForReading()).ranges.length);`;
  assert.equal(
    await runProgram(await openCodePanel(t), source),
    "3 undefined\nconflict\n3\nFinished.",
  );
});

test("a joined client's listener keeps its program running, with the shared sensors", async (t) => {
  const source = `const client = await joinArena();
    arena.enableSensors({ angles: [0] });
    arena.close();
    client.on("tick", () => {
      if (client.getReading()) {
        console.log(client.getReading().ranges.length);
        client.close();
      }
    });`;
  assert.equal(await runProgram(await openCodePanel(t), source), "1\nFinished.");
});

test("a program that changes the result of a query changes no later result", async (t) => {
  const source = `arena.enableSensors({ angles: [0, 1, 2], rangeMax: 5 });
    (await arena.waitForReading()).ranges.pop();
    arena.getReading().ranges[0].distance = 1;
    console.log(arena.getReading().ranges.map(({ distance }) => distance).join());
    const { x } = arena.getBodies()[0];
    arena.getBodyTable()[BodyColumn.x] += 100;
    console.log(arena.getBodies()[0].x - x);`;
  assert.equal(await runProgram(await openCodePanel(t), source), "5,5,5\n0\nFinished.");
});

test("disableSensors() in a program affects only its own client", async (t) => {
  const source = `const other = await joinArena();
    const countRays = (client) =>
      client.waitForReading(10).then(({ ranges }) => ranges.length, ({ code }) => code);
    for (const angles of [[0], [1, 2, 3]]) {
      arena.enableSensors({ angles });
      other.enableSensors({ angles: [1, 2, 3] });
      arena.disableSensors();
      console.log(await countRays(other), arena.getReading(), await countRays(arena));
    }
    arena.enableSensors({ angles: [0] });
    console.log(await countRays(arena));
    arena.disableSensors();
    console.log(await countRays(other));`;
  assert.equal(
    await runProgram(await openCodePanel(t), source),
    `${"3 undefined invalid_argument\n".repeat(2)}1\nconflict\nFinished.`,
  );
});

test("a program's options and vectors may have getters", async (t) => {
  const source = `class Velocity { get x() { return 0; } get y() { return 5; } get length() { return 5; } }
    class Wheels { get left() { return 3; } get right() { return 3; } tick() {} }
    class Sensors { get angles() { return [0, 1]; } }
    const ball = { shape: "circle", radius: 0.5, x: 0, y: 3, velocity: new Velocity() };
    const { id } = await arena.spawnBody(ball);
    await arena.drive(new Wheels());
    arena.enableSensors(new Sensors());
    const { x, ranges } = await arena.waitForReading(15);
    console.log(arena.getBody(id).y > 3.1, x > 0.05, ranges.length);`;
  assert.equal(await runProgram(await openCodePanel(t), source), "true true 2\nFinished.");
});

test("a program gets the status closed, and the SDK's constants and error class", async (t) => {
  const source = `import { BODY_KINDS, JOINT_KINDS, SHAPES, TickarenaError } from "tickarena";
    console.log(BODY_KINDS[0], JOINT_KINDS[0], SHAPES[0]);
    arena.on("close", () => console.log("close"));
    arena.on("status", (status) => console.log(status));
    arena.close();
    arena.close();
    console.log(await arena.waitForTick().catch((error) => error instanceof TickarenaError));
    try { arena.on("tock"); } catch (error) { console.log(error instanceof TickarenaError); }`;
  assert.equal(
    await runProgram(await openCodePanel(t), source),
    "static distance circle\nclosed\nclose\ntrue\ntrue\nFinished.",
  );
});

test("a failed request of a program has its error code and line number", async (t) => {
  const page = await openCodePanel(t);
  const json = { error: { code: "not_found", message: "no such arena" } };
  await page.route("**/objects", (route) => route.fulfill({ status: 404, json }));
  const source = `console.log(await arena.fetchDetails().catch((error) => error.code));
    await arena.fetchDetails();`;
  assert.match(await runProgram(page, source), /^not_found\nLine 2.*no such arena/s);
});

test("a program imports a name under an alias", async (t) => {
  const source = `import { SHAPES as shapes } from "tickarena";
    console.log(shapes[0]);`;
  assert.equal(await runProgram(await openCodePanel(t), source), "circle\nFinished.");
});

test("an import that the code panel lacks is named when it is used", async (t) => {
  const source = `import * as sdk from "tickarena"; import { Api } from "tickarena";
    console.log(sdk.TICKS_PER_SECOND);
    new Api();`;
  const output = await runProgram(await openCodePanel(t), source);
  assert.match(output, /^60\nLine 3.*Api is not available in the code panel/s);
});
