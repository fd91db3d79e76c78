import {
  Api,
  type Arena,
  type Experiment,
  type Replay,
  TickarenaError,
  TICKS_PER_SECOND,
} from "tickarena";
import {
  createButton,
  createRow,
  downloadFile,
  markListOutdated,
  setSubmitAction,
  showRows,
} from "./controls";
import { getElement, showToast } from "./dom";
import { canTeach, makeLink, type PageLink } from "./links";
import type { TickRange } from "./measurement_cache";
import { Recorder } from "./recorder";
import { pollWhileVisible } from "./side_panel";

const POLL_INTERVAL_MS = 5000;

const markOutdated = () => markListOutdated("experiment-list");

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
    pollWhileVisible(() => this.refreshList(), POLL_INTERVAL_MS, markOutdated);
  }

  /** Offers to save the ticks between two presses of a button, also across a reload. */
  addRecorder(arena: Arena): void {
    new Recorder(this.api, arena, (range) => this.saveExperiment(range));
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

  private async saveExperiment(range: TickRange): Promise<boolean> {
    try {
      await this.api.saveExperiment(this.arenaId, this.nameInput.value.trim(), range);
    } catch (error) {
      if (!(error instanceof TickarenaError && error.code === "conflict")) {
        throw error;
      }
      showToast("Another experiment already has that name.");
      return false;
    }
    this.nameInput.value = "";
    // The experiment is saved even if this fails, and the next poll lists it.
    void this.refreshList().catch(markOutdated);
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
        await this.refreshList().catch(markOutdated);
      }
    };
    if (link.isAccount) {
      buttons.push(createButton("Delete", deleteExperiment, "danger"));
    }
    const seconds = ((lastTick - firstTick + 1) / TICKS_PER_SECOND).toFixed(1);
    return createRow(
      name,
      `${seconds} s with any pauses · ticks ${firstTick} to ${lastTick}`,
      ...buttons,
    );
  }
}
