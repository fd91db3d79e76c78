// Times each feature through each interface, on a small and a large input. Takes about 4 minutes.
import assert from "node:assert/strict";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { formatCsv, joinArena, loadReplay, TICKS_PER_SECOND } from "tickarena";
import { launchBrowser } from "../../tests/e2e/browser.js";
import { getRepositoryPath, startCluster } from "../../tests/e2e/cluster.js";
import { installPythonSdk, runPython } from "../../tests/e2e/python.js";
import { timeBrowser } from "./features_browser.js";
import { createTimer, recordArena, repeatInBatches, SCENES } from "./recording.js";

const TICK_COUNT = 20 * TICKS_PER_SECOND;
const SIZES = {
  playground: { sceneBodyCount: 10, rosterSize: 10, arenaCount: 3 },
  pile: { sceneBodyCount: 4900, rosterSize: 300, arenaCount: 150 },
};

/** Returns the text of a scene file that lists `bodyCount` hexagons. */
function formatScene(bodyCount) {
  const vertices = [0, 1, 2, 3, 4, 5].map((index) =>
    [Math.cos, Math.sin].map((project) => 0.3 * project((index * Math.PI) / 3)),
  );
  const bodies = Array.from({ length: bodyCount }, (_, index) => ({
    name: `hexagon ${index}`,
    position: [(index % 70) - 35, Math.floor(index / 70) - 35],
    vertices,
  }));
  return JSON.stringify({ bounds: { min: [-40, -40], max: [40, 40] }, bodies });
}

async function prepareInputs(cluster, name) {
  const { api, directory } = cluster;
  const { sceneBodyCount, rosterSize, arenaCount } = SIZES[name];
  await repeatInBatches(arenaCount, () => api.createArena("Listed", { kind: "empty" }));
  const { links, range } = await recordArena(cluster, name, TICK_COUNT);
  const { url } = await api.createLink(links.id, "student", { participantLimit: rosterSize });
  await repeatInBatches(rosterSize, async () => {
    const arena = await joinArena(url, { claimsRover: false });
    await arena.drive({ left: 0, right: 0 });
    arena.close();
  });
  const sceneFile = join(directory, "scene.json");
  await writeFile(sceneFile, formatScene(sceneBodyCount));
  const experiment = (await api.saveExperiment(links.id, "Recorded", range)).id;
  const replay = await loadReplay(links.spectator, { experiment });
  const body = replay.getBodies().find(({ kind }) => kind === "dynamic");
  const { dashboard } = cluster.links;
  return { dashboard, directory, template: SCENES[name], sceneFile, links, range, body };
}

async function timeHttp(cluster, { template, sceneFile, links, range }, time) {
  const headers = { Authorization: `Bearer ${cluster.api.endpoint.token}` };
  const timeRequest = (name, path, body) =>
    time(name, async () => {
      const method = body ? "POST" : "GET";
      const response = await fetch(new URL(path, cluster.url), { method, headers, body });
      const content = Buffer.from(await response.arrayBuffer());
      assert.ok(response.ok, `${method} ${path}: status=${response.status}`);
      return content;
    });
  const timePost = (name, path, fields) => timeRequest(name, path, JSON.stringify(fields));
  const path = `/v1/arenas/${links.id}`;
  const scene = await readFile(sceneFile, "utf8");
  await timePost("create_from_template", "/v1/arenas", { name: "HTTP", scene: template });
  await timePost("create_from_file", "/v1/arenas", { name: "HTTP", scene });
  await timePost("join", `${path}/join`, {});
  await timePost("teacher_action", `${path}/actions`, { action: "unlock_spawning" });
  await timeRequest("roster", `${path}/roster`);
  await timeRequest("list", "/v1/arenas?limit=1000");
  const fields = { name: "HTTP", first_tick: range.firstTick, last_tick: range.lastTick };
  const { id } = JSON.parse(await timePost("save", `${path}/experiments`, fields));
  const file = await timeRequest("export", `${path}/experiments/${id}/file`);
  await timeRequest("import", "/v1/experiments", file);
  await timePost("fork", `${path}/experiments/${id}/fork`, {});
}

