// Measures what the SDKs and the web app cost in an arena of about 5,000 moving bodies.
import { execFile } from "node:child_process";
import { promisify } from "node:util";
import { joinArena } from "tickarena";
import { launchBrowser, saveScreenshot, waitForStatus } from "../../tests/e2e/browser.js";
import { getRepositoryPath, startCluster } from "../../tests/e2e/cluster.js";
import { installPythonSdk, runPython } from "../../tests/e2e/python.js";
import { PILE_SCENE, stirPile } from "./pile.js";

const DURATION_S = 15;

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
const links = await cluster.createArena(PILE_SCENE, "Stirred pile");
const teacher = await joinArena(links.teacher);
const report = { moving_body_count: await stirPile(teacher) };
teacher.close();

const getParameters = (name) => [
  getRepositoryPath(`bench/clients/${name}`),
  links.student,
  `${DURATION_S}`,
];
const runNode = (parameters) => promisify(execFile)(process.execPath, parameters);
report.typescript_controller_cores = Number((await runNode(getParameters("controller.js"))).stdout);
report.python_controller_cores = Number((await runPython(getParameters("controller.py"))).stdout);
report.page = await measurePage("default", links.spectator, []);
report.page_without_webgl = await measurePage("canvas", links.spectator, ["--disable-3d-apis"]);
console.log(JSON.stringify(report, null, 2));
await cluster.stop();
