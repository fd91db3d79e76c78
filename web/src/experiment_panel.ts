import {
  Api,
  type Arena,
  type Experiment,
  type Replay,
  TickarenaError,
  TICKS_PER_SECOND,
} from "tickarena";
import { createButton, createRow, downloadFile, setSubmitAction, showRows } from "./controls";
import { getElement, setText, showToast } from "./dom";
import { canTeach, makeLink, type PageLink } from "./links";
import { pollWhileVisible } from "./side_panel";
import { readJsonItem, writeItem } from "./storage";

const POLL_INTERVAL_MS = 5000;

/** Lists an arena's experiments for every role, and saves them for a teacher. */
export class ExperimentPanel {
  private readonly api: Api;
  private readonly nameInput = getElement<HTMLInputElement>("experiment-name");

  constructor(
    private readonly link: PageLink,
    private readonly arenaId: number,
    private readonly openLink: (url: string) => void,
  ) {
    this.api = new Api(link);
    pollWhileVisible(() => this.refreshList(), POLL_INTERVAL_MS);
  }

  /** Offers to save the ticks between two presses of a button, also across a reload. */
  addRecorder(arena: Arena): void {
    const key = `recording:${arena.id}`;
    const stored = readJsonItem<{ firstTick?: number; name: string }>("sessionStorage", key);
    let firstTick = stored?.firstTick;
    this.nameInput.value = stored?.name ?? "";
    getElement("experiment-form").hidden = false;
    const showState = () => {
      const seconds = (arena.tickInfo.tick - (firstTick ?? 0)) / TICKS_PER_SECOND;
      setText(
        "save-experiment",
        firstTick ? `Save ${Math.max(0, seconds).toFixed(0)} s` : "Record",
      );
      getElement("save-experiment").className = firstTick ? "primary" : "";
    };
    arena.on("tick", () => firstTick && showState());
    showState();
    setSubmitAction("experiment-form", async () => {
      if (!firstTick) {
        firstTick = arena.tickInfo.tick + 1;
      } else if (await this.saveExperiment({ firstTick })) {
        firstTick = undefined;
      }
      writeItem("sessionStorage", key, JSON.stringify({ firstTick, name: this.nameInput.value }));
      showState();
    });
  }

  /** Offers to save a range of the ticks of `replay`. */
  addRangeForm(replay: Replay): void {
    const inputs = ["experiment-first-tick", "experiment-last-tick"].map(
      getElement<HTMLInputElement>,
    );
    inputs.forEach((input, index) => {
      Object.assign(input, { min: replay.firstTick + 1, max: replay.lastTick, required: true });
      input.value = index === 0 ? input.min : input.max;
    });
    getElement("experiment-form").hidden = getElement("experiment-range").hidden = false;
    setSubmitAction("experiment-form", async () => {
      const [firstTick, lastTick] = inputs.map((input) => input.valueAsNumber);
      await this.saveExperiment({ firstTick, lastTick });
    });
  }

  private async saveExperiment(range: { firstTick: number; lastTick?: number }): Promise<boolean> {
    try {
      await this.api.saveExperiment(this.arenaId, this.nameInput.value, range);
    } catch (error) {
      if (!(error instanceof TickarenaError && error.code === "conflict")) {
        throw error;
      }
      showToast("Another experiment already has that name.");
      return false;
    }
    this.nameInput.value = "";
    await this.refreshList();
    return true;
  }

  private async refreshList(): Promise<void> {
    const experiments = await this.api.listExperiments(this.arenaId);
    showRows("experiment-list", experiments.reverse(), (item) => this.createExperimentRow(item));
  }

  private createExperimentRow({ id, name, firstTick, lastTick }: Experiment): HTMLElement {
    const { api, arenaId, link } = this;
    const arena = canTeach(link.role) ? arenaId : undefined;
    const buttons = [
      createButton("Replay", () => this.openLink(makeLink(link.token, { arena, experiment: id }))),
      createButton("Export", async () =>
        downloadFile(`${name}.experiment`, await api.exportExperiment(arenaId, id)),
      ),
    ];
    const deleteExperiment = async () => {
      if (confirm(`Delete the experiment “${name}”? This cannot be undone.`)) {
        await api.deleteExperiment(arenaId, id);
        await this.refreshList();
      }
    };
    if (link.isAccount) {
      buttons.push(createButton("Delete", deleteExperiment, "danger"));
    }
    const seconds = ((lastTick - firstTick + 1) / TICKS_PER_SECOND).toFixed(1);
    return createRow(name, `${seconds} s · ticks ${firstTick} to ${lastTick}`, ...buttons);
  }
}
