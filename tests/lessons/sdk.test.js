import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, describe, test } from "node:test";
import { promisify } from "node:util";
import { Api, joinArena, loadReplay, parseLink } from "tickarena";
import { EXECUTABLE, getRepositoryPath, startCluster } from "../e2e/cluster.js";
import { installPythonSdk, runPython } from "../e2e/python.js";
import {
  getStandings,
  ROUND_SETTINGS,
  TEMPLATES,
  waitForPhase,
  waitForScoreboard,
} from "./templates.js";

let cluster;
before(async () => {
  await installPythonSdk();
  cluster = await startCluster();
});
after(() => cluster.stop());

async function joinForTest(t, link, options) {
  const arena = await joinArena(link, { storesIdentity: false, timeoutMs: 60_000, ...options });
  t.after(() => arena.close());
  return arena;
}

async function runForText(...parameters) {
  parameters.push("--data-directory", cluster.directory);
  return (await promisify(execFile)(EXECUTABLE, parameters)).stdout;
}

describe("matches through the SDKs", { concurrency: true }, () => {
  for (const [kind, { hasOpponent, isDecided, checkResult }] of Object.entries(TEMPLATES)) {
    test(`the starter program plays ${kind} to its end`, async (t) => {
      const links = await cluster.createArena({ kind, match: ROUND_SETTINGS });
      const teacher = await joinForTest(t, links.teacher);
      const path = getRepositoryPath(
        `sdk/typescript/examples/${teacher.getMatch().starterProgram}.js`,
      );
      const program = promisify(execFile)(process.execPath, [path, links.student]);
      t.after(() => program.child.kill());
      const playRound = async () => {
        await waitForScoreboard(teacher, ({ players }) => players.length === 1);
        if (hasOpponent) {
          await joinForTest(t, links.student, { name: "Opponent" });
        }
        assert.equal((await teacher.startRound()).status, "applied");
        if (isDecided) {
          await waitForScoreboard(teacher, isDecided);
          assert.equal((await teacher.endRound()).status, "applied");
        }
        return waitForPhase(teacher, "finished");
      };
      const [scoreboard, output] = await Promise.all([playRound(), program]);
      assert.deepEqual(output, { stdout: "The round is over\n", stderr: "" });
      checkResult(scoreboard);
      const { rounds } = await cluster.api.getResults(links.id);
      assert.deepEqual(rounds.map(getStandings), [getStandings(scoreboard)]);
      const replay = await loadReplay(links.teacher);
      replay.seek(replay.lastTick);
      assert.deepEqual(replay.getScoreboard(), scoreboard);
    });
  }

  test("Python plays a round with the floor sensors and the gripper", async () => {
    const script = getRepositoryPath("tests/lessons/play_round.py");
    assert.equal((await runPython([script, cluster.links.dashboard])).stdout, "Played 1 round\n");
  });

  test("the link of a team decides the start, whatever the order of joining", async (t) => {
    const { id, teacher: teacherLink } = await cluster.createArena({ kind: "football" });
    const links = {
      Red: (await cluster.api.createLink(id, "student", { team: "Red" })).url,
      Blue: (await cluster.runCommand("match", "link", `${id}`, "Blue")).url,
    };
    const students = [];
    for (const team of ["Blue", "Blue", "Blue", "Red"]) {
      students.push(await joinForTest(t, links[team], { name: `Student ${students.length}` }));
      assert.equal(students.at(-1).getRover().x > 0, team === "Blue");
    }
    await cluster.runCommand("match", "set-team", `${id}`, `${students[0].participantId}`, "Red");
    const teacher = await joinForTest(t, teacherLink);
    await waitForScoreboard(teacher, ({ players }) => players[0].team === "Red");
    assert.deepEqual(
      teacher.getScoreboard().players.map(({ team }) => team),
      ["Red", "Blue", "Blue", "Red"],
    );
    await assert.rejects(cluster.api.createLink(id, "student", { team: "Green" }), {
      code: "invalid_argument",
      message: /team=Green is not one of \[Red, Blue\]/,
    });
  });

  test("the command line runs a round, and a file gives the same results", async (t) => {
    const match = {
      countdown_s: 0,
      duration_s: 0.5,
      counters: ["=score"],
      teams: [{ name: '+Red, "A"', color: "#ff0000" }],
    };
    const links = await cluster.createArena({ kind: "empty", match });
    const id = `${links.id}`;
    const student = await joinForTest(t, links.student, { name: "=1+1" });
    await cluster.runCommand("match", "start", id);
    await waitForPhase(student, "finished");
    await assert.rejects(cluster.runCommand("match", "end", id), /no round is running/);
    await cluster.runCommand("match", "adjust", id, "--participant", "1", "--subtract", "3");
    const csv =
      `round,kind,rank,team,participant_id,name,status,time_s,"'=score"\r\n` +
      `1,team,1,"'+Red, ""A""",,,,,-3\r\n` +
      `1,player,1,"'+Red, ""A""",1,"'=1+1",played,,-3\r\n`;
    assert.equal(await runForText("match", "results", id, "--csv"), csv);
    assert.equal(await cluster.api.exportResults(links.id), csv);
    assert.match(await runForText("match", "results", id), /Round 1: finished after 0.5 s/);

    const { tick, rounds } = await cluster.runCommand("match", "results", id);
    const experiment = await cluster.api.saveExperiment(links.id, "Round", {
      firstTick: 1,
      lastTick: tick,
    });
    const file = join(cluster.directory, "round.experiment");
    await writeFile(file, await cluster.api.exportExperiment(links.id, experiment.id));
    rounds[0].players[0].name = "";
    assert.deepEqual((await cluster.runCommand("replay", file)).results.rounds, rounds);
  });

  test("printed results have every counter and plain names, also for a token that ends in CR", async (t) => {
    const match = { countdown_s: 0, counters: ["score", "laps"] };
    const links = await cluster.createArena({ kind: "empty", match });
    const { participantId } = await joinForTest(t, links.student, { name: 'José "Pepe" \\o/' });
    await cluster.runCommand("match", "start", `${links.id}`);
    await cluster.api.adjustScore(links.id, { participantId, counter: "laps", amount: 7 });
    const { baseUrl, token } = parseLink(links.teacher);
    const parameters = ["match", "results", `${links.id}`, "--url", baseUrl];
    const { stdout } = await promisify(execFile)(EXECUTABLE, [
      ...parameters,
      "--token",
      `${token}\r`,
    ]);
    assert.match(stdout, /\["score","laps"\].*\[0,7\].* José "Pepe" \\o\/\n/s);
  });

  test("a team's link from the SDK admits a team of the team event", async () => {
    const { id } = await cluster.api.createArena("Event", { kind: "team_event" });
    await cluster.api.createLink(id, "student", { team: "Red" });
    assert.equal((await cluster.api.listLinks(id))[0].participantLimit, 300);
  });

  test("a spectator gets only approved names, and no results", async (t) => {
    const links = await cluster.createArena({ kind: "collect" });
    const { participantId } = await joinForTest(t, links.student, { name: "Ada Lovelace" });
    const spectator = await joinForTest(t, links.spectator);
    const api = new Api(parseLink(links.spectator));
    assert.deepEqual(await api.getApprovedNames(links.id), new Map());
    for (const [revision, name] of [
      [1, "Ada"],
      [2, ""],
    ]) {
      await cluster.runCommand("match", "approve-name", `${links.id}`, `${participantId}`, name);
      await waitForScoreboard(spectator, ({ namesRevision }) => namesRevision === revision);
      const expected = new Map(name ? [[participantId, name]] : []);
      assert.deepEqual(await api.getApprovedNames(links.id), expected);
    }
    await assert.rejects(api.getResults(links.id), { code: "permission_denied" });
  });

  test("a wrong rule is refused with its line and field", async () => {
    const file = join(cluster.directory, "wrong_rule.json");
    await writeFile(file, '{"match": {"rules": [\n{"when": "clock", "time_s": -1}]}}');
    await assert.rejects(
      cluster.runCommand("arena", "create", "Wrong", "--scene", file),
      /line 2: match\.rules\[0\]\.time_s: -1 s/,
    );
  });
});
