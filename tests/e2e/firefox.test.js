import assert from "node:assert/strict";
import { test } from "node:test";
import puppeteer from "puppeteer-core";
import { startCluster, TIMEOUT_MS, waitUntil } from "./cluster.js";
import { startHaproxy } from "./haproxy.js";

test("Firefox joins over TLS behind HAProxy, runs a program and recovers from an outage", async (t) => {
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
      window.probeCount += request?.mode === "no-cors";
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
