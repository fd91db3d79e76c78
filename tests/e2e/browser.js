import assert from "node:assert/strict";
import { existsSync } from "node:fs";
import { delimiter, join } from "node:path";
import { after, before } from "node:test";
import { chromium } from "playwright-core";
import { getRepositoryPath, startCluster, TIMEOUT_MS } from "./cluster.js";

export function launchBrowser(extraArguments = []) {
  const executablePath =
    process.env.CHROMIUM ??
    process.env.PATH.split(delimiter)
      .map((directory) => join(directory, "chromium"))
      .find(existsSync);
  assert.ok(executablePath, "chromium is not on PATH; install it or set CHROMIUM");
  return chromium.launch({ executablePath, args: extraArguments });
}

/** Returns an object that holds a `cluster` and a `browser` while the tests of one file run. */
export function useClusterAndBrowser() {
  const fixture = {};
  before(async () => {
    [fixture.cluster, fixture.browser] = await Promise.all([startCluster(), launchBrowser()]);
  });
  after(() => Promise.all([fixture.browser.close(), fixture.cluster.stop()]));
  return fixture;
}

/** Returns a profile whose pages draw 4 frames per second, since a test machine has no GPU. */
export async function createContext(browser, { limitsFrameRate = true, ...options } = {}) {
  const context = await browser.newContext({ viewport: { width: 1280, height: 720 }, ...options });
  context.setDefaultTimeout(TIMEOUT_MS);
  if (limitsFrameRate) {
    await context.addInitScript(() => {
      const requestFrame = requestAnimationFrame;
      window.requestAnimationFrame = (callback) => setTimeout(() => requestFrame(callback), 250);
    });
  }
  return context;
}

/** Waits until the page has drawn its current state. */
export function waitForFrame(page) {
  return page.evaluate(() => new Promise((resolve) => requestAnimationFrame(resolve)));
}

/**
 * Returns a function that opens links as windows of one browser profile. The test fails if a page
 * logs an error or requests anything from a host other than loopback.
 */
export async function createProfile(test, browser, options = {}) {
  const context = await createContext(browser, options);
  const problems = [];
  context.on("weberror", (event) => problems.push(event.error().stack));
  context.on("console", (message) => {
    // Failed requests and connections are the subject of several tests.
    if (
      message.type() === "error" &&
      !/^(Failed to load|WebSocket)|\/healthz/.test(message.text())
    ) {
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
  context.on("dialog", (dialog) => dialog.accept(dialog.defaultValue()));
  test.after(async () => {
    await context.close();
    assert.deepEqual(problems, []);
  });
  return async (link) => {
    const page = await context.newPage();
    await page.goto(link);
    return page;
  };
}

/** Opens each link in one new profile, and returns the pages once they are live. */
export async function joinInBrowser(test, browser, links, options) {
  const openPage = await createProfile(test, browser, options);
  const pages = [];
  for (const link of links) {
    pages.push(await openPage(`${link}&name=Window${pages.length + 1}`));
    await waitForStatus(pages.at(-1), "Live");
  }
  return pages;
}

export async function enterName(page, name) {
  await page.getByLabel("Your name").fill(name);
  await clickButton(page, "Join");
  await waitForStatus(page, "Live");
  return page;
}

/**
 * Replaces the text in the code panel. fill() selects the text only in the DOM, and an editor that
 * has just got the focus may restore its own selection before the insertion.
 */
export async function replaceProgram(page, source) {
  await page.getByRole("textbox", { name: "Program" }).press("ControlOrMeta+A");
  await (source ? page.keyboard.insertText(source) : page.keyboard.press("Delete"));
}

export function clickButton(scope, name) {
  return scope.getByRole("button", { name, exact: true }).click();
}

/** Returns the path of the file that a button of `scope` downloads. */
export async function downloadWithButton(page, name, scope = page) {
  const [download] = await Promise.all([page.waitForEvent("download"), clickButton(scope, name)]);
  return download.path();
}

/** Returns the link that a button copies. */
export async function copyWithButton(page, name) {
  await page.evaluate(() => {
    window.copiedText = new Promise((resolve) => (navigator.clipboard.writeText = resolve));
  });
  await clickButton(page, name);
  return page.evaluate(() => window.copiedText);
}

/** Returns the page that a button of `scope` opens in a new tab. */
export async function openWithButton(page, name, scope = page) {
  const [tab] = await Promise.all([page.context().waitForEvent("page"), clickButton(scope, name)]);
  return tab;
}

export function waitForStatus(page, pattern) {
  return page.locator("#status").filter({ hasText: pattern }).waitFor();
}

export function waitForText(page, text) {
  return page.getByText(text).first().waitFor();
}

/** Returns the page coordinates of a point of the world. */
export async function toPagePoint(page, point) {
  await waitForFrame(page);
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

export async function saveScreenshot(page, name) {
  await waitForFrame(page);
  return page.screenshot({ path: getRepositoryPath(`test-results/${name}.png`) });
}
