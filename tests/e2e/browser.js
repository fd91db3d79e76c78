import assert from "node:assert/strict";
import { existsSync } from "node:fs";
import { delimiter, join } from "node:path";
import { chromium } from "playwright-core";
import { getRepositoryPath, TIMEOUT_MS } from "./cluster.js";

export function launchBrowser(extraArguments = []) {
  const executablePath =
    process.env.CHROMIUM ??
    process.env.PATH.split(delimiter)
      .map((directory) => join(directory, "chromium"))
      .find(existsSync);
  assert.ok(executablePath, "chromium is not on PATH; install it or set CHROMIUM");
  return chromium.launch({ executablePath, args: extraArguments });
}

/**
 * Returns a function that opens links as windows of one browser profile. The test fails if a page
 * logs an error or requests anything from a host other than loopback.
 */
export async function createProfile(test, browser, options = {}) {
  const context = await browser.newContext({ viewport: { width: 1280, height: 720 }, ...options });
  context.setDefaultTimeout(TIMEOUT_MS);
  const problems = [];
  context.on("weberror", (event) => problems.push(event.error().stack));
  context.on("console", (message) => {
    // Failed requests and connections are the subject of several tests.
    if (message.type() === "error" && !/^(Failed to load|WebSocket)/.test(message.text())) {
      problems.push(message.text());
    }
  });
  await context.route(
    (url) => url.hostname !== "127.0.0.1",
    (route) => {
      problems.push(`request to ${route.request().url()}`);
      return route.abort();
    },
  );
  test.after(async () => {
    await context.close();
    assert.deepEqual(problems, []);
  });
  return async (link) => {
    const page = await context.newPage();
    page.on("dialog", (dialog) => dialog.accept());
    await page.goto(link);
    return page;
  };
}

export function waitForStatus(page, pattern) {
  return page.locator("#status").filter({ hasText: pattern }).waitFor();
}

export function waitForText(page, text) {
  return page.getByText(text).first().waitFor();
}

/** Returns the page coordinates of a point of the world. */
export function toPagePoint(page, point) {
  return page.evaluate((worldPoint) => {
    const { x, y } = camera.toScreen(worldPoint);
    const { left, top } = document.querySelector("#stage").getBoundingClientRect();
    return [left + x, top + y];
  }, point);
}

export async function clickWorld(page, point) {
  await page.mouse.click(...(await toPagePoint(page, point)));
}

/** Returns the red, green and blue that the screen shows at a point of the world. */
export async function readPixel(page, point) {
  const [x, y] = await toPagePoint(page, point);
  const png = await page.screenshot({ clip: { x, y, width: 1, height: 1 } });
  return page.evaluate(
    async (bytes) => {
      const context = new OffscreenCanvas(1, 1).getContext("2d");
      context.drawImage(await createImageBitmap(new Blob([new Uint8Array(bytes)])), 0, 0);
      return [...context.getImageData(0, 0, 1, 1).data];
    },
    [...png],
  );
}

export function saveScreenshot(page, name) {
  return page.screenshot({ path: getRepositoryPath(`test-results/${name}.png`) });
}
