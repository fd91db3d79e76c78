import type { Api, Arena, MatchResults } from "tickarena";
import { copyLink } from "./clipboard";
import { createButton, createRow, downloadFile, setAction } from "./controls";
import { createElement, getElement, setText } from "./dom";
import { makeLink } from "./links";
import { describePlayer, formatRank, getPlayerName } from "./match_display";
import { reportOutcome } from "./messages";
import { showPrograms } from "./program_loader";

const WITH_INPUTS = { hasInputs: true };
const TEAM_PARTICIPANT_LIMIT = 300;

/** A teacher's controls of a match: rounds, team links, results and approved names. */
export class RoundPanel {
  private readonly dialog = getElement<HTMLDialogElement>("match-dialog");
  private readonly roundSelect = getElement<HTMLSelectElement>("result-round");

  constructor(
    private readonly api: Api,
    private readonly arena: Arena,
  ) {
    getElement("round-section").hidden = false;
    const [startButton, endButton] = ["start-round", "end-round"].map(
      getElement<HTMLButtonElement>,
    );
    startButton.onclick = () => reportOutcome(arena.startRound());
    endButton.onclick = () => reportOutcome(arena.endRound());
    arena.on("tick", () => {
      const phase = arena.getScoreboard()?.phase;
      startButton.disabled = phase === "countdown" || phase === "running";
      endButton.disabled = phase !== "running";
    });
    getElement("team-links").append(
      ...(arena.getMatch()?.teams ?? []).map(({ name }) => this.createLinkButton(name)),
    );
    setAction("show-results", async () =>
      this.showResults(await api.getResults(arena.id, undefined, WITH_INPUTS)),
    );
    getElement("show-teams").hidden = !arena.getMatch()?.teams.length;
    setAction("show-teams", () => this.showTeams());
    setAction("show-names", () => this.showNames());
    setAction("download-results", async () =>
      downloadFile(`${arena.name} results.csv`, await api.exportResults(arena.id, WITH_INPUTS)),
    );
    getElement("close-match-dialog").onclick = () => this.dialog.close();
  }

  private createLinkButton(team: string): HTMLElement {
    return createButton(`Link for ${team}`, async () => {
      const { token } = await this.api.createLink(this.arena.id, "student", {
        team,
        participantLimit: TEAM_PARTICIPANT_LIMIT,
      });
      await copyLink(makeLink(token), `link for ${team}`);
    });
  }

  private openDialog(title: string, note: string, rows: HTMLElement[], hasRounds = false): void {
    this.roundSelect.hidden = getElement("download-results").hidden = !hasRounds;
    setText("match-dialog-title", title);
    setText("match-dialog-note", note);
    getElement("match-dialog-rows").replaceChildren(...rows);
    if (!this.dialog.open) {
      this.dialog.showModal();
    }
  }

  private showResults(results: MatchResults, round = results.rounds.at(-1)?.round): void {
    const { api, arena, roundSelect } = this;
    const { teams = [], players = [] } =
      results.rounds.find((result) => result.round === round) ?? {};
    roundSelect.replaceChildren(
      ...results.rounds.map(
        (result) => new Option(`Round ${result.round} (${result.phase})`, String(result.round)),
      ),
    );
    roundSelect.value = String(round);
    roundSelect.onchange = () => this.showResults(results, Number(roundSelect.value));
    const createCorrections = (target: { team?: string; participantId?: number }) =>
      [-1, 1].map((amount) =>
        createButton(amount > 0 ? "+1" : "−1", async () => {
          await api.adjustScore(arena.id, { ...target, round, amount });
          this.showResults(await api.getResults(arena.id, undefined, WITH_INPUTS), round);
        }),
      );
    const createHeading = (text: string) =>
      teams.length > 0 ? [createElement("li", { className: "heading" }, text)] : [];
    const omission = results.omittedRoundCount
      ? ` The first ${results.omittedRoundCount} rounds are only in the arena's replay.`
      : "";
    this.openDialog(
      "Results",
      round
        ? `−1 and +1 correct a score. Everyone sees that, and the replay keeps it.${omission}`
        : "No round has been played yet.",
      [
        ...createHeading("Teams"),
        ...teams.map(({ rank, name, score }) =>
          createRow(
            `${rank}. ${name}`,
            `Team score ${score}`,
            ...createCorrections({ team: name }),
          ),
        ),
        ...createHeading("Players"),
        ...players.map((player) =>
          createRow(
            `${formatRank(player, players)}${player.name || getPlayerName(player)}`,
            describePlayer(player) + (player.usesKeys ? " · used keys" : ""),
            ...(player.programs ?? []).map((program) =>
              createButton(`${program.name} v${program.version}`, () =>
                showPrograms(api, arena.id, player.participantId, player.name, program),
              ),
            ),
            ...(player.isInherited
              ? []
              : createCorrections({ participantId: player.participantId })),
          ),
        ),
      ],
      round !== undefined,
    );
  }

  private async showTeams(): Promise<void> {
    const { api, arena } = this;
    const names = await api.getParticipantNames(arena.id);
    const { teams = [], players = [], phase } = arena.getScoreboard() ?? {};
    const createMove = (participantId: number, team: string) =>
      createButton(`To ${team}`, async () => {
        const { tick } = await api.setTeam(arena.id, participantId, team);
        while (arena.tickInfo.tick < tick) {
          await arena.waitForTick();
        }
        await this.showTeams();
      });
    const sizes = teams.map(
      ({ name }) => `${name}: ${players.filter(({ team }) => team === name).length}`,
    );
    this.openDialog(
      "Teams",
      phase === "lobby"
        ? sizes.join(" · ")
        : "Teams change only in the lobby. Press Reset to return there.",
      players
        .filter(({ isInherited }) => !isInherited)
        .map((player) =>
          createRow(
            getPlayerName(player, names),
            player.team ?? "",
            ...teams
              .filter(({ name }) => phase === "lobby" && name !== player.team)
              .map(({ name }) => createMove(player.participantId, name)),
          ),
        ),
    );
  }

  private async showNames(): Promise<void> {
    const { api, arena } = this;
    const [allNames, approvedNames] = await Promise.all([
      api.getParticipantNames(arena.id),
      api.getApprovedNames(arena.id),
    ]);
    const names = [...allNames].filter(([id, name]) => name || approvedNames.has(id));
    const createChange = (label: string, changes: [number, string][]) =>
      createButton(label, async () => {
        await api.approveNames(arena.id, new Map(changes));
        await this.showNames();
      });
    this.openDialog("Names", "Spectators and students see only the names that you approve.", [
      createElement("li", {}, createChange("Approve all", names)),
      ...names.map(([id, name]) =>
        approvedNames.has(id)
          ? createRow(name, `Shown as ${approvedNames.get(id)}`, createChange("Hide", [[id, ""]]))
          : createRow(name, `Shown as Rover ${id}`, createChange("Approve", [[id, name]])),
      ),
    ]);
  }
}
