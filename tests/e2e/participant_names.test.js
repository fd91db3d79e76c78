import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { formatCsv, joinArena, loadReplay, parseLink } from "tickarena";
import {
  clickWorld,
  createProfile,
  downloadWithButton,
  saveScreenshot,
  useClusterAndBrowser,
  waitForStatus,
} from "./browser.js";
import { waitUntil } from "./cluster.js";
import { installPythonSdk, runPython } from "./python.js";

const fixture = useClusterAndBrowser();
const NAME = '=Zoë, "<b>"';
const PYTHON_EXPORT = `
import sys, tickarena
link, body_id, output_file = sys.argv[1:]
tickarena.write_csv(output_file, tickarena.load_replay(link).measure([int(body_id)]))`;

test("only teachers see a cleared student's name in a replay and in each CSV", async (t) => {
  await installPythonSdk();
  const { cluster } = fixture;
  const links = await cluster.createArena({ kind: "empty" });
  const student = await joinArena(links.student, { name: NAME });
  const [rover, firstTick] = [student.getRover(), student.tickInfo.tick + 1];
  const { tick: lastTick } = await student.waitForTick(5);
  await student.waitForTick(20);
  student.close();
  const { id } = await cluster.api.saveExperiment(links.id, "Trial", { firstTick, lastTick });
  await waitUntil(async () => {
    await cluster.api.clearOfflineStudents(links.id).catch(() => undefined);
    return (await cluster.api.getRoster(links.id)).participants.length === 0;
  });

  const openPage = await createProfile(t, fixture.browser);
  for (const [role, expectedLabel, expectedCell] of [
    ["teacher", `${NAME} (body ${rover.id})`, `"'=Zoë, ""<b>"""`],
    ["student", `Body ${rover.id}`, '""'],
    ["spectator", `Body ${rover.id}`, '""'],
  ]) {
    const link = `${links[role]}&experiment=${id}`;
    const page = await openPage(link);
    await waitForStatus(page, "hashes match");
    await clickWorld(page, rover);
    const files = [
      await downloadWithButton(page, "CSV"),
      ...["python", "cli"].map((name) => join(cluster.directory, `${name}.csv`)),
    ];
    assert.equal(await page.locator("#selected-bodies").innerText(), `${expectedLabel} ×`);
    await saveScreenshot(page, `names_${role}`);
    await page.close();
    await runPython(["-c", PYTHON_EXPORT, link, String(rover.id), files[1]]);
    await cluster.runCommand(
      "experiment",
      "csv",
      `${links.id}:${id}`,
      files[2],
      "--token",
      parseLink(link).token,
    );
    const texts = await Promise.all(files.map((file) => readFile(file, "utf8")));
    texts.push(formatCsv(await (await loadReplay(link)).measure([rover.id])));
    for (const text of texts) {
      assert.match(text, /,experiment,owner_name\r\n/);
      assert.ok(text.endsWith(`,"Trial",${expectedCell}\r\n`), `${role}: ${text}`);
    }
  }
});
