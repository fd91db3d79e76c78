// Runs one program in the page's Python runtime, on a simulation. MicroPython keeps its state in
// globals, so each program needs its own thread, as it has in the page.
import { readFile } from "node:fs/promises";
import { parentPort, workerData } from "node:worker_threads";
import { loadMicroPython } from "@micropython/micropython-webassembly-pyscript/micropython.mjs";
import { createSimulation, Robot } from "tickarena";
import { RobotSensors } from "../../sdk/typescript/dist/robot.js";
import { getRepositoryPath } from "./cluster.js";
import { loadBundle } from "./web_modules.js";

const { bundle, scene, source } = workerData;
const lines = [];
const scope = { fetch };
const wasmFile = await readFile(
  getRepositoryPath("node_modules/@micropython/micropython-webassembly-pyscript/micropython.wasm"),
);
loadBundle(bundle, scope, {
  "@micropython/micropython-webassembly-pyscript/micropython.mjs": {
    loadMicroPython: (options) =>
      loadMicroPython({ ...options, url: undefined, stdout: (line) => lines.push(line) }),
  },
});
const simulation = await createSimulation(scene);
// In Node.js the loader reads the package's file. In a browser it fetches the runtime's copy.
const { instantiate } = WebAssembly;
WebAssembly.instantiate = async (bytes, imports) =>
  instantiate(
    bytes.length === wasmFile.length ? await (await scope.fetch()).arrayBuffer() : bytes,
    imports,
  );
const robot = new Robot(simulation);
const traceMethod =
  (name) =>
  (...values) => {
    if (!/^(get|measure|read|is)/.test(name)) {
      lines.push(`<${name.replace(/[A-Z]/g, "_$&").toLowerCase()}>`);
    }
    return robot[name](...values);
  };
const tracedRobot = new Proxy({}, { get: (_target, name) => traceMethod(name) });
try {
  await scope.runPython(
    source,
    new Uint8Array(wasmFile).buffer,
    tracedRobot,
    new RobotSensors(simulation),
  );
  const { x, y, angle } = simulation.getRover();
  parentPort.postMessage({ lines, state: [simulation.stepCount, x, y, angle] });
} catch (error) {
  parentPort.postMessage({ error: String(error), lineNumber: error.loc?.line });
}
