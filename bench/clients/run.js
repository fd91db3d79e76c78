// Measures what the SDKs and the web app cost in an arena of about 5,000 moving bodies.
import { execFile } from "node:child_process";
import { promisify } from "node:util";
import { BODY_COLUMN_COUNT, BodyColumn, joinArena, loadReplay } from "tickarena";
import { launchBrowser, saveScreenshot, waitForStatus } from "../../tests/e2e/browser.js";
import { getRepositoryPath, startCluster } from "../../tests/e2e/cluster.js";
import { installPythonSdk, runPython } from "../../tests/e2e/python.js";

const DURATION_S = 10;
const PADDLE_COUNT = 4;

/** Keeps the heap in motion with rotating paddles, and returns the number of moving bodies. */
async function stirPile(teacher) {
  const { boundsMin, boundsMax } = teacher.getProperties();
  const spacing = (boundsMax.x - boundsMin.x) / PADDLE_COUNT;
  const width = Math.min(12, spacing - 2);
  for (let index = 0; index < PADDLE_COUNT; ++index) {
    const position = { x: boundsMin.x + (index + 0.5) * spacing, y: boundsMin.y + width / 2 + 2 };
    const paddle = { kind: "kinematic", shape: "box", width, height: 0.5, angularVelocity: 0.5 };
    await teacher.spawnBody({ ...paddle, ...position });
  }
  await teacher.waitForTick(180);
  const earlier = teacher.getBodyTable();
  await teacher.waitForTick(30);
  const isMovedX = (value, index) =>
    index % BODY_COLUMN_COUNT === BodyColumn.x && value !== earlier[index];
  return teacher.getBodyTable().filter(isMovedX).length;
}

async function measurePage(name, link, browserArguments) {
  const browser = await launchBrowser(browserArguments);
  const page = await browser.newPage({ viewport: { width: 1280, height: 720 } });
  await page.goto(link);
  await waitForStatus(page, /./);
  const result = await page.evaluate(async (durationMs) => {
    const drawTimes = [];
    const requestFrame = requestAnimationFrame;
    window.requestAnimationFrame = (callback) =>
      requestFrame((time) => {
        const start = performance.now();
        callback(time);
        // Other callbacks than the page's own take no measurable time.
        if (performance.now() - start > 0.2) drawTimes.push(performance.now() - start);
      });
    const statuses = [];
    arena.on("tick", () => statuses.push(arena.status));
    await new Promise((resolve) => setTimeout(resolve, durationMs));
    return {
      frames_per_s: (1000 * drawTimes.length) / durationMs,
      script_ms_per_frame_p50: drawTimes.sort((a, b) => a - b)[drawTimes.length >> 1],
      live_tick_share: statuses.filter((status) => status === "live").length / statuses.length,
    };
  }, DURATION_S * 1000);
  await saveScreenshot(page, `pile-${name}`);
  await browser.close();
  return result;
}

await installPythonSdk();
const cluster = await startCluster();
const links = await cluster.createArena({ kind: "pile", bodies: 4980 }, "Stirred pile");
const teacher = await joinArena(links.teacher);
const report = { moving_body_count: await stirPile(teacher) };
teacher.close();

const getParameters = (name) => [
  getRepositoryPath(`bench/clients/${name}`),
  links.student,
  `${DURATION_S}`,
];
const runNode = (parameters) => promisify(execFile)(process.execPath, parameters);
const replay = await loadReplay(links.teacher);
const replayStartTime = performance.now();
await replay.verify();
report.replay_ticks_per_s = (1000 * replay.lastTick) / (performance.now() - replayStartTime);
report.typescript_controller_cores = Number((await runNode(getParameters("controller.js"))).stdout);
report.python_controller_cores = Number((await runPython(getParameters("controller.py"))).stdout);
report.page = await measurePage("default", links.spectator, []);
report.page_without_webgl = await measurePage("canvas", links.spectator, ["--disable-3d-apis"]);
console.log(JSON.stringify(report, null, 2));
await cluster.stop();
