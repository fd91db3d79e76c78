// Every kind of client against a cluster from `init --domain`, with every port but 443 blocked.
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { appendFile, readFile, writeFile } from "node:fs/promises";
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
/** The SDKs leave a silent address after 2 s. */
const FAILOVER_TIMEOUT_MS = 6_000;
/** Clients connect from 127.0.0.1. */
const FIREWALL = `table ip school { chain output { type filter hook output priority 0;
  ip saddr 127.0.0.1 ip daddr 127.1.0.0/24 tcp dport != 443 reject with tcp reset; }; }`;

/** Returns a student's link, and the paths of the certificate and of the mounted hosts file. */
async function startDomainCluster(t) {
  const cluster = await generateCluster(t, ["--domain", "arena.test", ...HOSTS]);
  const directory = cluster.outputDirectory;
  const records = await readFile(join(directory, "dns-records.txt"), "utf8");
  const hosts = records.replace(/^#.*/, "127.0.0.1 localhost").replace(/^(\D\S*) (.*)/gm, "$2 $1");
  const hostsPath = join(directory, "etc-hosts");
  await writeFile(hostsPath, hosts);
  await runProcess("mount", ["--bind", hostsPath, "/etc/hosts"]);
  await runProcess("/sbin/ip", ["link", "set", "lo", "up"]);
  await runProcess("/usr/sbin/nft", [FIREWALL]);

  await cluster.start();
  const { links } = await cluster.runCommand("arena", "create", "Lab");
  return { link: links.student, certificate: join(cluster.configFile, "../tls.crt"), hostsPath };
}

async function driveInPage(page, link) {
  await page.goto(link);
  await waitUntil(() => page.$eval("#status", (node) => node.textContent.includes("Live")));
  return page.evaluate(async () => (await arena.drive({ left: 1, right: 1 })).status);
}

/** Returns the address from which a new Chromium process loads `link`. */
async function findPageAddress(link, timeoutMs = TIMEOUT_MS) {
  // Chromium's own resolver takes only one address of a name from the hosts file.
  const chromium = await launchBrowser(["--disable-features=AsyncDns"]);
  try {
    const page = await chromium.newPage({ ignoreHTTPSErrors: true });
    const response = await page.goto(link, { timeout: timeoutMs, waitUntil: "commit" });
    return (await response.serverAddr()).ipAddress;
  } finally {
    await chromium.close();
  }
}

function addFirewallRule(address, action) {
  const rule = `ip saddr 127.0.0.1 ip daddr ${address} ${action}`;
  return runProcess("/usr/sbin/nft", [`insert rule ip school output ${rule}`]);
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
  const { link, certificate, hostsPath } = await startDomainCluster(t);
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

  const todo = "known issue U28: the browser chooses among the addresses of a domain";
  await t.test("Chromium leaves the address of a frozen host", { todo }, async () => {
    // A line of a hosts file has one address.
    await appendFile(hostsPath, HOSTS.map((host) => `\n${host} arena.test\n`).join(""));
    const address = await findPageAddress(link);
    // A refusal shows that the browser knows the other addresses.
    await addFirewallRule(address, "meta l4proto tcp reject with tcp reset");
    assert.notEqual(await findPageAddress(link), address);
    // The kernel of a frozen process still answers a SYN.
    await addFirewallRule(address, "tcp flags syn accept");
    await addFirewallRule(address, "tcp flags != syn drop");
    assert.notEqual(await findPageAddress(link, FAILOVER_TIMEOUT_MS), address);
  });
});
