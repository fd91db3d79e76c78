import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { test } from "node:test";
import { Api, joinArena } from "tickarena";
import {
  clickButton,
  copyWithButton,
  createProfile,
  replaceProgram,
  saveScreenshot,
  useClusterAndBrowser,
  waitForStatus,
  waitForText,
} from "./browser.js";
import { waitUntil } from "./cluster.js";

const fixture = useClusterAndBrowser();
const getEditor = (page) => page.getByRole("textbox", { name: "Program" });

async function openOnNewDevice(t, link) {
  const options = { viewport: { width: 900, height: 500 } };
  const page = await (await createProfile(t, fixture.browser, options))(link);
  await clickButton(page, "Code");
  return page;
}

async function runProgram(page, source, expectedText) {
  await replaceProgram(page, source);
  await clickButton(page, "Run");
  await waitForText(page, expectedText);
}

/** Fails the page's requests for programs. Returns a function that ends this. */
async function cutRequests(page, handleRoute = (route) => route.abort()) {
  await page.route(/\/programs/, handleRoute);
  return () => page.unrouteAll({ behavior: "ignoreErrors" });
}

/** Returns the versions of each program of the arena. */
async function readVersions({ id: arenaId }) {
  const { api } = fixture.cluster;
  const readProgram = async ({ id }) => {
    const readSource = async ({ version }) => (await api.getProgram(arenaId, id, version)).source;
    return Promise.all((await api.getProgram(arenaId, id)).versions.map(readSource));
  };
  return Promise.all((await api.listPrograms(arenaId)).map(readProgram));
}

test("an edit whose response is lost, and its undo, both become versions", async (t) => {
  const links = await fixture.cluster.createArena({ kind: "empty" });
  const page = await openOnNewDevice(t, `${links.student}&name=Ada`);
  await runProgram(page, "// one", "JavaScript: version 1 saved");
  const reconnect = await cutRequests(page, (route) => route.fetch().then(() => route.abort()));
  await replaceProgram(page, "// two");
  await clickButton(page, "Run");
  await waitUntil(async () => (await readVersions(links))[0].includes("// two"));
  await replaceProgram(page, "// one");
  await waitForText(page, "JavaScript: only in this browser");
  await page.reload();
  await reconnect();
  await clickButton(page, "Code");
  await waitForText(page, "JavaScript: version 3 saved");
  assert.deepEqual(await readVersions(links), [["// one", "// two", "// one"]]);
});

test("an open page follows another device and a deletion, which a reload does not undo", async (t) => {
  const links = await fixture.cluster.createArena({ kind: "empty" });
  const page = await openOnNewDevice(t, `${links.student}&name=Ada`);
  await runProgram(page, "// one", "JavaScript: version 1 saved");
  const token = await page.evaluate(() => arena.identityToken);
  const api = new Api({ baseUrl: fixture.cluster.url, token });
  await api.saveProgram(links.id, 1, { source: "// two", baseVersion: 1 });
  await waitForText(page, "JavaScript: version 2 saved");
  assert.equal(await getEditor(page).innerText(), "// two");
  await api.deleteProgram(links.id, 1);
  await waitForText(page, "JavaScript: deleted");
  await page.reload();
  await clickButton(page, "Code");
  await waitForText(page, "JavaScript: deleted");
  assert.deepEqual([await getEditor(page).innerText(), await readVersions(links)], ["// two", []]);
});

test("blocks that an example replaces while offline become a version, and undo returns them", async (t) => {
  const links = await fixture.cluster.createArena({ kind: "empty" });
  const page = await openOnNewDevice(t, `${links.student}&name=Ada`);
  await page.getByLabel("Language").selectOption("Blocks");
  const field = page.locator("#editor .controls_repeat_ext > .math_number .blocklyText").first();
  await field.waitFor();
  const reconnect = await cutRequests(page);
  await field.click();
  await page.keyboard.type("77\n");
  await page.getByLabel("Examples").selectOption("Drive a square");
  await page.locator("#editor").getByText("77").waitFor({ state: "detached" });
  await reconnect();
  await waitForText(page, "Blocks: version 2 saved");
  assert.match((await readVersions(links))[0][0], /"NUM":77/);
  await page.locator("#editor .blocklyWorkspace").first().focus();
  await page.keyboard.press("Control+z");
  await page.locator("#editor").getByText("77").waitFor();
});

