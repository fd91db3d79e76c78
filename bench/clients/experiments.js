// Records two 10-minute experiments in real time, and then times each feature on them in both SDKs
// and the browser. Takes about 20 minutes.
import { formatCsv, loadReplay, TICKS_PER_SECOND } from "tickarena";
import {
  clickWorld,
  downloadWithButton,
  launchBrowser,
  waitForStatus,
} from "../../tests/e2e/browser.js";
import { getRepositoryPath, startCluster } from "../../tests/e2e/cluster.js";
import { installPythonSdk, runPython } from "../../tests/e2e/python.js";
import { createTimer, recordArena, SCENES } from "./recording.js";

const TICK_COUNT = 10 * 60 * TICKS_PER_SECOND;
/** Midway between two keyframes of the replay. */
const SEEK_TICK_OFFSET = 24_480;

async function recordExperiment(cluster, name) {
  const { links, range } = await recordArena(cluster, name, TICK_COUNT);
  const durations = {};
  const time = createTimer(durations);
  const { id } = await time("save", () => cluster.api.saveExperiment(links.id, name, range));
  await time("load_last_2_minutes", () =>
    loadReplay(links.teacher, { fromTick: range.lastTick - 7200 }),
  );
  await time("fork", () => cluster.api.forkArena(links.id, { tick: range.lastTick }));
  const file = await time("export", () => cluster.api.exportExperiment(links.id, id));
  await time("import", () =>
    cluster.api.importExperiment(file).catch(({ message }) => console.log(message)),
  );
  console.log(name, `servers, file of ${file.length} bytes`, durations);
  return `${links.spectator}&experiment=${id}`;
}

/** Returns the body that it measured. */
async function timeTypescript(name, link) {
  const durations = {};
  const time = createTimer(durations);
  const replay = await time("load", () => loadReplay(link));
  const body = replay.getBodies().find(({ kind }) => kind === "dynamic");
  await time("measure", async () => formatCsv(await replay.measure([body.id])));
  await time("seek", () => replay.seek(replay.firstTick + SEEK_TICK_OFFSET));
  console.log(name, "typescript", durations);
  return body;
}

async function timeBrowser(name, link, body) {
  const durations = {};
  const time = createTimer(durations);
  const browser = await launchBrowser();
  const page = await browser.newPage({ viewport: { width: 1280, height: 720 } });
  page.setDefaultTimeout(0);
  await time("load", () => page.goto(link).then(() => waitForStatus(page, /./)));
  await time("plot", async () => {
    await clickWorld(page, body);
    await page.locator("#measurement-title", { hasText: /^Body \d+$/ }).waitFor();
  });
  await time("verify_after_plot", () => waitForStatus(page, /hashes match/));
  await time("csv_after_plot", () => downloadWithButton(page, "CSV"));
  await time("seek", async () => {
    const tick = SEEK_TICK_OFFSET + (await page.evaluate(() => replay.firstTick));
    await page.getByLabel("Tick", { exact: true }).fill(`${tick}`);
    await page.waitForFunction((target) => replay.tick === target, tick);
  });
  await browser.close();
  console.log(name, "browser", durations);
}

await installPythonSdk();
const cluster = await startCluster();
const names = Object.keys(SCENES);
const links = await Promise.all(names.map((name) => recordExperiment(cluster, name)));
for (const [index, name] of names.entries()) {
  const link = links[index];
  const body = await timeTypescript(name, link);
  const parameters = [getRepositoryPath("bench/clients/replay.py"), link, `${body.id}`];
  console.log(name, "python", JSON.parse((await runPython(parameters)).stdout));
  await timeBrowser(name, link, body);
}
await cluster.stop();
