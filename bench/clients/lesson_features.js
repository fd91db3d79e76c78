// Times matches, stored programs, simulations, lists, keys and the log export through each
// interface, on a small and a large input. Prints the medians of three runs, in milliseconds.
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { randomBytes } from "node:crypto";
import { cp, mkdtemp } from "node:fs/promises";
import { join } from "node:path";
import { promisify } from "node:util";
import { Api, createSimulation, joinArena, loadReplay, TICKS_PER_SECOND } from "tickarena";
import {
  EXECUTABLE,
  getRepositoryPath,
  isSequencer,
  startCluster,
} from "../../tests/e2e/cluster.js";
import { installPythonSdk, runPython } from "../../tests/e2e/python.js";
import { createTimer, repeatInBatches } from "./recording.js";

const RUN_COUNT = 3;
const STEP_COUNT = 600;
const SIZES = {
  small: { kind: "football", studentCount: 4, roundCount: 1, lineCount: 5, arenaCount: 3 },
  large: {
    kind: "team_event",
    studentCount: 300,
    roundCount: 50,
    lineCount: 800,
    arenaCount: 180,
  },
};

const runExecutable = (...parameters) =>
  promisify(execFile)(EXECUTABLE, parameters, { maxBuffer: Infinity });

const makeSource = (lineCount) =>
  Array.from({ length: lineCount }, () => `print("${randomBytes(8).toString("hex")}")\n`).join("");

async function prepareInputs(cluster, { kind, studentCount, roundCount, lineCount, arenaCount }) {
  await repeatInBatches(arenaCount, () => cluster.api.createArena("Listed", { kind: "empty" }));
  const scene = { kind, match: { countdown_s: 0 } };
  const links = await cluster.createArena(scene);
  const tokens = [];
  await repeatInBatches(studentCount, async () => {
    const student = await joinArena(links.student);
    assert.equal((await student.drive({ left: 1, right: 1 })).status, "applied");
    tokens.push(student.identityToken);
    student.close();
    const api = new Api({ ...cluster.api.endpoint, token: student.identityToken });
    await api.createProgram(links.id, {
      name: "First",
      language: "python",
      source: makeSource(lineCount),
    });
  });
  const teacher = await joinArena(links.teacher);
  for (let round = 0; round < roundCount; round++) {
    assert.equal((await teacher.startRound()).status, "applied");
    // A round starts at most once per second.
    await teacher.waitForTick(TICKS_PER_SECOND);
    assert.equal((await teacher.endRound()).status, "applied");
  }
  await teacher.setPaused(true);
  await teacher.waitForTick(30);
  teacher.close();
  const { rounds } = await cluster.api.getResults(links.id);
  assert.equal(rounds.flatMap(({ players }) => players).length, studentCount * roundCount);
  const experiment = (await cluster.api.saveExperiment(links.id, "Rounds")).id;
  const [{ id: programId }] = await cluster.api.listPrograms(links.id);
  const { dashboard } = cluster.links;
  return {
    dashboard,
    links,
    scene,
    tokens,
    lineCount,
    experiment,
    programId,
    stepCount: STEP_COUNT,
  };
}

async function timeHttp(cluster, { links, tokens, lineCount, programId }, time) {
  const timeRequest = (name, path, fields, token = cluster.api.endpoint.token) =>
    time(name, async () => {
      const response = await fetch(new URL(path, cluster.url), {
        method: fields ? "POST" : "GET",
        headers: { Authorization: `Bearer ${token}` },
        body: JSON.stringify(fields),
      });
      assert.ok(response.ok, `${path}: status=${response.status}`);
      return response.text();
    });
  const path = `/v1/arenas/${links.id}`;
  await timeRequest("results", `${path}/results`);
  await timeRequest("results_csv", `${path}/results?csv=true&inputs=true`);
  const program = {
    name: randomBytes(4).toString("hex"),
    language: "python",
    source: makeSource(lineCount / 4),
  };
  await timeRequest("create_program", `${path}/programs`, program, tokens[0]);
  await timeRequest("list_programs", `${path}/programs`);
  await timeRequest("get_program", `${path}/programs/${programId}`);
  await timeRequest("list_arenas_page", "/v1/arenas?limit=1000");
}

async function timeTypescript({ api }, inputs, time) {
  const { links, scene, tokens, lineCount, experiment, programId } = inputs;
  await time("results", () => api.getResults(links.id));
  await time("results_csv", () => api.exportResults(links.id, { hasInputs: true }));
  const program = {
    name: randomBytes(4).toString("hex"),
    language: "python",
    source: makeSource(lineCount / 4),
  };
  const studentApi = new Api({ ...api.endpoint, token: tokens[1] });
  await time("create_program", () => studentApi.createProgram(links.id, program));
  await time("list_programs", () => api.listPrograms(links.id));
  await time("get_program", () => api.getProgram(links.id, programId));
  await time("list_arenas", () => api.listArenas());
  await time("replay", async () =>
    (await loadReplay(links.spectator, { experiment })).listEvents(),
  );
  const simulation = await time("create_simulation", () => createSimulation(scene));
  await time("simulation_steps", () => {
    for (let step = 0; step < STEP_COUNT; step++) {
      simulation.drive({ left: 2, right: 2.2 });
      simulation.step();
    }
  });
  simulation.close();
}

async function timeCli(cluster, { links, experiment }, time) {
  const timeCommand = (name, ...parameters) =>
    time(name, () =>
      runExecutable(...parameters.map(String), "--data-directory", cluster.directory),
    );
  await timeCommand("results", "match", "results", links.id, "--json");
  await timeCommand("results_csv", "match", "results", links.id, "--csv");
  await timeCommand("list_arenas", "arena", "list");
  await timeCommand("replay", "replay", `${links.id}:${experiment}`);
  await timeCommand("list_keys", "key", "list");
  const copy = await mkdtemp(join(cluster.directory, "copy-"));
  cluster.signalNodes(isSequencer, "SIGSTOP");
  await cp(join(cluster.directory, "sequencer-1/data"), join(copy, "data"), { recursive: true });
  cluster.signalNodes(isSequencer, "SIGCONT");
  await time("export_log", () =>
    runExecutable("log", "export", join(copy, "data"), join(copy, "export")),
  );
  await cluster.runCommand("wait");
}

async function timeInterfaces(cluster, inputs) {
  const durations = { http: {}, typescript: {}, cli: {} };
  await timeHttp(cluster, inputs, createTimer(durations.http));
  await timeTypescript(cluster, inputs, createTimer(durations.typescript));
  const script = getRepositoryPath("bench/clients/lesson_features.py");
  const { stdout } = await runPython([script, JSON.stringify({ ...inputs, tokens: [] })]);
  durations.python = JSON.parse(stdout);
  await timeCli(cluster, inputs, createTimer(durations.cli));
  return durations;
}

await installPythonSdk();
const cluster = await startCluster();
for (const [sizeName, size] of Object.entries(SIZES)) {
  const inputs = await prepareInputs(cluster, size);
  const runs = [];
  while (runs.length < RUN_COUNT) {
    runs.push(await timeInterfaces(cluster, inputs));
  }
  const table = {};
  for (const [interfaceName, durations] of Object.entries(runs[0])) {
    for (const feature of Object.keys(durations)) {
      const sorted = runs.map((run) => run[interfaceName][feature]).sort((a, b) => a - b);
      (table[feature] ??= {})[interfaceName] = Math.round(1000 * sorted[RUN_COUNT >> 1]);
    }
  }
  console.log(`${sizeName}:`);
  console.table(table);
}
await cluster.stop();
