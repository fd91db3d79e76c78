import type { Api, Arena } from "tickarena";
import { createButton, createRow, setAction } from "./controls";
import { createElement, getElement } from "./dom";
import { copyTeamLink } from "./links";
import { createDialogButton, openMatchDialog } from "./match_dialog";
import { getPlayerName } from "./match_display";
import { reportOutcome } from "./messages";
import { ResultsDialog } from "./results_dialog";

/** A teacher's controls of a match: rounds, team links, results and approved names. */
export class RoundPanel {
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
      ...(arena.getMatch()?.teams ?? []).map(({ name }) =>
        createButton(`Link for ${name}`, () => copyTeamLink(api, arena.id, name)),
      ),
    );
    new ResultsDialog(api, arena);
    getElement("show-teams").hidden = !arena.getMatch()?.teams.length;
    setAction("show-teams", () => this.showTeams());
    setAction("show-names", () => this.showNames());
    getElement("close-match-dialog").onclick = () =>
      getElement<HTMLDialogElement>("match-dialog").close();
  }

  private async showTeams(): Promise<void> {
    const { api, arena } = this;
    const names = await api.getParticipantNames(arena.id);
    const { teams = [], players = [], phase } = arena.getScoreboard() ?? {};
    const createMove = (participantId: number, team: string) =>
      createDialogButton(`To ${team}`, async () => {
        const { tick } = await api.setTeam(arena.id, participantId, team);
        while (arena.tickInfo.tick < tick) {
          await arena.waitForTick();
        }
        await this.showTeams();
      });
    const sizes = teams.map(
      ({ name }) => `${name}: ${players.filter(({ team }) => team === name).length}`,
    );
    openMatchDialog(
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
    const [allNames, { names: approvedNames, hiddenIds }, { participants }] = await Promise.all([
      api.getParticipantNames(arena.id),
      api.getNameApprovals(arena.id),
      api.getRoster(arena.id),
    ]);
    const names = [...allNames].filter(([id, name]) => name || approvedNames.has(id));
    const isUndecided = ([id]: [number, string]) =>
      !approvedNames.has(id) &&
      !hiddenIds.includes(id) &&
      participants.some((entry) => entry.id === id && entry.status !== "removed");
    const createChange = (label: string, changes: [number, string][]) =>
      createDialogButton(label, async () => {
        await api.approveNames(arena.id, new Map(changes));
        await this.showNames();
      });
    openMatchDialog(
      "Names",
      "Spectators and students see only the names that you approve. Approve all omits hidden names and removed students.",
      [
        createElement("li", {}, createChange("Approve all", names.filter(isUndecided))),
        ...names.map(([id, name]) =>
          approvedNames.has(id)
            ? createRow(name, `Shown as ${approvedNames.get(id)}`, createChange("Hide", [[id, ""]]))
            : createRow(
                name,
                `${hiddenIds.includes(id) ? "Hidden, and shown" : "Shown"} as Rover ${id}`,
                createChange("Approve", [[id, name]]),
              ),
        ),
      ],
    );
  }
}
