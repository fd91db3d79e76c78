import assert from "node:assert/strict";
import { readdirSync } from "node:fs";
import { readFile } from "node:fs/promises";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import puppeteer from "puppeteer-core";
import { startCluster, TIMEOUT_MS, waitUntil } from "./cluster.js";
import { startHaproxy } from "./haproxy.js";

async function startClusterAndFirefox(t) {
  const options = { executablePath: process.env.FIREFOX ?? "/usr/bin/firefox-esr" };
  const [cluster, browser] = await Promise.all([
    startCluster(),
    puppeteer.launch({
      browser: "firefox",
      acceptInsecureCerts: true,
      timeout: TIMEOUT_MS,
      ...options,
    }),
  ]);
  t.after(() => Promise.all([browser.close(), cluster.stop()]));
  return { cluster, browser };
}

test("Firefox joins over TLS behind HAProxy, runs a program and recovers from an outage", async (t) => {
  const { cluster, browser } = await startClusterAndFirefox(t);
  const haproxy = await startHaproxy(cluster);
  t.after(() => haproxy.stop());
  const page = await browser.newPage();
  const waitForText = (id, pattern) =>
    waitUntil(async () => pattern.test(await page.$eval(`#${id}`, (node) => node.textContent)));
  await page.goto((await cluster.createArena({ kind: "empty" })).student.replace("#", "%23"));
  await page.locator("#student-name").fill("Ada");
  await page.keyboard.press("Enter");
  await waitForText("status", /Live/);

  await haproxy.stop();
  await page.locator("#code-toggle").click();
  await waitForText("toasts", /./);
  haproxy.start();
  await waitUntil(() =>
    page.evaluate(() =>
      fetch("healthz").then(
        ({ ok }) => ok,
        () => false,
      ),
    ),
  );
  await waitForText("status", /Live/);
  await page.locator("#code-toggle").click();
  await page.locator(".cm-content").click();
  await page.$eval(".cm-content", (editor) => {
    editor.innerText = "console.log(await arena.drive({ left: 1, right: 1 }));\nfly();";
  });
  await page.locator("#run-program").click();
  await waitForText("program-output", /"applied".*Line 2: ReferenceError/);

  await page.evaluate(() => {
    Object.assign(window, { socketCount: 0, probeCount: 0 });
    window.WebSocket = new Proxy(WebSocket, {
      construct: (Type, parameters) => (++window.socketCount, new Type(...parameters)),
    });
    const sendRequest = fetch.bind(window);
    window.fetch = (url, request) => {
      window.probeCount += String(url).includes("/v1/view") || String(url).includes("/v1/commands");
      return sendRequest(url, request);
    };
  });
  await haproxy.stop();
  await waitUntil(() => page.evaluate(() => window.probeCount + window.socketCount >= 16));
  // Each failed WebSocket multiplies Firefox's delay of 0.2 to 0.4 s by 1.5.
  assert.ok((await page.evaluate(() => window.socketCount)) <= 4);
  haproxy.start();
  await waitForText("status", /Live/);
});

test("the next student at a tab of Firefox is asked for a name", async (t) => {
  const { cluster, browser } = await startClusterAndFirefox(t);
  const { student } = await cluster.createArena({ kind: "empty" });
  const page = await browser.newPage();
  // An evaluation fails while the page reloads.
  const waitForPage = (check, value) =>
    waitUntil(() => page.evaluate(check, value).catch(() => false));
  const enterName = async (name) => {
    await waitForPage(() => Boolean(document.querySelector("#student-name")?.offsetParent));
    await page.$eval("#student-name", (input, text) => (input.value = text), name);
    await page.$eval("#join-form", (form) => form.requestSubmit());
    await waitForPage((text) => window.arena?.participantName === text, name);
  };
  await page.goto(student);
  await enterName("Ann");
  await page.$eval("#change-student", (button) => void setTimeout(() => button.click(), 100));
  await enterName("Bob");
  await page.evaluate((link) => void setTimeout(() => location.assign(link), 100), student);
  await enterName("Cy");
});

/** Returns the id of the browser's process with the most resident memory. */
async function findLargestProcess(browser) {
  let largest = { pageCount: 0 };
  for (const id of readdirSync("/proc").map(Number).filter(Boolean)) {
    const text = await readFile(`/proc/${id}/stat`, "utf8").catch(() => "");
    const fields = text.split(") ").at(-1).split(" ").map(Number);
    const [sessionId, pageCount] = [fields[3], fields[21]];
    if (sessionId === browser.process().pid && pageCount > largest.pageCount) {
      largest = { id, pageCount };
    }
  }
  return largest.id;
}

test("a Firefox page whose program is killed for its memory", async (t) => {
  const { cluster, browser } = await startClusterAndFirefox(t);
  const page = await browser.newPage();
  page.setDefaultTimeout(TIMEOUT_MS);
  await page.goto(`${(await cluster.createArena({ kind: "empty" })).student}&name=Ada`);
  await page.locator("#code-toggle").click();
  await page.locator(".cm-content").click();
  await page.$eval(".cm-content", (editor) => {
    editor.innerText =
      "const a = new Uint8Array(8e8).fill(7); setInterval(() => console.log(a[0]), 500);";
  });
  await page.locator("#run-program").click();
  await waitUntil(() => page.$eval("#program-output", (node) => node.textContent.startsWith("7")));
  const processId = await findLargestProcess(browser);
  assert.notEqual(processId, browser.process().pid);
  // As the operating system does when memory runs out.
  process.kill(processId, "SIGKILL");
  const isRunning = await Promise.race([
    page.evaluate(() => arena.waitForTick(10)).then(Boolean, () => false),
    sleep(10_000, false, { ref: false }),
  ]);
  await t.test(
    "continues",
    { todo: "Firefox runs a sandboxed frame in its page's process" },
    () => {
      assert.ok(isRunning);
    },
  );
});
