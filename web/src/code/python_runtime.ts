// Runs a Python program in the program worker, which evaluates this script on demand.
import { loadMicroPython } from "@micropython/micropython-webassembly-pyscript/micropython.mjs";
import type { Robot } from "tickarena";
import type { RobotSensors } from "../../../sdk/typescript/dist/robot";
import {
  callTextFunction,
  correctPercentFormats,
  FORMAT_IMPORTS,
  hasFormatSpec,
} from "./python_formats";
import { keepOrder, ORDERING_IMPORTS } from "./python_ordering";
import { patchInterpreter } from "./python_patches";
import { PythonSource } from "./python_syntax";
import { describeWaitError, insertAwaits, WAIT_IMPORTS } from "./python_waits";
import { convertToPython, ROBOT_ACTIONS, ROBOT_SENSORS } from "./robot_methods";

export type RunPython = typeof runPython;

const [ACTIONS, SENSORS] = [ROBOT_ACTIONS, ROBOT_SENSORS].map(convertToPython);
const SLEEP_NAMES = ["sleep", "sleep_ms", "sleep_us"];
const MODULES = import.meta.glob<string>("./python/*.py", {
  query: "?raw",
  import: "default",
  eager: true,
});
const PRELUDE = `__import__("time")
__import__("functools").partial = __import__("_waits").make_partial
from tickarena import input, robot
${WAIT_IMPORTS}
${ORDERING_IMPORTS}
${FORMAT_IMPORTS}`;

function callMethod(target: object, name: string, argumentText: string): unknown {
  const method = name.replace(/_(.)/g, (_match, letter: string) => letter.toUpperCase());
  const values = (JSON.parse(argumentText) as unknown[]).map((value) => value ?? undefined);
  return Reflect.apply(Reflect.get(target, method) as () => unknown, target, values);
}

const encodeValue = (value: unknown) => JSON.stringify({ value });
const encodeError = (error: unknown) => JSON.stringify({ error: (error as Error).message });

/** Turns a traceback into its last line and its innermost line, which `lineNumbers` may translate. */
function convertError(error: Error, lineNumbers?: number[]): Error {
  const lineNumber = [...error.message.matchAll(/File "<stdin>", line (\d+)/g)].at(-1)?.[1];
  const [, name, message] = /^(\w+):? ?(.*)/ms.exec(
    error.message.replace(/^(Traceback| {2}File ).*\n/gm, "").trim(),
  ) ?? ["", "Error", error.message];
  return Object.assign(new Error(message), {
    name,
    loc: { line: lineNumbers?.[Number(lineNumber) - 1] ?? (Number(lineNumber) || undefined) },
  });
}

async function runPython(
  source: string,
  wasmFile: ArrayBuffer,
  robot: Robot,
  sensors: RobotSensors,
  onLoaded?: () => void,
): Promise<void> {
  const [actionNames, sensorNames] = [Object.keys(ACTIONS), Object.keys(SENSORS)];
  // The loader takes only a URL, and the sandbox has no network.
  const fetch = self.fetch.bind(self);
  const headers = { "Content-Type": "application/wasm" };
  self.fetch = () => Promise.resolve(new Response(patchInterpreter(wasmFile), { headers }));
  const python = await loadMicroPython({
    url: "micropython.wasm",
    // In words, twice the default, because the inserted helpers enlarge a function's frame.
    pystack: 4096,
    stdout: console.log,
    stderr: console.error,
  });
  self.fetch = fetch;
  python.registerJsModule("_page", {
    actionNames: actionNames.join(" "),
    sensorNames: sensorNames.join(" "),
    parameters: { ...ACTIONS, ...SENSORS },
    source,
    describeWaitError,
    callTextFunction,
    async countReads(count: number) {
      for (let index = 0; index < count; index++) {
        await robot.isPlaying();
      }
    },
    callRobot: (name: string, values: string) =>
      (async () => await callMethod(robot, name, values))().then(encodeValue, encodeError),
    readSensor(name: string, values: string) {
      try {
        return encodeValue(callMethod(sensors, name, values));
      } catch (error) {
        return encodeError(error);
      }
    },
  });
  for (const [path, text] of Object.entries(MODULES)) {
    python.FS.writeFile(path.replace("./python/", ""), text);
  }
  const runSource = async (text: string, lineNumbers?: number[]) => {
    try {
      await python.runPythonAsync(text);
    } catch (error) {
      const failure = convertError(error as Error, lineNumbers);
      // sys.exit() with a message or a status other than 0 reports a failure.
      if (failure.name !== "SystemExit" || !/^(0|None|False)?$/.test(failure.message)) {
        throw failure;
      }
    }
  };
  await runSource(`${PRELUDE}\n__import__("_waits").check_syntax()`);
  const program = new PythonSource(source);
  if (hasFormatSpec(program)) {
    await runSource('__import__("_formats").replace_format_method()');
  }
  // Their helpers enclose the awaited calls, so they are inserted first.
  correctPercentFormats(program);
  keepOrder(program);
  insertAwaits(program, actionNames, [...actionNames, ...sensorNames, ...SLEEP_NAMES]);
  const { text, lineNumbers } = program.applyEdits();
  onLoaded?.();
  try {
    await runSource(text, lineNumbers);
    await runSource('__import__("_waits").check_waits()', lineNumbers);
  } finally {
    // Ends a last line that print() has left open.
    if (python._module._stdoutBuffer.length > 0) {
      python.runPython("print()");
    }
  }
}

Object.assign(self, { runPython });
