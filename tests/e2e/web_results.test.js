// A teacher's dialogs of a match.
import assert from "node:assert/strict";
import { test } from "node:test";
import { joinArena } from "tickarena";
import {
  clickButton,
  copyWithButton,
  createProfile,
  openWithButton,
  useClusterAndBrowser,
  waitForStatus,
} from "./browser.js";
import { TIMEOUT_MS, waitUntil } from "./cluster.js";

const fixture = useClusterAndBrowser();
const getRow = (page, text) =>
  page.getByRole("dialog").getByRole("listitem").filter({ hasText: text });

/** Returns a teacher's page and connection in a football arena, which `names` have joined. */
async function openMatch(t, names, preparePage) {
  const links = await fixture.cluster.createArena({ kind: "football", match: { countdown_s: 0 } });
  const arenas = [];
  for (const [link, name] of [...names.map((text) => [links.student, text]), [links.teacher]]) {
    arenas.push(await joinArena(link, { name, storesIdentity: false, timeoutMs: TIMEOUT_MS }));
  }
  t.after(() => arenas.forEach((arena) => arena.close()));
  const page = await (await createProfile(t, fixture.browser))("about:blank");
  await preparePage?.(page);
  await page.goto(links.teacher);
  await waitForStatus(page, "Live");
  return { id: links.id, link: links.teacher, page, teacher: arenas.at(-1) };
}

async function playRound(teacher) {
  await waitUntil(async () => (await teacher.startRound()).status === "applied");
  await waitUntil(async () => (await teacher.endRound()).status === "applied");
}

async function readTeamScores(arenaId) {
  const [{ teams }] = (await fixture.cluster.api.getResults(arenaId)).rounds;
  return Object.fromEntries(teams.map(({ name, score }) => [name, score]));
}

test("open results keep their order, follow the arena, and show a correction's error", async (t) => {
  const { id, page, teacher } = await openMatch(t, ["Ada", "Bob"]);
  await playRound(teacher);
  await clickButton(page, "Results…");
  const secondTeam = getRow(page, "Team score").nth(1);
  for (const score of [1, 2]) {
    await clickButton(secondTeam, "+1");
    await getRow(page, `Team score ${score}`).waitFor();
  }
  assert.deepEqual(await readTeamScores(id), { Red: 0, Blue: 2 });
  await fixture.cluster.api.adjustScore(id, { team: "Red", amount: 5 });
  await getRow(page, "1. RedTeam score 5").waitFor();

  await page.evaluate(() => arena.close());
  await clickButton(secondTeam, "+1");
  await page.getByRole("dialog").getByRole("alert").getByText(/\w/).waitFor();
});

test("a correction whose response is lost counts once, and does not look failed", async (t) => {
  // adjust_score for round 1, team 1 and the amount 1; see docs/commands.md.
  const command = Buffer.from([25, 1, 0, 0, 0, 0, 0, 0, 0, 1, 0, 1, 0, 0, 0]);
  let [dropsResponses, wasSent] = [false, false];
  const sockets = [];
  const { id, page, teacher } = await openMatch(t, ["Ada", "Bob"], async (tab) => {
    await tab.route(/\/actions/, (route) => route.fetch().then(() => route.abort()));
    await tab.routeWebSocket(/./, (client) => {
      sockets.push(client);
      const server = client.connectToServer();
      server.onMessage((message) => dropsResponses || client.send(message));
      client.onMessage((message) => {
        if (!wasSent && message.includes(command)) {
          dropsResponses = wasSent = true;
        }
        server.send(message);
      });
    });
  });
  await playRound(teacher);
  await clickButton(page, "Results…");
  await getRow(page, "Team score").first().waitFor();
  await clickButton(getRow(page, "Team score").first(), "+1");
  await waitUntil(async () => (await readTeamScores(id)).Red > 0);
  assert.ok(dropsResponses);
  await Promise.all(sockets.splice(0).map((socket) => socket.close()));
  dropsResponses = false;
  await getRow(page, "Team score 1").waitFor();
  await page.getByText("Sending the correction").waitFor({ state: "hidden" });
  assert.equal(await page.locator("#match-dialog-error").textContent(), "");
  assert.deepEqual(await readTeamScores(id), { Red: 1, Blue: 0 });
});

