import { execFile } from "node:child_process";
import { rm } from "node:fs/promises";
import { promisify } from "node:util";
import { getRepositoryPath } from "./cluster.js";

/** Debian's interpreter, which sees the packages of scripts/test-packages.txt. */
const PYTHON = process.env.PYTHON ?? "/usr/bin/python3";
const INSTALL_DIRECTORY = getRepositoryPath("build/python");
const PROCESS_TIMEOUT_MS = 300_000;

/** Resolves to the output of a Python process that can import the installed SDK. */
export function runPython(parameters, environment = {}) {
  const env = { ...process.env, PYTHONPATH: INSTALL_DIRECTORY, ...environment };
  return promisify(execFile)(PYTHON, parameters, { env, timeout: PROCESS_TIMEOUT_MS });
}

/** Builds and installs the package as a user would, but without any download. */
export async function installPythonSdk() {
  // scripts/test installs it once, for test files that run concurrently.
  if (process.env.IS_PYTHON_SDK_INSTALLED) {
    return;
  }
  await rm(INSTALL_DIRECTORY, { recursive: true, force: true });
  const options = [
    "--no-index",
    "--no-deps",
    "--no-build-isolation",
    "--target",
    INSTALL_DIRECTORY,
  ];
  await runPython(["-m", "pip", "install", ...options, getRepositoryPath("sdk/python")]);
}
