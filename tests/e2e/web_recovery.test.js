import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { createHmac, randomBytes } from "node:crypto";
import { appendFile, readFile, rm } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { promisify } from "node:util";
import { Api, parseLink } from "tickarena";
import {
  clickButton,
  copyWithButton,
  createProfile,
  launchBrowser,
  replaceProgram,
  waitForStatus,
  waitForText,
} from "./browser.js";
import { EXECUTABLE, isSequencer, startCluster, waitUntil } from "./cluster.js";

/** Each test damages its cluster, so they share none. */
async function startClusterAndProfile(t) {
  const [cluster, browser] = await Promise.all([startCluster(), launchBrowser()]);
  const openPage = await createProfile(t, browser, { viewport: { width: 800, height: 500 } });
  t.after(() => Promise.all([browser.close(), cluster.stop()]));
  return { cluster, openPage };
}

function signToken(claims, key) {
  const text = [{ alg: "HS256", typ: "JWT" }, claims]
    .map((part) => Buffer.from(JSON.stringify(part)).toString("base64url"))
    .join(".");
  return `${text}.${createHmac("sha256", key).update(text).digest("base64url")}`;
}

test("a student whose sign-in token has a name is not asked for one", async (t) => {
  const { cluster, openPage } = await startClusterAndProfile(t);
  const { id } = await cluster.createArena({ kind: "empty" });
  const key = (await readFile(join(cluster.directory, "token.key"), "utf8")).trim();
  const { aud, exp } = JSON.parse(
    Buffer.from(cluster.api.endpoint.token.split(".")[1], "base64url"),
  );
  const token = signToken({ aud, exp, role: "student", sub: "s-1", name: "Zoë", arena: id }, key);
  const page = await openPage(`${cluster.url}/#token=${token}`);
  await waitForStatus(page, "Live");
  assert.equal(await page.evaluate(() => arena.participantName), "Zoë");
});

test("a tab with a valid link replaces an identity whose key was deleted", async (t) => {
  const { cluster, openPage } = await startClusterAndProfile(t);
  const { id } = await cluster.createArena({ kind: "empty" });
  const [keyPath, key] = [join(cluster.directory, "token.key"), randomBytes(32).toString("hex")];
  // As with a sign-in service, this key verifies the link, and another one signs the identity.
  await appendFile(keyPath, `\n${key}\n`);
  cluster.signalNodes(({ name }) => /^(gateway|router)/.test(name), "SIGHUP");
  const { stdout } = await promisify(execFile)(EXECUTABLE, ["key", "fingerprint", keyPath]);
  const [oldFingerprint, fingerprint] = stdout.split("\n");
  await waitUntil(() => cluster.runCommand("key", "enable", fingerprint).catch(() => false));
  const { aud, exp } = JSON.parse(
    Buffer.from(cluster.api.endpoint.token.split(".")[1], "base64url"),
  );
  const token = signToken({ aud, exp, role: "teacher", sub: "teacher-1", arena: id }, key);
  await waitUntil(() => new Api({ baseUrl: cluster.url, token }).getArena(id).catch(() => false));
  const page = await openPage(`${cluster.url}/#token=${token}`);
  await waitForStatus(page, "Live");
  const getIdentity = () => page.evaluate(() => [arena.participantId, arena.identityToken]);
  const [participantId, identityToken] = await getIdentity();

  await Promise.all([
    page.waitForEvent("load"),
    cluster.runCommand("key", "delete", oldFingerprint, "--yes"),
  ]);
  await waitForStatus(page, "Live");
  const identity = await getIdentity();
  assert.equal(identity[0], participantId);
  assert.notEqual(identity[1], identityToken);
});

test("the dashboard replaces a stored link whose creator's token was revoked", async (t) => {
  const { cluster, openPage } = await startClusterAndProfile(t);
  const createAccount = async () =>
    (await cluster.runCommand("token", "--role", "teacher", "--subject", "ada")).token;
  const copyLink = async (token) =>
    copyWithButton(await openPage(`${cluster.url}/#token=${token}`), "Student link");
  const token = await createAccount();
  const { id } = await new Api({ baseUrl: cluster.url, token }).createArena("A", { kind: "empty" });
  assert.equal(await copyLink(token), await copyLink(token));
  await cluster.runCommand("revoke", "ada");
  const link = await copyLink(await createAccount());
  assert.deepEqual(await new Api(parseLink(link)).listExperiments(id), []);
});

test("an open page recovers from a restore, without the state of the lost ticks", async (t) => {
  const { cluster, openPage } = await startClusterAndProfile(t);
  const { id, teacher } = await cluster.createArena({ kind: "empty" });
  const backupDirectory = join(cluster.directory, "backup");
  await cluster.runCommand("backup", backupDirectory);
  const page = await openPage(teacher);
  await waitForStatus(page, "Live");
  const waitForPreset = (preset) =>
    waitUntil(async () => (await page.locator("#permissions").inputValue()) === preset);
  await cluster.runCommand("arena", "permissions", `${id}`, "--drive-only");
  await waitForPreset("drive");
  await page.evaluate(() => arena.waitForTick(600));
  await page.getByLabel("Experiment name").fill("Trial");
  await clickButton(page, "Record");
  await clickButton(page, "Code");
  // The view is not live from the outage until the rewind, so this wait spans the rewind.
  await replaceProgram(
    page,
    `arena.on("status", async () => {
    const { tick } = arena.tickInfo;
    if ((await arena.waitForTick(30)).tick < tick) console.log("rewound");
  });
  console.log("listening");`,
  );
  await clickButton(page, "Run");
  const waitForOutput = (text) => page.getByLabel("Output").getByText(text).first().waitFor();
  await waitForOutput("listening");

  cluster.signalNodes(isSequencer, "SIGSTOP");
  for (const { name } of cluster.nodes.filter(isSequencer)) {
    await rm(join(cluster.directory, name, "data"), { recursive: true, maxRetries: 5 });
  }
  cluster.signalNodes(isSequencer, "SIGKILL");
  await waitUntil(() =>
    cluster.api.getArena(id).then(
      () => false,
      ({ code }) => code === "not_found",
    ),
  );
  await cluster.runCommand("wait");
  await Promise.all([
    cluster.runCommand("restore", backupDirectory),
    waitForText(page, "so the recording was discarded"),
  ]);
  await waitForStatus(page, "Live");
  await waitForOutput("rewound");
  // The backup has no program, and the page must not take that for a deletion.
  await waitUntil(async () => (await cluster.api.listPrograms(id)).length === 1);
  await page.locator("#panel-toggle").click();
  await waitForPreset("scene");
  await clickButton(page, "Pause");
  await waitForText(page, "Paused by the teacher");
});