test("a correction of an earlier round is shown with that round, also in the lobby and the replay", async (t) => {
  const { id, page, teacher } = await openMatch(t, ["Ada", "Bob"]);
  const waitForEvent = (text) => page.locator("#match-events").getByText(text).waitFor();
  await playRound(teacher);
  await playRound(teacher);
  await fixture.cluster.api.adjustScore(id, { team: "Red", amount: 1, round: 1 });
  await waitForEvent("Correction of score in round 1: Red +1");
  await waitUntil(async () => (await teacher.resetWorld()).status === "applied");
  await fixture.cluster.api.adjustScore(id, { team: "Blue", amount: 1, round: 2 });
  await waitForEvent("Correction of score in round 2: Blue +1");
  const replayPage = await openWithButton(page, "Replay the last minutes…");
  await replayPage.locator("#event-list").getByText("in round 1: Red +1").waitFor();
});

test("Results corrects a score that a fork has inherited", async (t) => {
  const { api, links } = fixture.cluster;
  const { id, page, teacher } = await openMatch(t, ["Ada"]);
  await playRound(teacher);
  const fork = await api.forkArena(id);
  await page.goto("about:blank");
  await page.goto(`${links.dashboard}&arena=${fork.id}`);
  await waitForStatus(page, "Live");
  await clickButton(page, "Results…");
  await clickButton(page.getByRole("dialog").getByRole("listitem").last(), "+1");
  await waitUntil(async () => (await api.getResults(fork.id)).rounds[0].players[0].score === 1);
});

test("Approve all omits hidden names and removed students", async (t) => {
  const { id, page } = await openMatch(t, ["Ada", "Hidden", "Removed"]);
  const { api } = fixture.cluster;
  await api.approveNames(id, new Map([[2, "Hidden"]]));
  await api.approveNames(id, new Map([[2, ""]]));
  await api.removeStudent(id, 3);
  await clickButton(page, "Names…");
  await clickButton(page, "Approve all");
  await getRow(page, "Shown as Ada").waitFor();
  assert.deepEqual([...(await api.getApprovedNames(id))], [[1, "Ada"]]);
});

test("each team has one link, which is not the plain student link", async (t) => {
  const { page } = await openMatch(t, []);
  const links = [];
  for (const name of ["Link for Red", "Link for Blue", "Student"]) {
    links.push(await copyWithButton(page, name));
    assert.equal(await copyWithButton(page, name), links.at(-1));
  }
  assert.equal(new Set(links).size, 3);
});

test("a teacher's second browser copies the same student link", async (t) => {
  const { link, page } = await openMatch(t, []);
  const secondPage = await (await createProfile(t, fixture.browser))(link);
  await waitForStatus(secondPage, "Live");
  for (const name of ["Student", "Link for Blue"]) {
    assert.equal(await copyWithButton(page, name), await copyWithButton(secondPage, name));
  }
});

test("Show on a goal shows the ball at the goal, and not the kick-off", async (t) => {
  const actions = [{ type: "return_body" }, { type: "end_round" }];
  const links = await fixture.cluster.createArena({
    gravity: [0, 0],
    bodies: [{ radius: 0.3, position: [0, 3], velocity: [4, 0], tags: ["ball"] }],
    rover_starts: [{ position: [0, 0] }],
    match: {
      countdown_s: 0,
      zones: [{ name: "goal", size: [2, 2], position: [3, 3] }],
      rules: [{ when: "enter", body: "ball", zone: "goal", event: "Goal", actions }],
    },
  });
  const student = await joinArena(links.student, { timeoutMs: TIMEOUT_MS });
  t.after(() => student.close());
  const page = await (await createProfile(t, fixture.browser))(links.teacher);
  await clickButton(page, "Start a round");
  await waitUntil(() => student.getScoreboard().phase === "finished");
  await student.waitForTick(60);
  const replayPage = await openWithButton(page, "Replay the last minutes…");
  await clickButton(replayPage.getByRole("listitem").filter({ hasText: "Goal" }), "Show");
  await replayPage.waitForFunction(() => {
    const { x } = replay.getBodies().find(({ kind }) => kind === "dynamic");
    return replay.getScoreboard().phase === "running" && Math.abs(x - 2) < 0.1;
  });
});
