import assert from "node:assert/strict";
import { test } from "node:test";
import { joinArena, loadReplay } from "tickarena";
import { startCluster, TIMEOUT_MS } from "../e2e/cluster.js";
import { getStandings, waitForPhase, waitForScoreboard } from "./templates.js";

/** The ball falls into the goal in every third step, so each fault coincides with a goal. */
const STEPS_PER_GOAL = 3;
const SCENE = {
  gravity: [0, -10],
  bodies: [
    { radius: 0.2, position: [0, 1.012], tags: ["ball"] },
    { type: "static", size: [20, 1], position: [0, -5] },
  ],
  rover_starts: [{ position: [5, -4] }],
  match: {
    countdown_s: 0,
    teams: [{ name: "Red", color: "#ff0000" }],
    zones: [{ name: "goal", size: [2, 2] }],
    rules: [
      {
        when: "enter",
        body: "ball",
        zone: "goal",
        event: "Goal",
        actions: [{ type: "add", team: "Red" }, { type: "return_body" }],
      },
    ],
  },
};

const getScore = (scoreboard) => scoreboard.teams[0].score;

test("all viewers, the replay and a fork have one score although nodes die during goals", async (t) => {
  const cluster = await startCluster();
  const viewers = [];
  t.after(() => {
    viewers.forEach((viewer) => viewer.close());
    return cluster.stop();
  });
  const observations = [];
  const addViewer = async (link) => {
    const viewer = await joinArena(link, { storesIdentity: false, timeoutMs: TIMEOUT_MS });
    viewers.push(viewer);
    viewer.on("tick", () =>
      observations.push([viewer.tickInfo.tick, viewer.getScoreboard(), viewer.getClock()]),
    );
    return viewer;
  };
  const links = await cluster.createArena(SCENE);
  const teacher = await addViewer(links.teacher);
  await addViewer(links.student);
  const resyncingViewer = await addViewer(links.spectator);
  const waitForGoals = () => {
    const expectedScore = getScore(teacher.getScoreboard()) + 30;
    return waitForScoreboard(teacher, (scoreboard) => getScore(scoreboard) >= expectedScore);
  };
  assert.equal((await teacher.startRound()).status, "applied");
  await waitForGoals();

  const { leader_node_id: leaderId } = await cluster.runCommand("arena", "show", `${links.id}`);
  // Two of the three, so that no tick is verified until one has restored the match.
  const simulators = cluster.nodes.filter(({ name }) => name.startsWith("simulator")).slice(1);
  cluster.signalNodes((node) => node.id === leaderId || simulators.includes(node), "SIGKILL");
  resyncingViewer.resync();
  await waitForGoals();
  await addViewer(links.spectator);
  resyncingViewer.resync();
  await waitForGoals();
  await cluster.runCommand("match", "end", `${links.id}`);
  await addViewer(links.spectator);

  const [expected, ...others] = await Promise.all(
    viewers.map((viewer) => waitForPhase(viewer, "finished")),
  );
  others.forEach((scoreboard) => assert.deepEqual(scoreboard, expected));
  const observed = observations.slice().sort(([first], [second]) => first - second);
  const { rounds } = await cluster.api.getResults(links.id);
  assert.deepEqual(rounds.map(getStandings), [getStandings(expected)]);

  const replay = await loadReplay(links.teacher);
  for (const [tick, scoreboard, clock] of observed) {
    assert.equal(
      getScore(scoreboard),
      Math.floor(Math.round(clock.elapsedS * 60) / STEPS_PER_GOAL),
    );
    replay.seek(tick);
    assert.deepEqual([replay.getScoreboard(), replay.getClock()], [scoreboard, clock]);
  }
  const goals = (await replay.listEvents()).filter(({ name }) => name === "Goal");
  assert.equal(goals.length, getScore(expected));

  const fork = await cluster.api.forkArena(links.id);
  const forkViewer = await addViewer((await cluster.api.createLink(fork.id, "spectator")).url);
  assert.deepEqual(getStandings(forkViewer.getScoreboard()), getStandings(expected));
  const goalFork = await cluster.api.forkArena(links.id, { tick: goals[40].tick });
  const forkReplay = await loadReplay((await cluster.api.createLink(goalFork.id, "teacher")).url);
  assert.equal(getScore(forkReplay.getScoreboard()), 41);
});