test("blocks that would take minutes to load are refused, and undo still works", async (t) => {
  const links = await fixture.cluster.createArena({ kind: "empty" });
  const page = await openOnNewDevice(t, `${links.student}&name=Ada`);
  await page.getByLabel("Language").selectOption("Blocks");
  const token = await page.evaluate(() => arena.identityToken);
  const api = new Api({ baseUrl: fixture.cluster.url, token });
  const blocks = [
    { type: "text_join", extraState: { itemCount: 1e9 } },
    { type: "lists_create_with", extraState: { itemCount: "1e9" } },
    { type: "controls_if", extraState: { elseIfCount: 1e9 } },
    { type: "procedures_callreturn", extraState: { name: "a", params: { length: 1e9 } } },
    { type: "procedures_defreturn", count: 3000 },
    { type: "unknown" },
  ];
  const field = page.locator("#editor .controls_repeat_ext > .math_number .blocklyText").first();
  await field.click();
  await page.keyboard.type("77\n");
  await waitForText(page, "Blocks: version 1 saved");
  for (const { count = 1, ...block } of blocks) {
    const source = JSON.stringify({ blocks: { blocks: Array(count).fill(block) } });
    await api.createProgram(links.id, { name: block.type, language: "blocks", source });
    await clickButton(page, "Programs…");
    await clickButton(page.getByRole("listitem").filter({ hasText: block.type }), "View");
    await waitForText(page, "This program's blocks are damaged.");
    await clickButton(page, "Close");
    await page.locator("#programs-dialog").waitFor({ state: "detached" });
  }
  await field.click();
  await page.keyboard.type("88\n");
  await waitForText(page, "Blocks: version 2 saved");
  await page.keyboard.press("Control+z");
  await page.locator("#editor").getByText("77").waitFor();
});

test("a student continues on another device, and neither overwrites the other", async (t) => {
  const links = await fixture.cluster.createArena({ kind: "empty" });
  const first = await openOnNewDevice(t, `${links.student}&name=Ada`);
  await runProgram(first, "// one", "JavaScript: version 1 saved");
  await clickButton(first, "Programs…");
  const second = await openOnNewDevice(t, await copyWithButton(first, "Link for another device"));
  await getEditor(second).getByText("// one").waitFor();
  const reconnect = await cutRequests(first);
  await replaceProgram(second, "// two");
  await waitForText(second, "JavaScript: version 2 saved");
  await replaceProgram(first, "// three");
  await reconnect();
  await waitForText(first, "JavaScript (2): version 1 saved");

  const { api } = fixture.cluster;
  const programs = await api.listPrograms(links.id);
  const readSource = async ({ id }) => (await api.getProgram(links.id, id)).source;
  assert.deepEqual(await Promise.all(programs.map(readSource)), ["// two", "// three"]);

  await clickButton(first, "Programs…");
  await first.getByRole("button", { name: "View" }).first().click();
  await first.getByLabel("Version").selectOption("1");
  await first.getByLabel("Stored source").getByText("// one").waitFor();
  await saveScreenshot(first, "programs");
  await clickButton(first, "Edit");
  await waitForText(first, "JavaScript: version 3 saved");
  assert.equal(await readSource(programs[0]), "// one");

  await api.deleteProgram(links.id, programs[0].id);
  await clickButton(first, "Run");
  await waitForText(first, "JavaScript: version 1 saved");
  assert.equal(await readSource((await api.listPrograms(links.id))[1]), "// one");
});

