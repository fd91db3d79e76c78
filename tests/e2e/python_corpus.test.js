// Each program of python_corpus.txt acts in the page's runtime as it does in CPython with the SDK,
// unless one of its lines has the comment "# error: " and the start of the expected message.
import assert from "node:assert/strict";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { test } from "node:test";
import { Worker } from "node:worker_threads";
import { getRepositoryPath, TIMEOUT_MS } from "./cluster.js";
import { installPythonSdk, runPython } from "./python.js";
import { bundleWebModules } from "./web_modules.js";

const WALL = { type: "static", size: [1, 4], position: [6, 0] };
const SCENE = { gravity: [0, 0], bodies: [WALL], rover_starts: [{ position: [0, 0] }] };
const ERROR_MARKER = "# error: ";

const bundle = await bundleWebModules(["code/python_runtime"]);

/**
 * Returns the output with the name of each action, and the step count and pose at the end; or else
 * the error and its line.
 */
async function runInPageRuntime(source) {
  const workerData = { bundle, scene: SCENE, source };
  const worker = new Worker(getRepositoryPath("tests/e2e/python_worker.js"), { workerData });
  try {
    return (await once(worker, "message", { signal: AbortSignal.timeout(TIMEOUT_MS) }))[0];
  } finally {
    await worker.terminate();
  }
}

const programs = (await readFile(getRepositoryPath("tests/e2e/python_corpus.txt"), "utf8"))
  .split(/^=== /m)
  .slice(1)
  .map((text) => /^(?<title>.*?)\n(?<source>.*)/s.exec(text).groups);
const validPrograms = programs.filter(({ source }) => !source.includes(ERROR_MARKER));
await installPythonSdk();
const { stdout } = await runPython([
  getRepositoryPath("tests/e2e/run_corpus.py"),
  JSON.stringify(SCENE),
  JSON.stringify(validPrograms.map(({ source }) => source)),
]);
const expectedTraces = JSON.parse(stdout);

for (const program of programs) {
  test(program.title, async () => {
    const { source } = program;
    const [head, tail] = source.split(ERROR_MARKER);
    if (tail === undefined) {
      const expected = expectedTraces[validPrograms.indexOf(program)];
      return assert.deepEqual(await runInPageRuntime(source), expected);
    }
    const { error, lineNumber } = await runInPageRuntime(source);
    const [expectedText] = tail.split("\n");
    assert.deepEqual(
      [error?.slice(0, expectedText.length), lineNumber],
      [expectedText, head.split("\n").length],
    );
  });
}

test("a loop lets time pass, whatever reads the sensor or clock for it", async () => {
  const definitions = `import time
class Rover:
    @property
    def x(self): return robot.get_x()
def read_positions():
    while True: yield robot.get_x()
robot.set_wheel_speeds(1, 1)
`;
  for (const loop of [
    "while Rover().x < 2: pass",
    "while max(robot.get_x() for _ in 'ab') < 2: pass",
    "for x in read_positions():\n  if x >= 2: break",
    "for _ in range(17 * 120): time.ticks_ms()",
  ]) {
    const { state } = await runInPageRuntime(definitions + loop);
    assert.ok(Math.abs(state[1] - 2) < 0.1, `${loop} ended at x=${state[1]}`);
  }
});

test("a program's own await still works", async () => {
  const source = `import asyncio
def turn(): robot.turn_degrees(90)
async def drive():
    await robot.drive_distance(1)
    await asyncio.sleep(0)
    await turn()
    robot.stop_wheels()
await drive()`;
  const expectedLines = ["<drive_distance>", "<turn_degrees>", "<stop_wheels>"];
  assert.deepEqual((await runInPageRuntime(source)).lines, expectedLines);
});

test("a loop without waits does not hold its garbage", async () => {
  const source = `import gc
for index in range(1000000): value = index * 0.5
print(gc.mem_alloc())`;
  const [byteCount] = (await runInPageRuntime(source)).lines;
  assert.ok(byteCount < 8e6, `byteCount=${byteCount}`);
});

const libraryTodo =
  "known issue: MicroPython's built-in functions and modules differ from CPython's";
for (const [expression, expected] of [
  ['f"{2.5:.0e}"', "2e+00"],
  ['(lambda template: template % 2.5)("%.0f")', "2"],
  ["True & True", "True"],
  ["range(3) == range(3)", "True"],
  ["dict([([1], 2)])", "no result"],
  ["{3, 1, 2}", "{1, 2, 3}"],
  ["isinstance(True, int)", "True"],
  ['"²".isdigit()', "True"],
]) {
  test(`${expression} gives ${expected} or an error`, { todo: libraryTodo }, async () => {
    const { lines, lineNumber } = await runInPageRuntime(`print(${expression})`);
    assert.ok(lineNumber === 1 || lines[0] === expected, `lines=${lines}`);
  });
}

const depthTodo = "known issue: the page's Python has a lower recursion limit than CPython";
test("a function that waits recurses 500 deep", { todo: depthTodo }, async () => {
  const source = `def visit_cell(depth):
    robot.wait_seconds(0)
    return depth == 500 or visit_cell(depth + 1)
print(visit_cell(1))`;
  const { error, lines } = await runInPageRuntime(source);
  assert.equal(error ?? lines.at(-1), "True");
});
