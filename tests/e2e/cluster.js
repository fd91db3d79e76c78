import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { basename, join } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { Api, parseLink } from "tickarena";

/** Generous, because the tests also run on two loaded cores. */
export const TIMEOUT_MS = 60_000;

export function getRepositoryPath(path) {
  return fileURLToPath(new URL(`../../${path}`, import.meta.url));
}

export const EXECUTABLE = process.env.TICKARENA ?? getRepositoryPath("build/release/bin/tickarena");

// The SDKs store identities here, also in child processes.
process.env.XDG_STATE_HOME = getRepositoryPath(
  `build/e2e-state/${basename(process.argv[1] ?? "")}`,
);

/** Polls `getValue` and returns its first truthy result. */
export async function waitUntil(getValue) {
  const deadline = performance.now() + TIMEOUT_MS;
  for (;;) {
    const value = await getValue();
    if (value) {
      return value;
    }
    if (performance.now() > deadline) {
      throw new Error(`timeout while waiting for ${getValue}`);
    }
    await sleep(20);
  }
}

async function runJsonCommand(...parameters) {
  return JSON.parse((await promisify(execFile)(EXECUTABLE, [...parameters, "--json"])).stdout);
}

/** Runs `tickarena up` on free ports, in a temporary directory. */
export async function startCluster() {
  const directory = await mkdtemp(join(tmpdir(), "tickarena-e2e-"));
  const options = ["up", "--json", "--port", "0", "--data-directory", directory];
  const child = spawn(EXECUTABLE, options, { stdio: ["ignore", "pipe", "inherit"] });
  process.on("exit", () => child.kill());
  const exit = once(child, "exit");
  const [line] = await Promise.race([
    once(createInterface(child.stdout), "line"),
    exit.then(([code]) => Promise.reject(new Error(`tickarena up ended with exit code ${code}`))),
  ]);
  const { url, links, nodes } = JSON.parse(line);
  const api = new Api(parseLink(links.dashboard));
  return {
    url,
    links,
    api,
    nodes,
    directory,
    /** Runs `tickarena` as this cluster's admin and returns its JSON output. */
    runCommand: (...parameters) => runJsonCommand(...parameters, "--data-directory", directory),
    /** Returns the id and the links of a new arena. */
    async createArena(scene, name = "Test arena") {
      const arena = { id: (await api.createArena(name, scene)).id };
      for (const role of ["teacher", "student", "spectator"]) {
        arena[role] = (await api.createLink(arena.id, role)).url;
      }
      return arena;
    },
    /** Signals the first processes of the selected nodes. `up` restarts those that die. */
    signalNodes(isSelected, signal) {
      nodes.filter(isSelected).forEach((node) => process.kill(node.process_id, signal));
    },
    async stop() {
      child.kill("SIGINT");
      await exit;
      await rm(directory, { recursive: true });
    },
  };
}

/**
 * Runs `tickarena init` with `options`, which include the hosts, and returns its output directory
 * and the last node's configuration. `start()` resolves once the cluster is redundant.
 */
export async function generateCluster(t, options) {
  const directory = await mkdtemp(join(tmpdir(), "tickarena-e2e-"));
  const runtimeDirectory = await mkdtemp("/dev/shm/tickarena-");
  const [children, exits] = [[], []];
  t.after(async () => {
    children.forEach((child) => child.kill("SIGKILL"));
    await Promise.all(exits);
    await Promise.all([directory, runtimeDirectory].map((path) => rm(path, { recursive: true })));
  });
  const outputDirectory = join(directory, "academy");
  const paths = [
    "--output-directory",
    outputDirectory,
    "--state-directory",
    join(directory, "state"),
  ];
  const nodes = await runJsonCommand("init", ...paths, ...options);
  const configFile = nodes.at(-1).config_file;
  const runCommand = (...parameters) => runJsonCommand(...parameters, "--config", configFile);
  return {
    outputDirectory,
    configFile,
    runCommand,
    async start() {
      const env = { ...process.env, RUNTIME_DIRECTORY: runtimeDirectory };
      for (const { config_file: path } of nodes) {
        children.push(spawn(EXECUTABLE, ["node", "--config", path], { env, stdio: "ignore" }));
        exits.push(once(children.at(-1), "exit"));
      }
      await waitUntil(() => runCommand("wait").catch(() => false));
    },
  };
}

export const isRouter = (node) => node.name.startsWith("router");
export const isSequencer = (node) => node.name.startsWith("sequencer");