test("practice is private and starts anew at each run, and only the class's round reports keys", async (t) => {
  const links = await fixture.cluster.createArena({ kind: "maze_race", match: { countdown_s: 0 } });
  const teacher = await joinArena(links.teacher);
  t.after(() => teacher.close());
  const page = await openOnNewDevice(t, `${links.student}&name=Ada`);
  const getLiveX = () => teacher.getBodies().find(({ kind }) => kind === "rover")?.x;
  const startX = await waitUntil(getLiveX);
  await clickButton(page, "Practice");
  await waitForStatus(page, "Practice");
  const source = "await robot.driveDistance(1);\nconsole.log(await robot.isPlaying());";
  for (const suffix of ["", " "]) {
    await runProgram(page, source + suffix, "Finished.");
    assert.match(await page.getByLabel("Output").innerText(), /^true/);
    assert.equal(await page.evaluate(() => arena.getRover().x.toFixed(1)), "-14.0");
  }
  await saveScreenshot(page, "practice");
  assert.equal(getLiveX(), startX);

  await clickButton(page, "Back to the class");
  await waitForStatus(page, "Live");
  await teacher.startRound();
  await page.waitForFunction(() => arena.getScoreboard().phase === "running");
  await page.keyboard.press("ArrowUp");
  const readCsv = () => fixture.cluster.api.exportResults(links.id, { hasInputs: true });
  await waitUntil(async () => /,programs,uses_keys\r\n.*Ada.*,1\r\n$/.test(await readCsv()));
});

test("the API keeps students apart, and refuses what exceeds its limits", async (t) => {
  const links = await fixture.cluster.createArena({ kind: "empty" });
  const [ada, bob] = await Promise.all(
    [0, 1].map(async () => {
      const arena = await joinArena(links.student);
      t.after(() => arena.close());
      return new Api({ baseUrl: arena.baseUrl, token: arena.identityToken });
    }),
  );
  const create = (fields) =>
    ada.createProgram(links.id, { name: "Мост", language: "python", source: "\0é\r\n", ...fields });
  const { id } = await create();
  assert.equal((await ada.getProgram(links.id, id)).source, "\0é\r\n");
  assert.deepEqual(await bob.listPrograms(links.id), []);
  await assert.rejects(bob.getProgram(links.id, id), { code: "not_found" });
  await assert.rejects(bob.deleteProgram(links.id, id), { code: "not_found" });
  await assert.rejects(ada.getProgram(links.id, id, 2), /does not have version=2/);
  await assert.rejects(create({ language: "c" }), /language="c"/);
  await assert.rejects(create({ name: " " }), /name must/);
  await assert.rejects(create({ source: "x".repeat(131_073) }), /source has 131073 bytes/);
  await assert.rejects(create({ source: randomBytes(20_000).toString("hex") }), /compressed/);
  const save = () => ada.saveProgram(links.id, id, { source: "", baseVersion: 1 });
  await waitUntil(() =>
    save().then(
      () => false,
      ({ code }) => code === "rate_limited",
    ),
  );
  assert.equal((await ada.getProgram(links.id, id)).source, "");
});

test("a later page reports the program and the keys of a round that had no gateway", async (t) => {
  const links = await fixture.cluster.createArena({ kind: "collect", match: { countdown_s: 0 } });
  const teacher = await joinArena(links.teacher);
  t.after(() => teacher.close());
  const link = `${links.student}&name=Ada`;
  const page = await openOnNewDevice(t, link);
  await getEditor(page).waitFor();
  await page.route(/\/(programs|inputs)/, (route) => route.abort());
  await waitUntil(async () => (await teacher.startRound()).status === "applied");
  await page.waitForFunction(() => arena.getScoreboard().phase === "running");
  await page.locator("#code-toggle").focus();
  await page.keyboard.press("ArrowUp");
  await runProgram(page, "// ran", "Finished.");
  await replaceProgram(page, "// edited later");
  await teacher.endRound();
  await page.goto("about:blank");
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await page.goto(link);
  const { programs } = await waitUntil(async () => {
    const results = await fixture.cluster.api.getResults(links.id, undefined, { hasInputs: true });
    const [player] = results.rounds[0].players;
    return player.usesKeys && player.programs.length > 0 && player;
  });
  assert.deepEqual(
    programs.map(({ version }) => version),
    [1],
  );
  await clickButton(page, "Code");
  await waitForText(page, "JavaScript: version 2 saved");
  assert.deepEqual(await readVersions(links), [["// ran", "// edited later"]]);
});

