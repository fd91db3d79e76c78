import { execFile } from "node:child_process";
import { existsSync } from "node:fs";
import { rm } from "node:fs/promises";
import { promisify } from "node:util";
import { getRepositoryPath } from "./cluster.js";

/** Debian's interpreter, which sees the packages of scripts/test-packages.txt. */
const PYTHON = process.env.PYTHON ?? "/usr/bin/python3";
const INSTALL_DIRECTORY = getRepositoryPath("build/python");
/** Debian has no gymnasium, so its test needs an environment from conda-forge. */
const CONDA_DIRECTORY = getRepositoryPath("build/conda");
export const CONDA_PYTHON = `${CONDA_DIRECTORY}/bin/python`;
const PROCESS_TIMEOUT_MS = 300_000;

/** Resolves to the output of a Python process that can import the installed SDK. */
export function runPython(parameters, environment = {}, python = PYTHON) {
  const env = { ...process.env, PYTHONPATH: INSTALL_DIRECTORY, ...environment };
  return promisify(execFile)(python, parameters, { env, timeout: PROCESS_TIMEOUT_MS });
}

/** Does nothing without micromamba, and the test of the Gymnasium environment is then skipped. */
async function installGymnasium() {
  const options = ["--yes", "--prefix", CONDA_DIRECTORY, "--channel", "conda-forge"];
  const packages = ["python=3.11", "gymnasium", "wsproto"];
  if (!existsSync(CONDA_PYTHON)) {
    await promisify(execFile)("micromamba", ["create", ...options, ...packages]).catch((error) => {
      if (error.code !== "ENOENT") {
        throw error;
      }
    });
  }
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
  await Promise.all([
    runPython(["-m", "pip", "install", ...options, getRepositoryPath("sdk/python")]),
    installGymnasium(),
  ]);
}