async function timeCli(cluster, { directory, template, sceneFile, links, range, body }, time) {
  const timeCommand = (name, ...parameters) =>
    time(name, () => cluster.runCommand(...parameters.map(String)));
  const size = template.bodies ? ["--bodies", template.bodies] : [];
  const create = ["arena", "create", "CLI"];
  await timeCommand("create_from_template", ...create, "--template", template.kind, ...size);
  await timeCommand("create_from_file", ...create, "--scene", sceneFile);
  await timeCommand("teacher_action", "arena", "unlock", links.id);
  await timeCommand("roster", "arena", "roster", links.id);
  await timeCommand("list", "arena", "list");
  const ticks = ["--first-tick", range.firstTick, "--last-tick", range.lastTick];
  const { id } = await timeCommand("save", "experiment", "save", links.id, "CLI", ...ticks);
  const [source, prefix] = [`${links.id}:${id}`, join(directory, `cli-${links.id}`)];
  await timeCommand("export", "experiment", "export", source, `${prefix}.experiment`);
  await timeCommand("import", "experiment", "import", `${prefix}.experiment`);
  await timeCommand("fork", "arena", "fork", source);
  await timeCommand("replay", "replay", source);
  await timeCommand("csv", "experiment", "csv", source, `${prefix}.csv`, "--bodies", body.id);
  await timeCommand("backup", "backup", `${prefix}-backup`);
}

async function timeTypescript({ api }, { template, sceneFile, links, range, body }, time) {
  const sceneText = await readFile(sceneFile, "utf8");
  await time("create_from_template", () => api.createArena("TypeScript", template));
  await time("create_from_file", () => api.createArena("TypeScript", sceneText));
  const student = await time("join", () => joinArena(links.student));
  const outcome = await time("first_command", () => student.drive({ left: 1, right: 1 }));
  assert.equal(outcome.status, "applied");
  student.close();
  const teacher = await joinArena(links.teacher);
  await time("teacher_action", () => teacher.setSpawnLocked(false));
  teacher.close();
  await time("roster", () => api.getRoster(links.id));
  await time("list", () => api.listArenas());
  const { id } = await time("save", () => api.saveExperiment(links.id, "TypeScript", range));
  const file = await time("export", () => api.exportExperiment(links.id, id));
  await time("import", () => api.importExperiment(file));
  await time("fork", () => api.forkArena(links.id, { experimentId: id }));
  const loadExperiment = () => loadReplay(links.spectator, { experiment: id });
  await time("replay", async () => (await loadExperiment()).verify());
  const replay = await loadExperiment();
  await time("csv", async () => formatCsv(await replay.measure([body.id])));
}

await installPythonSdk();
const cluster = await startCluster();
const browser = await launchBrowser();
for (const name of Object.keys(SIZES)) {
  const inputs = await prepareInputs(cluster, name);
  const durations = { http: {}, cli: {}, typescript: {}, python: {}, browser: {} };
  await timeHttp(cluster, inputs, createTimer(durations.http));
  await timeCli(cluster, inputs, createTimer(durations.cli));
  await timeTypescript(cluster, inputs, createTimer(durations.typescript));
  const parameters = [getRepositoryPath("bench/clients/features.py"), JSON.stringify(inputs)];
  durations.python = JSON.parse((await runPython(parameters)).stdout);
  await timeBrowser(browser, inputs, createTimer(durations.browser));
  const getRow = (feature) =>
    Object.fromEntries(Object.entries(durations).map(([key, values]) => [key, values[feature]]));
  const features = new Set([durations.typescript, durations.cli].flatMap(Object.keys));
  console.log(`${name}, in seconds:`);
  console.table(Object.fromEntries([...features].map((feature) => [feature, getRow(feature)])));
}
await browser.close();
await cluster.stop();