test("a teacher link lists the programs of its earlier tabs, and edits a copy", async (t) => {
  const links = await fixture.cluster.createArena({ kind: "empty" });
  for (const [link, source] of [
    [`${links.student}&name=Lee`, "// student"],
    [`${links.teacher}&name=Kim`, "// colleague"],
    [`${links.teacher}&name=Lee`, "// lesson"],
  ]) {
    const tab = await openOnNewDevice(t, link);
    await runProgram(tab, source, "JavaScript: version 1 saved");
    await tab.close();
  }
  const page = await openOnNewDevice(t, `${links.teacher}&name=Lee`);
  await clickButton(page, "Programs…");
  await clickButton(page, "View");
  assert.equal(await page.locator("#programs-dialog li").count(), 1);
  await clickButton(page, "Edit");
  await waitForText(page, "JavaScript: version 1 saved");
  assert.deepEqual((await readVersions(links)).slice(2), [["// lesson"], ["// lesson"]]);
});

/** Returns the page of a student whose only stored program has `blocks`. */
async function openBlocks(t, links, blocks) {
  const arena = await joinArena(links.student, { name: "Ada", storesIdentity: false });
  t.after(() => arena.close());
  const api = new Api({ baseUrl: arena.baseUrl, token: arena.identityToken });
  const source = JSON.stringify({ blocks: { blocks } });
  await api.createProgram(links.id, { name: "Stored", language: "blocks", source });
  const page = await openOnNewDevice(t, `${arena.baseUrl}/#token=${arena.identityToken}&name=Ada`);
  await page.locator(`#editor .${blocks[0].type}`).first().waitFor();
  return page;
}

test("an error in an else-if condition marks its if, and no block of an earlier branch", async (t) => {
  const makeNumber = (value) => ({ shadow: { type: "math_number", fields: { NUM: value } } });
  const inputs = {
    IF0: { block: { type: "logic_boolean", fields: { BOOL: "FALSE" } } },
    DO0: { block: { type: "robot_drive_distance", inputs: { F2: makeNumber(1) } } },
    IF1: { block: { type: "robot_sees_color", inputs: { F1: makeNumber(5) } } },
  };
  const links = await fixture.cluster.createArena({ kind: "empty" });
  const page = await openBlocks(t, links, [
    { type: "controls_if", extraState: { elseIfCount: 1 }, inputs },
  ]);
  await clickButton(page, "Run");
  await page.locator(".controls_if > .blocklyWarningIcon").waitFor();
});

test("an edit is undone if the blocks would not open again", async (t) => {
  const links = await fixture.cluster.createArena({ kind: "empty" });
  // Its copy doubles the cost of 1,600. A collapsed block has the shortest rendering time.
  const page = await openBlocks(t, links, [
    { type: "lists_create_with", x: 20, y: 20, collapsed: true, extraState: { itemCount: 1600 } },
  ]);
  const blocks = page.locator("#editor .blocklySvg .lists_create_with");
  await blocks.click({ button: "right" });
  await page.getByRole("menuitem", { name: "Duplicate" }).click();
  await waitForText(page, "the program would have too many blocks");
  await clickButton(page, "Run");
  await waitForText(page, "Finished.");
  assert.equal(await blocks.count(), 1);
  await page.reload();
  await clickButton(page, "Code");
  await blocks.waitFor();
  assert.equal((await readVersions(links))[0].length, 1);
});

