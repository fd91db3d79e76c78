import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { readFile, writeFile } from "node:fs/promises";
import { test } from "node:test";
import { promisify } from "node:util";
import { joinArena } from "tickarena";
import { getRepositoryPath, startCluster, TIMEOUT_MS, waitUntil } from "./cluster.js";
import { installPythonSdk, runPython } from "./python.js";

/** Returns the code blocks of a guide that are whole programs. */
async function readPrograms(guideName) {
  const text = await readFile(getRepositoryPath(`docs/${guideName}.md`), "utf8");
  return [...text.matchAll(/^```\w+\n(import .*?)^```/gms)].map(([, program]) => program);
}

test("the programs of both SDK guides run as printed", async (t) => {
  await installPythonSdk();
  const cluster = await startCluster();
  t.after(() => cluster.stop());
  // One of them writes a file.
  process.chdir(cluster.directory);
  const createLink = async () => {
    const links = await cluster.createArena({ kind: "empty" });
    (await joinArena(links.student, { timeoutMs: TIMEOUT_MS })).close();
    const { tick } = await cluster.api.getArena(links.id);
    await waitUntil(async () => (await cluster.api.getArena(links.id)).verifiedTick >= tick);
    await cluster.api.saveExperiment(links.id, "Trial 1");
    return links.student;
  };
  const runJavascript = async (program, index) => {
    const file = getRepositoryPath(`build/guide_${index}.js`);
    await writeFile(file, program);
    const options = { timeout: TIMEOUT_MS };
    return promisify(execFile)(process.execPath, [file, await createLink()], options);
  };
  const [javascript, python] = await Promise.all(
    ["sdk-typescript", "sdk-python"].map(readPrograms),
  );
  const results = await Promise.all([
    ...javascript.map(runJavascript),
    ...python.map(async (program) => runPython(["-c", program, await createLink()])),
  ]);
  const patterns = [/applied/, /^tick,time_s.*\n\d/s, /applied/, /^\d+\.\d/];
  assert.equal(results.length, patterns.length);
  results.forEach(({ stdout }, index) => assert.match(stdout, patterns[index]));
});
