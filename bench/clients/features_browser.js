// The web app's part of features.js. Each duration includes Playwright's round trips.
import {
  clickButton,
  clickWorld,
  downloadWithButton,
  waitForStatus,
  waitForText,
} from "../../tests/e2e/browser.js";

const TEMPLATE_NAMES = { demo: "Playground", pile: "Ball pit" };

const findRow = (page, listId, text) => page.locator(`#${listId} li`).filter({ hasText: text });

async function timeCreation(page, { dashboard, template, sceneFile }, time) {
  const timeSubmission = async (name) => {
    const arenaName = `${name} ${template.kind}`;
    await page.locator("#arena-name").fill(arenaName);
    await time(name, async () => {
      await page.locator("#arena-name").press("Enter");
      await findRow(page, "arena-list", arenaName).waitFor();
    });
  };
  await time("list", async () => {
    await page.goto(dashboard);
    await page.locator("#arena-list li").last().waitFor();
  });
  await page.locator("#templates").getByText(TEMPLATE_NAMES[template.kind]).click();
  await timeSubmission("create_from_template");
  await page.locator("#scene-file").setInputFiles(sceneFile);
  await timeSubmission("create_from_file");
}

async function timeStudent(page, { links }, time) {
  await time("join", async () => {
    await page.goto(`${links.student}&name=Browser`);
    await waitForStatus(page, "Live");
  });
  await time("first_command", () => page.evaluate(() => arena.drive({ left: 1, right: 1 })));
}

async function timeTeacher(page, { links }, time) {
  await time("roster", async () => {
    await page.goto(links.teacher);
    await page.locator("#roster li").last().waitFor();
  });
  await time("teacher_action", async () => {
    await clickButton(page, "Pause");
    await waitForText(page, "Paused by the teacher");
  });
  await page.evaluate(() => arena.setPaused(false));
}

/** Returns the path of the exported file. */
async function timeHistory(page, { links, range }, time) {
  await page.goto(`${links.teacher}&replay=${range.firstTick}`);
  await page.locator("#experiment-name").fill("Browser");
  await page.locator("#experiment-first-tick").fill(`${range.firstTick}`);
  await page.locator("#experiment-last-tick").fill(`${range.lastTick}`);
  const row = findRow(page, "experiment-list", "Browser");
  await time("save", () => clickButton(page, "Save").then(() => row.waitFor()));
  return time("export", () => downloadWithButton(page, "Export", row));
}

async function timeReplay(page, { links }, time) {
  await time("replay", async () => {
    await page.goto(`${links.spectator}&experiment=1`);
    await waitForStatus(page, /hashes match/);
  });
}

async function timeCsvAndFork(page, { dashboard, links, range, body }, time) {
  await page.goto(`${dashboard}&arena=${links.id}&experiment=1`);
  await waitForStatus(page, /./);
  await time("csv", async () => {
    await clickWorld(page, body);
    await downloadWithButton(page, "CSV");
  });
  await page.locator("#timeline").getByLabel("Tick", { exact: true }).fill(`${range.lastTick}`);
  await page.waitForFunction((tick) => replay.tick === tick, range.lastTick);
  page.on("dialog", (dialog) => dialog.accept("Browser"));
  await time("fork", () => page.click("#fork").then(() => waitForStatus(page, "Live")));
}

async function timeImport(page, { dashboard, experimentFile }, time) {
  await page.goto(dashboard);
  await page.locator("#arena-list li").last().waitFor();
  const rows = findRow(page, "arena-list", "Imported experiment");
  const rowCount = await rows.count();
  await time("import", async () => {
    await page.locator("#import-file").setInputFiles(experimentFile);
    await rows.nth(rowCount).waitFor();
  });
}

export async function timeBrowser(browser, inputs, time) {
  const context = await browser.newContext({ viewport: { width: 1280, height: 720 } });
  context.setDefaultTimeout(120_000);
  const runInNewPage = async (timeFeatures, extraInputs) => {
    const page = await context.newPage();
    const result = await timeFeatures(page, { ...inputs, ...extraInputs }, time);
    await page.close();
    return result;
  };
  for (const timeFeatures of [timeCreation, timeStudent, timeTeacher, timeReplay, timeCsvAndFork]) {
    await runInNewPage(timeFeatures);
  }
  await runInNewPage(timeImport, { experimentFile: await runInNewPage(timeHistory) });
  await context.close();
}
