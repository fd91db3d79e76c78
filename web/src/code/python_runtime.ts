// Runs a Python program in the program worker, which evaluates this script on demand.
import { loadMicroPython } from "@micropython/micropython-webassembly-pyscript/micropython.mjs";
import type { Robot } from "tickarena";
import type { RobotSensors } from "../../../sdk/typescript/src/robot";
import prelude from "./python_prelude.py?raw";
import { insertAwaits } from "./python_source";
import { convertToPython, ROBOT_ACTIONS, ROBOT_SENSORS } from "./robot_methods";

export type RunPython = typeof runPython;

const [ACTIONS, SENSORS] = [ROBOT_ACTIONS, ROBOT_SENSORS].map(convertToPython);
/** MicroPython's own sleep() would block the worker, so that the wheels stop. */
const TIME_MODULE =
  "from utime import *\nfrom tickarena import robot\nsleep = robot.wait_seconds\n";

function callMethod(target: object, name: string, argumentText: string): unknown {
  const method = name.replace(/_(.)/g, (_match, letter: string) => letter.toUpperCase());
  const values = (JSON.parse(argumentText) as unknown[]).map((value) => value ?? undefined);
  return Reflect.apply(Reflect.get(target, method) as () => unknown, target, values);
}

const encodeValue = (value: unknown) => JSON.stringify({ value });
const encodeError = (error: unknown) => JSON.stringify({ error: (error as Error).message });

/** Turns a traceback into its last line, and the program's innermost line number. */
function convertError(error: Error): Error {
  const lineNumber = [...error.message.matchAll(/File "<stdin>", line (\d+)/g)].at(-1)?.[1];
  const [, name, message] = /^(\w+):? ?(.*)/ms.exec(
    error.message.replace(/^(Traceback| {2}File ).*\n/gm, "").trim(),
  ) ?? ["", "Error", error.message];
  return Object.assign(new Error(message), {
    name,
    loc: { line: Number(lineNumber) || undefined },
  });
}

async function runPython(
  source: string,
  wasmFile: ArrayBuffer,
  robot: Robot,
  sensors: RobotSensors,
): Promise<void> {
  const [actionNames, sensorNames] = [Object.keys(ACTIONS), Object.keys(SENSORS)];
  const program = insertAwaits(source, [...actionNames, "sleep"], sensorNames);
  // The loader takes only a URL, and the sandbox has no network.
  const fetch = self.fetch.bind(self);
  const headers = { "Content-Type": "application/wasm" };
  self.fetch = () => Promise.resolve(new Response(wasmFile, { headers }));
  const python = await loadMicroPython({
    url: "micropython.wasm",
    stdout: console.log,
    stderr: console.error,
  });
  self.fetch = fetch;
  python.registerJsModule("_page", {
    actionNames: actionNames.join(" "),
    sensorNames: sensorNames.join(" "),
    parameters: { ...ACTIONS, ...SENSORS },
    runAction: (name: string, values: string) =>
      (async () => await callMethod(robot, name, values))().then(encodeValue, encodeError),
    readSensor(name: string, values: string) {
      try {
        return encodeValue(callMethod(sensors, name, values));
      } catch (error) {
        return encodeError(error);
      }
    },
  });
  python.FS.writeFile("tickarena.py", prelude);
  python.FS.writeFile("time.py", TIME_MODULE);
  python.runPython("from tickarena import input, robot, _poll, _wait");
  try {
    await python.runPythonAsync(program);
  } catch (error) {
    const failure = convertError(error as Error);
    if (failure.name !== "SystemExit") {
      throw failure;
    }
  } finally {
    // Ends a last line that print() has left open.
    if (python._module._stdoutBuffer.length > 0) {
      python.runPython("print()");
    }
  }
}

Object.assign(self, { runPython });
