import type { MatchEvent, PlayerStanding, Scoreboard, WorldView } from "tickarena";
import type { CameraControls } from "./camera_controls";
import { createButton, createRow, showRows } from "./controls";
import { createElement, getElement, setText } from "./dom";
import "./match.css";

export type Names = ReadonlyMap<number, string>;

const EVENT_COUNT_MAX = 3;
/** The search finds the others. */
const LISTED_PLAYER_COUNT_MAX = 10;
const STATUS_NOTICES = {
  playing: "",
  waiting: "You play in the next round",
  finished: "You have finished",
  eliminated: "You are out until the next round",
};

function formatClock(seconds: number): string {
  return `${Math.floor(seconds / 60)}:${String(Math.floor(seconds % 60)).padStart(2, "0")}`;
}

export function getPlayerName(
  { participantId, isInherited }: Pick<MatchEvent, "participantId" | "isInherited">,
  names?: Names,
): string {
  return isInherited
    ? `Rover ${participantId} before the fork`
    : names?.get(participantId ?? 0) || `Rover ${participantId}`;
}

/** Returns nothing for a waiting player, or if all who played have the same rank. */
export function formatRank({ rank, status }: PlayerStanding, players: PlayerStanding[]): string {
  const hasOrder = players.some((player) => player.rank > 1 && player.status !== "waiting");
  return hasOrder && status !== "waiting" ? `${rank}. ` : "";
}

export function describePlayer({ score, team, status, timeS }: PlayerStanding): string {
  const outcome = timeS === null ? status : `${status} at ${timeS.toFixed(2)} s`;
  return [`Score ${score}`, team, status !== "playing" && outcome].filter(Boolean).join(" · ");
}

export function describeEvent(event: MatchEvent, names?: Names): string {
  const { kind, round, name, amount, team } = event;
  if (kind !== "rule" && kind !== "correction") {
    return `Round ${round} ${{ countdown: "announced", round_start: "started", round_end: "ended" }[kind]}`;
  }
  return [
    kind === "rule"
      ? `${formatClock(event.timeS)} ${name}`
      : `Correction of ${name} in round ${round}:`,
    event.participantId ? getPlayerName(event, names) : team,
    amount > 0 ? `+${amount}` : amount,
  ]
    .filter(Boolean)
    .join(" ");
}

function describePhase({ phase, round, teams, players }: Scoreboard, names?: Names): string {
  if (phase !== "finished") {
    return { lobby: "Lobby", countdown: "Get ready", running: `Round ${round}` }[phase];
  }
  const isFirst = ({ rank }: { rank: number }) => rank === 1;
  const winners =
    teams.length > 0
      ? teams.filter(isFirst).map(({ name }) => name)
      : players
          .filter((player) => isFirst(player) && player.status !== "waiting")
          .map((player) => getPlayerName(player, names));
  return winners.length === 1 ? `${winners[0]} wins` : "Draw";
}

/** The score, clock, recent events and ranking of a view that has a match. */
export class MatchDisplay {
  private scoreboard?: Scoreboard;
  private names?: Names;
  private readonly search = getElement<HTMLInputElement>("player-search");

  constructor(
    private readonly view: WorldView & { participantId?: number },
    private readonly cameraControls: CameraControls,
  ) {
    const { title, instructions = "" } = view.getMatch() ?? {};
    setText("match-title", title || "Match");
    setText("match-instructions", instructions);
    getElement("match-overlay").hidden = getElement("match-section").hidden = false;
    this.search.oninput = () => (this.scoreboard = undefined);
    // Returns the keys to steering.
    this.search.onkeydown = ({ key }) => void (key === "Enter" && this.search.blur());
  }

  /** A change of `names` must come as another map. */
  update(names?: Names): void {
    const [scoreboard, clock] = [this.view.getScoreboard(), this.view.getClock()];
    if (!scoreboard || !clock) {
      return;
    }
    const { countdownS, elapsedS, remainingS } = clock;
    setText(
      "match-clock",
      countdownS > 0
        ? String(Math.ceil(countdownS))
        : formatClock(remainingS === null ? elapsedS : Math.ceil(remainingS)),
    );
    if (scoreboard !== this.scoreboard || names !== this.names) {
      [this.scoreboard, this.names] = [scoreboard, names];
      this.showScore(scoreboard);
      this.showRanking(scoreboard);
    }
  }

  private isOwnPlayer({ participantId, isInherited }: PlayerStanding): boolean {
    return participantId === this.view.participantId && !isInherited;
  }

  private showScore(scoreboard: Scoreboard): void {
    setText("match-phase", describePhase(scoreboard, this.names));
    const ownPlayer = scoreboard.players.find((player) => this.isOwnPlayer(player));
    setText("match-notice", STATUS_NOTICES[ownPlayer?.status ?? "playing"]);
    const teams = this.view.getMatch()?.teams ?? [];
    getElement("match-teams").replaceChildren(
      ...teams.map(({ name, color }, index) => {
        const score = scoreboard.teams.find((team) => team.name === name)?.score;
        const element = createElement(
          "div",
          {},
          createElement("b", {}, String(score)),
          createElement("bdi", {}, name),
        );
        // The clock is between the two halves.
        Object.assign(element.style, { color, order: index < teams.length / 2 ? -1 : 1 });
        return element;
      }),
    );
    // A correction of any round is shown until the next round begins.
    const startIndex = Math.max(
      ...scoreboard.events.map(({ kind }, index) =>
        /countdown|round_start/.test(kind) ? index : -1,
      ),
    );
    const events = scoreboard.events
      .slice(startIndex + 1)
      .filter(
        ({ kind }) => kind === "correction" || (kind === "rule" && scoreboard.phase !== "lobby"),
      );
    getElement("match-events").replaceChildren(
      ...events
        .slice(-EVENT_COUNT_MAX)
        .reverse()
        .map((event) => createElement("p", {}, describeEvent(event, this.names))),
    );
  }

  private showRanking({ players }: Scoreboard): void {
    const query = this.search.value.trim().toLowerCase();
    const rows = players
      .map((player) => ({
        ...player,
        name: this.isOwnPlayer(player) ? "You" : getPlayerName(player, this.names),
        rankText: formatRank(player, players),
      }))
      .filter(
        ({ name, participantId }) =>
          name.toLowerCase().includes(query) || String(participantId) === query,
      );
    const listedRows = rows.filter(
      (player, index) => index < LISTED_PLAYER_COUNT_MAX || this.isOwnPlayer(player),
    );
    showRows("match-ranking", listedRows, (player) => {
      const button = createButton("Follow", () =>
        this.cameraControls.followRover(player.participantId),
      );
      button.hidden = player.isInherited;
      return createRow(player.rankText + player.name, describePlayer(player), button);
    });
  }
}
