import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";

/** No round ends by its clock, so a slow machine makes a test longer but does not change it. */
export const ROUND_SETTINGS = { countdown_s: 0.25, duration_s: 3600 };
const PLAY_TIMEOUT_MS = 600_000;

const getScore = ({ teams, players }, team) =>
  (team ? teams.find(({ name }) => name === team) : players[0]).score;

/**
 * For each template: the result when one student runs its starter program. A template whose rules
 * leave the end to the clock has `isDecided`, at which the teacher ends the round.
 */
export const TEMPLATES = {
  line_following: {
    title: "Line following",
    checkResult: ({ players: [player] }) =>
      assert.deepEqual([player.status, player.score], ["finished", 1]),
  },
  collect: {
    title: "Collect and deliver",
    isDecided: (scoreboard) => getScore(scoreboard) >= 2,
    checkResult: (round) => assert.ok(getScore(round) >= 2),
  },
  maze_race: {
    title: "Labyrinth race",
    checkResult: ({ players: [player] }) =>
      assert.deepEqual([player.status, player.score], ["finished", 1]),
  },
  football: {
    title: "Football",
    checkResult: ({ teams: [winner] }) => assert.deepEqual([winner.name, winner.score], ["Red", 5]),
  },
  sumo: {
    title: "Sumo ring",
    hasOpponent: true,
    checkResult: ({ players }) =>
      assert.deepEqual(
        players.map(({ status }) => status),
        ["playing", "eliminated"],
      ),
  },
  team_event: {
    title: "Team event",
    isDecided: (scoreboard) => getScore(scoreboard, "Red") >= 1,
    checkResult: (round) => assert.ok(getScore(round, "Red") >= 1),
  },
};

/** Returns the first scoreboard of `arena` for which `isExpected` is true. */
export async function waitForScoreboard(arena, isExpected) {
  const deadline = performance.now() + PLAY_TIMEOUT_MS;
  while (!isExpected(arena.getScoreboard())) {
    assert.ok(performance.now() < deadline, `timeout at ${JSON.stringify(arena.getScoreboard())}`);
    await sleep(20);
  }
  return arena.getScoreboard();
}

export const waitForPhase = (arena, expectedPhase) =>
  waitForScoreboard(arena, ({ phase }) => phase === expectedPhase);

/** Returns what a scoreboard and a round of the results have in common. */
export function getStandings({ round, phase, teams, players }) {
  const getPlayerStanding = ({ participantId, team, rank, counters, status, timeS }) => ({
    participantId,
    team,
    rank,
    counters,
    status,
    timeS,
  });
  return { round, phase, teams, players: players.map(getPlayerStanding) };
}
