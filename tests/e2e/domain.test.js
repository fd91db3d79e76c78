// Every kind of client against a cluster from `init --domain`, with every port but 443 blocked.
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { readFile, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import puppeteer from "puppeteer-core";
import { launchBrowser } from "./browser.js";
import { generateCluster, getRepositoryPath, TIMEOUT_MS, waitUntil } from "./cluster.js";
import { installPythonSdk, runPython } from "./python.js";

const runProcess = promisify(execFile);
const HOSTS = ["127.1.0.1", "127.1.0.2", "127.1.0.3"];
/** Clients connect from 127.0.0.1. */
const FIREWALL = `table ip school { chain output { type filter hook output priority 0;
  ip saddr 127.0.0.1 ip daddr 127.1.0.0/24 tcp dport != 443 reject with tcp reset; }; }`;

/** Returns a student's link and the certificate's path. */
async function startDomainCluster(t) {
  const cluster = await generateCluster(t, ["--domain", "arena.test", ...HOSTS]);
  const directory = cluster.outputDirectory;
  const records = await readFile(join(directory, "dns-records.txt"), "utf8");
  const hosts = records.replace(/^#.*/, "127.0.0.1 localhost").replace(/^(\D\S*) (.*)/gm, "$2 $1");
  await writeFile(join(directory, "etc-hosts"), hosts);
  await runProcess("mount", ["--bind", join(directory, "etc-hosts"), "/etc/hosts"]);
  await runProcess("/sbin/ip", ["link", "set", "lo", "up"]);
  await runProcess("/usr/sbin/nft", [FIREWALL]);

  await cluster.start();
  const { links } = await cluster.runCommand("arena", "create", "Lab");
  return { link: links.student, certificate: join(cluster.configFile, "../tls.crt") };
}

async function driveInPage(page, link) {
  await page.goto(link);
  await waitUntil(() => page.$eval("#status", (node) => node.textContent.includes("Live")));
  return page.evaluate(async () => (await arena.drive({ left: 1, right: 1 })).status);
}

test("Chromium, Firefox and both SDKs need only port 443", async (t) => {
  if (!process.env.IS_ISOLATED) {
    await installPythonSdk();
    const command = ["--map-root-user", "--net", "--mount", process.execPath];
    const env = { ...process.env, IS_ISOLATED: "1", NODE_TEST_CONTEXT: undefined };
    await runProcess("unshare", [...command, fileURLToPath(import.meta.url)], { env }).catch(
      ({ stdout, stderr }) => assert.fail(stdout + stderr),
    );
    return;
  }
  const { link, certificate } = await startDomainCluster(t);
  assert.match(link, /^https:\/\/arena\.test\/#token=/);

  const chromium = await launchBrowser();
  t.after(() => chromium.close());
  const page = await chromium.newPage({ ignoreHTTPSErrors: true });
  assert.equal(await driveInPage(page, `${link}&name=Chromium`), "applied");
  await page.close();

  const firefox = await puppeteer.launch({
    browser: "firefox",
    acceptInsecureCerts: true,
    timeout: TIMEOUT_MS,
    executablePath: process.env.FIREFOX ?? "/usr/bin/firefox-esr",
  });
  t.after(() => firefox.close());
  assert.equal(await driveInPage(await firefox.newPage(), `${link}&name=Firefox`), "applied");

  const script = `import { joinArena } from "tickarena";
    const arena = await joinArena(process.argv[1], { timeoutMs: ${TIMEOUT_MS} });
    console.log((await arena.drive({ left: 1, right: 1 })).status);
    arena.close();`;
  const node = await runProcess(process.execPath, ["--input-type=module", "-e", script, link], {
    env: { ...process.env, NODE_EXTRA_CA_CERTS: certificate },
    cwd: getRepositoryPath(""),
  });
  assert.equal(node.stdout, "applied\n");

  const program = `import sys, tickarena
with tickarena.join_arena(sys.argv[1], timeout_s=60) as arena:
    print(arena.drive(1, 1).result().status)`;
  const python = await runPython(["-c", program, link], { SSL_CERT_FILE: certificate });
  assert.equal(python.stdout, "applied\n");
});
