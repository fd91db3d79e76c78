import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { test } from "node:test";
import { joinArena } from "tickarena";
import { clickButton, joinInBrowser, useClusterAndBrowser, waitForText } from "./browser.js";
import { getRepositoryPath, waitUntil } from "./cluster.js";
import { startFaultProxy } from "./fault_proxy.js";

const fixture = useClusterAndBrowser();
const example = await readFile(
  getRepositoryPath("sdk/typescript/examples/drive_square.js"),
  "utf8",
);
const wrapAngle = (angle) => Math.atan2(Math.sin(angle), Math.cos(angle));

async function joinAsTeacher(t) {
  const links = await fixture.cluster.createArena({
    kind: "empty",
    rover_starts: [{ position: [0, 0] }],
  });
  const teacher = await joinArena(links.teacher);
  t.after(() => teacher.close());
  return { links, teacher };
}

test("waitForSteps() counts running ticks and single steps, but no pause", async (t) => {
  const { teacher } = await joinAsTeacher(t);
  const stepCounts = new Map();
  teacher.on("tick", ({ tick }) => stepCounts.set(tick, teacher.stepCount));
  await teacher.claimRover();
  const [pause] = await Promise.all([
    teacher.setPaused(true),
    teacher.drive({ left: 1, right: 1, durationTicks: 60 }),
  ]);
  let hasResolved = false;
  const wait = teacher.waitForSteps(11).finally(() => (hasResolved = true));
  await teacher.waitForTick(30);
  await teacher.stepOnce();
  assert.deepEqual([hasResolved, teacher.stepCount], [false, stepCounts.get(pause.tick) + 1]);
  const resume = await teacher.setPaused(false);
  assert.ok((await wait).tick >= resume.tick + 9);
  assert.equal(stepCounts.get(resume.tick + 9), stepCounts.get(pause.tick) + 11);
});

test("waitForSteps() counts a single step while no body is awake", async (t) => {
  const { teacher } = await joinAsTeacher(t);
  await teacher.setPaused(true);
  const [startCount, wait] = [teacher.stepCount, teacher.waitForSteps(1)];
  const step = await teacher.stepOnce();
  assert.equal(teacher.stepCount, startCount + 1);
  assert.ok((await wait).tick >= step.tick);
});

test("stepCount is exact after a snapshot that skips a pause", async (t) => {
  const { links, teacher } = await joinAsTeacher(t);
  const proxy = await startFaultProxy(t, links.student);
  const student = await joinArena(proxy.link);
  t.after(() => student.close());
  const countPausedTicks = () => student.tickInfo.tick - student.stepCount;
  const startCount = countPausedTicks();
  proxy.isRefusing = true;
  student.resync();
  const pause = await teacher.setPaused(true);
  await teacher.waitForTick(5);
  const resume = await teacher.setPaused(false);
  // A router reuses a snapshot for 30 ticks.
  await teacher.waitForTick(31);
  proxy.isRefusing = false;
  await waitUntil(() => student.tickInfo.tick > resume.tick);
  assert.equal(countPausedTicks() - startCount, resume.tick - pause.tick);
});

test("an argument that would make a program wait forever is refused", async (t) => {
  const { teacher } = await joinAsTeacher(t);
  await assert.rejects(async () => teacher.waitForTick(NaN), /tickCount=NaN/);
  await assert.rejects(teacher.waitForSteps("3"), /stepCount="3"/);
  assert.throws(() => teacher.on("Tick", () => undefined), /event=Tick/);
  assert.throws(() => teacher.measureRange("left"), /angle="left"/);
});

test("the example's turnLeft() turns by any angle", async (t) => {
  const { teacher } = await joinAsTeacher(t);
  await teacher.claimRover();
  const functions = /^async function.*^(?=for)/ms.exec(example)[0];
  const turnLeft = new Function("arena", `${functions}; return turnLeft;`)(teacher);
  let [rotation, previousAngle] = [0, teacher.getRover().angle];
  teacher.on("tick", () => {
    rotation += wrapAngle(teacher.getRover().angle - previousAngle);
    previousAngle = teacher.getRover().angle;
  });
  for (const angle of [Math.PI, 0, -Math.PI / 2, 2.5 * Math.PI]) {
    rotation = 0;
    await turnLeft(angle);
    assert.ok(Math.abs(rotation - angle) < 0.1, `turned by ${rotation} instead of ${angle}`);
  }
});

test("the page's default program drives a square through a pause", async (t) => {
  const { links, teacher } = await joinAsTeacher(t);
  const [page] = await joinInBrowser(t, fixture.browser, [links.student], {
    viewport: { width: 800, height: 500 },
  });
  await clickButton(page, "Code");
  const findRover = () => teacher.getBodies().find(({ kind }) => kind === "rover");
  const start = findRover();
  await Promise.all([
    clickButton(page, "Run"),
    waitUntil(() => Math.hypot(findRover().x - start.x, findRover().y - start.y) > 0).then(() =>
      teacher.setPaused(true),
    ),
  ]);
  await teacher.waitForTick(180);
  await teacher.setPaused(false);
  await waitForText(page, "Finished.");
  const output = await page.getByLabel("Output").innerText();
  const corners = [
    start,
    ...[...output.matchAll(/Corner \d (\S+) (\S+)/g)].map(([, x, y]) => ({ x, y })),
  ];
  const sides = corners
    .slice(1)
    .map(({ x, y }, index) => Math.round(Math.hypot(x - corners[index].x, y - corners[index].y)));
  assert.deepEqual(sides, [2, 2, 2, 2], output);
});
