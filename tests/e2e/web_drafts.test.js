import assert from "node:assert/strict";
import { test } from "node:test";
import { joinArena } from "tickarena";
import {
  clickButton,
  createProfile,
  enterName,
  replaceProgram,
  useClusterAndBrowser,
  waitForStatus,
  waitForText,
} from "./browser.js";

const fixture = useClusterAndBrowser();
const createArena = (name) => fixture.cluster.createArena({ kind: "empty" }, name);
const getEditor = (page) => page.getByRole("textbox", { name: "Program" });

/** Opens the editor as Ada, and returns its text before `editDraft` runs. */
async function visitEditor(openPage, link, editDraft) {
  const page = await openPage(`${link}&name=Ada`);
  await clickButton(page, "Code");
  const source = await getEditor(page).innerText();
  await (typeof editDraft === "string" ? replaceProgram(page, editDraft) : editDraft?.(page));
  await page.close();
  return source;
}

const listOffers = (page) =>
  page
    .getByLabel("Examples")
    .locator("option", { hasText: "My program" })
    .evaluateAll((options) => options.map(({ value }) => value));

/** Joins on another computer. Returns the participant's id and "Link for another device". */
async function joinElsewhere(t, link) {
  const arena = await joinArena(link, { name: "Ada", storesIdentity: false });
  t.after(() => arena.close());
  return { id: arena.participantId, link: `${arena.baseUrl}/#token=${arena.identityToken}` };
}

test("each arena has its own draft, which a guest can fetch with another link", async (t) => {
  const openPage = await createProfile(t, fixture.browser);
  const [first, second] = [await createArena("Lesson <1>"), await createArena("Lesson 2")];
  await visitEditor(openPage, first.student, "// first");
  assert.match(await visitEditor(openPage, second.student, "// second"), /Wheel speeds/);
  const { url } = await fixture.cluster.api.createLink(first.id, "student");
  const checkOffers = async (page) =>
    assert.deepEqual(await listOffers(page), ["// first", "// second"]);
  assert.match(await visitEditor(openPage, url, checkOffers), /Wheel speeds/);
  const copyDraft = (page) =>
    page.getByLabel("Examples").selectOption("My program in “Lesson <1>”");
  assert.equal(await visitEditor(openPage, second.student, copyDraft), "// second");
  assert.equal(await visitEditor(openPage, second.student), "// first");
});

test("signed-in students with one name have separate drafts", async (t) => {
  const openPage = await createProfile(t, fixture.browser);
  const { id } = await createArena("Lesson");
  const links = [];
  for (const subject of ["ada-1", "ada-2"]) {
    const options = ["--role", "student", "--arena", String(id), "--subject", subject];
    links.push(
      `${fixture.cluster.url}/#token=${(await fixture.cluster.runCommand("token", ...options)).token}`,
    );
  }
  await visitEditor(openPage, links[0], "// first");
  assert.match(await visitEditor(openPage, links[1], "// second"), /Wheel speeds/);
  assert.equal(await visitEditor(openPage, links[0]), "// first");
});

test("a draft of release 0.3.0 stays in each arena until it is edited there", async (t) => {
  const openPage = await createProfile(t, fixture.browser);
  const [first, second] = [await createArena("Lesson 1"), await createArena("Lesson 2")];
  await (
    await openPage(fixture.cluster.url)
  ).evaluate(() => localStorage.setItem("program:ada", "// old"));
  assert.equal(await visitEditor(openPage, second.student, "// new"), "// old");
  assert.equal(await visitEditor(openPage, first.student), "// old");
  assert.equal(await visitEditor(openPage, second.student), "// new");
});

test("a guest with a personal link does not get the draft of another guest with that name", async (t) => {
  const openPage = await createProfile(t, fixture.browser);
  const { id, student } = await createArena("Lesson");
  const saveSource = (source) => async (page) => {
    assert.deepEqual(await listOffers(page), []);
    await replaceProgram(page, source);
    await clickButton(page, "Run");
    await waitForText(page, "version 1 saved");
  };
  await visitEditor(openPage, student, saveSource("// first"));
  const { link } = await joinElsewhere(t, student);
  assert.match(await visitEditor(openPage, link, saveSource("// second")), /Wheel speeds/);
  assert.equal(await visitEditor(openPage, student), "// first");
  const { api } = fixture.cluster;
  const readSource = async (program) => (await api.getProgram(id, program.id)).source;
  const sources = await Promise.all((await api.listPrograms(id)).map(readSource));
  assert.deepEqual(sources, ["// first", "// second"]);
});

test("an unsaved draft of release 0.4.0 goes to the participant who saved it last", async (t) => {
  const openPage = await createProfile(t, fixture.browser);
  const { id, student } = await createArena("Lesson");
  const [author, other] = [await joinElsewhere(t, student), await joinElsewhere(t, student)];
  const key = `drafts:["student","ada"]:${id}`;
  const origin = { id: 1, name: "JavaScript", version: 1, source: "// saved" };
  const items = { [key]: "// unsaved", [`${key}:origin:${author.id}`]: JSON.stringify(origin) };
  const page = await openPage(fixture.cluster.url);
  await page.evaluate((entries) => void Object.assign(localStorage, entries), items);
  const checkOffers = async (tab) => assert.deepEqual(await listOffers(tab), []);
  assert.match(await visitEditor(openPage, other.link, checkOffers), /Wheel speeds/);
  assert.match(await visitEditor(openPage, student), /Wheel speeds/);
  assert.equal(await visitEditor(openPage, author.link), "// unsaved");
});

test("the next student at a tab is asked for a name, and a reload asks nobody", async (t) => {
  const { student } = await createArena("Lesson");
  const page = await enterName(await (await createProfile(t, fixture.browser))(student), "Ann");
  const getName = () => page.evaluate(() => arena.participantName);
  await page.reload();
  await waitForStatus(page, "Live");
  assert.equal(await getName(), "Ann");
  await page.evaluate((link) => location.assign(link), student);
  await enterName(page, "Bob");
  assert.equal(await getName(), "Bob");
  await page.goto("about:blank");
  await page.goto(student);
  await page.getByLabel("Your name").waitFor();
  await page.reload();
  await clickButton(page, "Continue as Bob");
  await clickButton(page, "Not you?");
  await enterName(page, "Cy");
  assert.equal(await getName(), "Cy");
});
