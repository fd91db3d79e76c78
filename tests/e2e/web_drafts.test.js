import assert from "node:assert/strict";
import { test } from "node:test";
import { clickButton, createProfile, useClusterAndBrowser } from "./browser.js";

const fixture = useClusterAndBrowser();
const createArena = (name) => fixture.cluster.createArena({ kind: "empty" }, name);
const getEditor = (page) => page.getByRole("textbox", { name: "Program" });

/** Opens the editor as Ada, and returns its text before `editDraft` runs. */
async function visitEditor(openPage, link, editDraft) {
  const page = await openPage(`${link}&name=Ada`);
  await clickButton(page, "Code");
  const source = await getEditor(page).innerText();
  await (typeof editDraft === "string" ? getEditor(page).fill(editDraft) : editDraft?.(page));
  await page.close();
  return source;
}

test("each arena has its own draft, which outlasts a guest's link", async (t) => {
  const openPage = await createProfile(t, fixture.browser);
  const [first, second] = [await createArena("Lesson <1>"), await createArena("Lesson 2")];
  await visitEditor(openPage, first.student, "// first");
  assert.match(await visitEditor(openPage, second.student, "// second"), /Wheel speeds/);
  const { url } = await fixture.cluster.api.createLink(first.id, "student");
  assert.equal(await visitEditor(openPage, url), "// first");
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
