import type { Api, Arena, MatchResults, RoundResult } from "tickarena";
import { createRow, downloadFile, markListOutdated, setAction, showRows } from "./controls";
import { createElement, getElement, setText } from "./dom";
import { createDialogButton, openMatchDialog, runInDialog } from "./match_dialog";
import { describePlayer, formatRank, getPlayerName } from "./match_display";
import { describeOutcome } from "./messages";
import { showPrograms } from "./program_loader";

const WITH_INPUTS = { hasInputs: true };
/** Each request makes a gateway replay the arena from its newest checkpoint. */
const POLL_INTERVAL_MS = 3000;

interface ResultRow {
  round: number;
  /** Identifies the heading, team or player within the round. */
  id: string;
  title: string;
  /** Omitted for a heading. */
  detail?: string;
  /** Omitted if the score cannot be corrected. */
  target?: { teamNumber: number } | { participantId: number };
  player?: Pick<RoundResult["players"][number], "participantId" | "name" | "programs">;
}

/** A teacher's table of one round's results, which follows the arena while it is open. */
export class ResultsDialog {
  private readonly dialog = getElement<HTMLDialogElement>("match-dialog");
  private readonly roundSelect = getElement<HTMLSelectElement>("result-round");
  /** Defined while the dialog is open. */
  private results?: MatchResults;
  private round?: number;
  /** The order of the rows, which is fixed so that no row moves away under the pointer. */
  private rowIds: string[] = [];
  private pendingCorrectionCount = 0;
  private lastRequestNumber = 0;
  private pollTimer?: ReturnType<typeof setTimeout>;

  constructor(
    private readonly api: Api,
    private readonly arena: Arena,
  ) {
    setAction("show-results", async () => {
      const results = await api.getResults(arena.id, undefined, WITH_INPUTS);
      openMatchDialog("Results", "", []);
      this.results = results;
      this.selectRound(undefined);
      this.schedulePoll();
    });
    this.dialog.addEventListener("close", () => (this.results = undefined));
    this.roundSelect.onchange = () => this.selectRound(Number(this.roundSelect.value));
    setAction("download-results", () =>
      runInDialog(async () => {
        const [csv] = await Promise.all([api.exportResults(arena.id, WITH_INPUTS), this.refresh()]);
        downloadFile(`${arena.name} results.csv`, csv);
      }),
    );
  }

  private selectRound(round: number | undefined): void {
    [this.round, this.rowIds] = [round, []];
    this.showResults();
  }

  private schedulePoll(): void {
    clearTimeout(this.pollTimer);
    this.pollTimer = setTimeout(() => void this.refresh(), POLL_INTERVAL_MS);
  }

  private async refresh(): Promise<void> {
    if (!this.results) {
      return;
    }
    const requestNumber = ++this.lastRequestNumber;
    const results = await this.api
      .getResults(this.arena.id, undefined, WITH_INPUTS)
      .catch(() => undefined);
    if (this.results && requestNumber === this.lastRequestNumber) {
      this.results = results ?? this.results;
      this.showResults();
      if (!results) {
        markListOutdated("match-dialog-rows");
      }
      this.schedulePoll();
    }
  }

  private showResults(): void {
    if (!this.results) {
      return;
    }
    const { roundSelect } = this;
    const { rounds, omittedRoundCount } = this.results;
    const result = rounds.find(({ round }) => round === this.round) ?? rounds.at(-1);
    this.round = result?.round;
    const options = rounds.map(
      ({ round, phase }) => new Option(`Round ${round} (${phase})`, String(round)),
    );
    // Replacing the options would close their menu.
    if (roundSelect.textContent !== options.map(({ text }) => text).join("")) {
      roundSelect.replaceChildren(...options);
    }
    roundSelect.value = String(this.round);
    roundSelect.hidden = getElement("download-results").hidden = !result;
    const omission = omittedRoundCount
      ? ` The first ${omittedRoundCount} rounds are only in the arena's replay.`
      : "";
    setText(
      "match-dialog-note",
      result
        ? `−1 and +1 correct a score. Everyone sees that, and the replay keeps it.${omission}`
        : "No round has been played yet.",
    );
    const rows = result ? this.listRows(result) : [];
    this.rowIds = [...new Set([...this.rowIds, ...rows.map(({ id }) => id)])];
    rows.sort((first, second) => this.rowIds.indexOf(first.id) - this.rowIds.indexOf(second.id));
    showRows("match-dialog-rows", rows, (row) => this.createResultRow(row));
  }

  private listRows({ round, teams, players }: RoundResult): ResultRow[] {
    const teamNames = this.arena.getMatch()?.teams.map(({ name }) => name) ?? [];
    const listHeading = (title: string) => (teams.length > 0 ? [{ round, id: title, title }] : []);
    return [
      ...listHeading("Teams"),
      ...teams.map(({ rank, name, score }) => ({
        round,
        id: `team ${name}`,
        title: `${rank}. ${name}`,
        detail: `Team score ${score}`,
        target: { teamNumber: teamNames.indexOf(name) + 1 },
      })),
      ...listHeading("Players"),
      ...players.map((player) => {
        const { participantId, inheritedId, name, programs } = player;
        return {
          round,
          id: `player ${inheritedId ?? participantId}`,
          title: `${formatRank(player, players)}${name || getPlayerName(player)}`,
          detail: describePlayer(player) + (player.usesKeys ? " · used keys" : ""),
          target: { participantId: inheritedId ?? participantId },
          player: { participantId, name, programs },
        };
      }),
    ];
  }

  private createResultRow({ round, title, detail, target, player }: ResultRow): HTMLElement {
    if (detail === undefined) {
      return createElement("li", { className: "heading" }, title);
    }
    const programButtons = player?.programs?.map((program) =>
      createDialogButton(`${program.name} v${program.version}`, () =>
        showPrograms(this.api, this.arena.id, player.participantId, player.name, program),
      ),
    );
    const corrections = (target ? [-1, 1] : []).map((amount) =>
      createDialogButton(amount > 0 ? "+1" : "−1", () =>
        this.correctScore({ ...target, round, amount }),
      ),
    );
    return createRow(title, detail, ...(programButtons ?? []), ...corrections);
  }

  /** The session repeats a command until its outcome is known, and the log applies it only once. */
  private async correctScore(correction: Parameters<Arena["adjustScore"]>[0]): Promise<void> {
    const countPending = (increment: number) => {
      this.pendingCorrectionCount += increment;
      setText("match-dialog-status", this.pendingCorrectionCount ? "Sending the correction…" : "");
    };
    countPending(1);
    const outcome = await this.arena.adjustScore(correction);
    await this.refresh();
    countPending(-1);
    const problem = describeOutcome(outcome, { invalid: "This score cannot be corrected." });
    if (problem) {
      throw new Error(problem);
    }
  }
}
