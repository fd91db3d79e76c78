import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import { createProfile, launchBrowser, waitForStatus } from "./browser.js";
import { getRepositoryPath, startCluster, waitUntil } from "./cluster.js";
import { installPythonSdk, runPython } from "./python.js";

test("a lesson continues through a killed router and leader, and then replays", async (t) => {
  await installPythonSdk();
  const cluster = await startCluster();
  const browser = await launchBrowser();
  const openPage = await createProfile(t, browser, { viewport: { width: 900, height: 600 } });
  t.after(async () => {
    await browser.close();
    await cluster.stop();
  });
  const { runCommand } = cluster;

  const { id, links } = await runCommand("arena", "create", "Lesson", "--template", "sumo");
  const pages = [];
  for (const role of ["teacher", "student", "student", "spectator"]) {
    pages.push(await openPage(links[role]));
    await waitForStatus(pages.at(-1), "Live");
  }
  const [teacher, ...students] = pages.slice(0, 3);
  const controller = runPython([
    getRepositoryPath("sdk/python/examples/avoid_walls.py"),
    links.student,
  ]);
  await waitUntil(async () => (await teacher.locator("#roster li").count()) === 3);
  await Promise.all(students.map((page) => page.keyboard.down("ArrowUp")));

  const { leader_node_id: leaderId } = await runCommand("arena", "show", `${id}`);
  const { nodes } = await runCommand("status");
  const routers = nodes.filter(({ role }) => role === "router");
  const [router] = routers.sort((first, second) => second.viewer_count - first.viewer_count);
  cluster.signalNodes((node) => [leaderId, router.id].includes(node.id), "SIGKILL");
  assert.match((await controller).stdout, /^Drove/);
  await Promise.all(students.map((page) => page.keyboard.up("ArrowUp")));

  const { tick } = await runCommand("arena", "pause", `${id}`);
  const getRovers = (page) =>
    page.evaluate(async (pauseTick) => {
      while (arena.tickInfo.tick < pauseTick + 30) await arena.waitForTick();
      return arena
        .getBodies()
        .filter(({ kind }) => kind === "rover")
        .sort((a, b) => a.id - b.id);
    }, tick);
  const [expected, ...others] = await Promise.all(pages.map(getRovers));
  assert.equal(expected.length, 3);
  others.forEach((rovers) => assert.deepEqual(rovers, expected));

  const file = join(cluster.directory, "lesson.experiment");
  const { source } = await runCommand("experiment", "save", `${id}`, "Whole lesson");
  await runCommand("experiment", "export", source, file);
  assert.ok((await runCommand("replay", file)).tick_count > tick);
  await teacher.goto(`${links.teacher}&replay=${tick}`);
  await waitForStatus(teacher, /All \d+ hashes match/);
});