test("a stored program with more blocks than an edit may add opens after a confirmation", async (t) => {
  const links = await fixture.cluster.createArena({ kind: "empty" });
  const page = await openOnNewDevice(t, `${links.student}&name=Ada`);
  await getEditor(page).waitFor();
  const token = await page.evaluate(() => arena.identityToken);
  const variables = Array.from({ length: 210 }, (_, id) => ({ name: `v${id}`, id: `${id}` }));
  const blocks = [{ type: "math_number", x: 20, y: 20, fields: { NUM: 41 } }];
  const source = JSON.stringify({ blocks: { blocks }, variables });
  const api = new Api({ baseUrl: fixture.cluster.url, token });
  await api.createProgram(links.id, { name: "Large", language: "blocks", source });
  let isAccepted = false;
  page.context().removeAllListeners("dialog");
  page.on("dialog", (dialog) => (isAccepted ? dialog.accept() : dialog.dismiss()));
  await clickButton(page, "Programs…");
  await clickButton(page, "View");
  await waitForText(page, "This large program was not opened.");
  isAccepted = true;
  await clickButton(page, "Edit");
  await page.locator("#programs-dialog").waitFor({ state: "detached" });
  await page.locator("#editor .blocklyText").getByText("41").click();
  await page.keyboard.type("42\n");
  await waitForText(page, "Large: version 2 saved");
  assert.match((await readVersions(links)).at(-1).at(-1), /"NUM":42.*"v209"/);
});

for (const isSecondVersion of [false, true]) {
  test(`large blocks that were declined neither run nor are replaced, isSecondVersion=${isSecondVersion}`, async (t) => {
    const links = await fixture.cluster.createArena({ kind: "empty" });
    const makeSource = (text, length) => {
      const inputs = { TEXT: { shadow: { type: "text", fields: { TEXT: text } } } };
      const variables = Array.from({ length }, (_, id) => ({ name: `v${id}`, id: `${id}` }));
      return JSON.stringify({ blocks: { blocks: [{ type: "text_print", inputs }] }, variables });
    };
    const sources = [
      ...(isSecondVersion ? [makeSource("small", 0)] : []),
      makeSource("large", 210),
    ];
    const page = await (await createProfile(t, fixture.browser))(`${links.student}&name=Ada`);
    await waitForStatus(page, "Live");
    let isAccepted = false;
    page.context().removeAllListeners("dialog");
    page.on("dialog", (dialog) => (isAccepted ? dialog.accept() : dialog.dismiss()));
    const token = await page.evaluate(() => arena.identityToken);
    const api = new Api({ baseUrl: fixture.cluster.url, token });
    await api.createProgram(links.id, { name: "Mine", language: "blocks", source: sources[0] });
    await clickButton(page, "Code");
    if (isSecondVersion) {
      await waitForText(page, "Mine: version 1 saved");
      await api.saveProgram(links.id, 1, { source: sources[1], baseVersion: 1 });
      await page.evaluate(() => dispatchEvent(new Event("focus")));
    }
    await waitForText(page, "Mine: not opened");
    await clickButton(page, "Run");
    await waitForText(page, "Your program is not open.");
    assert.equal(await page.getByLabel("Output").textContent(), "");
    // This asks whether to replace the program, which is declined too.
    await page.getByLabel("Examples").selectOption("Drive a square");

    isAccepted = true;
    await clickButton(page, "Programs…");
    await clickButton(page, "View");
    await clickButton(page, "Edit");
    await page.locator("#programs-dialog").waitFor({ state: "detached" });
    await waitForText(page, `Mine: version ${sources.length} saved`);
    await clickButton(page, "Run");
    await waitForText(page, "Finished.");
    assert.match(await page.getByLabel("Output").innerText(), /^large/);
    assert.deepEqual(await readVersions(links), [sources]);
  });
}
