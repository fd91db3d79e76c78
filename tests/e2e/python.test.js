import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { promisify } from "node:util";
import { formatCsv, joinArena, loadReplay } from "tickarena";
import { getRepositoryPath, startCluster, TIMEOUT_MS, waitUntil } from "./cluster.js";
import { startFaultProxy } from "./fault_proxy.js";
import { installPythonSdk, runPython } from "./python.js";

let cluster;
before(async () => {
  await installPythonSdk();
  cluster = await startCluster();
});
after(() => cluster.stop());

const runExample = (name, ...parameters) =>
  runPython([getRepositoryPath(`sdk/python/examples/${name}.py`), ...parameters]);

test("the Python SDK passes its own tests", async () => {
  const TICKARENA_LINKS = JSON.stringify({
    ...(await cluster.createArena({ kind: "empty" })),
    dashboard: cluster.links.dashboard,
  });
  const parameters = ["-m", "unittest", "discover", "-s", getRepositoryPath("sdk/python/tests")];
  const { stderr } = await runPython(parameters, { TICKARENA_LINKS });
  assert.match(stderr, /Ran [1-9]\d* tests.*\n\nOK/);
});

test("Python example avoid_walls", async () => {
  const links = await cluster.createArena({ kind: "maze" });
  const { stdout, stderr } = await runExample("avoid_walls", links.student);
  assert.deepEqual([stdout.slice(0, 8), stderr], ["Drove 10", ""]);
});

test("Python examples build_bridge and plot_experiment, with the values of TypeScript", async () => {
  const links = await cluster.createArena({ kind: "pendulums" });
  assert.match((await runExample("build_bridge", links.teacher)).stdout, /^Built a bridge/);
  await waitUntil(async () => (await cluster.api.getArena(links.id)).verifiedTick >= 30);
  await cluster.api.saveExperiment(links.id, "Мост", { firstTick: 11, lastTick: 30 });
  const outputFile = join(cluster.directory, "plot.png");
  const { stdout } = await runExample("plot_experiment", links.student, "Мост", outputFile);
  const [, bodyId] = /^Plotted 21 ticks of body (\d+)/.exec(stdout);
  assert.equal((await readFile(outputFile, "latin1")).slice(1, 4), "PNG");

  const replay = await loadReplay(links.spectator, { experiment: "Мост" });
  assert.equal(
    await readFile(join(cluster.directory, "plot.csv"), "utf8"),
    formatCsv(await replay.measure([Number(bodyId)])),
  );
});

test("Python example drive_to_point arrives although every server is killed", async (t) => {
  const links = await cluster.createArena({ kind: "empty" });
  const spectator = await joinArena(links.spectator, { timeoutMs: TIMEOUT_MS });
  t.after(() => spectator.close());
  const example = runExample("drive_to_point", links.student);
  const findRover = () => spectator.getBodies().find(({ kind }) => kind === "rover");
  await waitUntil(findRover);
  cluster.signalNodes(() => true, "SIGKILL");
  assert.match((await example).stdout, /^Arrived/);
  await waitUntil(() => Math.hypot(findRover().x - 3, findRover().y - 2) < 0.5);
});

for (const [language, run] of Object.entries({
  Python: (link) => runExample("drive_to_point", link),
  JavaScript: (link) =>
    promisify(execFile)(
      process.execPath,
      [getRepositoryPath("sdk/typescript/examples/drive_to_point.js"), link],
      { timeout: TIMEOUT_MS },
    ),
})) {
  test(`${language} example drive_to_point arrives on a round trip of 450 ms`, async (t) => {
    const links = await cluster.createArena({ kind: "empty" });
    const proxy = Object.assign(await startFaultProxy(t, links.student), { delayMs: 450 });
    assert.match((await run(proxy.link)).stdout, /^Arrived/);
  });
}

test("both SDKs name the arena in the CSV of its history", async () => {
  const links = await cluster.createArena({ bodies: [{ radius: 1, position: [0, 0] }] }, "Lab");
  await cluster.runCommand("arena", "pause", `${links.id}`);
  const [row] = await (await loadReplay(links.teacher)).measure([1]);
  const source = `import sys, tickarena
print(tickarena.load_replay(sys.argv[1]).measure([1])[0].experiment_name)`;
  const { stdout } = await runPython(["-c", source, links.teacher]);
  assert.deepEqual([row.experimentName, stdout], ["Lab", "Lab\n"]);
});

test("both SDKs write a body's whole name to CSV", async () => {
  const name = "\ufeffa\0b";
  const links = await cluster.createArena({ bodies: [{ name, radius: 1, position: [0, 0] }] });
  await cluster.runCommand("arena", "pause", `${links.id}`);
  await cluster.api.saveExperiment(links.id, "Trial", { lastTick: 1 });
  const replay = await loadReplay(links.spectator, { experiment: "Trial" });
  const [{ id }] = replay.getBodies();
  const path = join(cluster.directory, "names.csv");
  const source = `import sys, tickarena
tickarena.write_csv(sys.argv[2], tickarena.load_replay(sys.argv[1], "Trial").measure([${id}]))`;
  await runPython(["-c", source, links.spectator, path]);
  const texts = [formatCsv(await replay.measure([id])), await readFile(path, "utf8")];
  assert.deepEqual(
    texts.map((text) => text.includes(name)),
    [true, true],
  );
});
