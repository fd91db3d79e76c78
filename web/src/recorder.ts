import { type Api, type Arena, type TickarenaError, TICKS_PER_SECOND } from "tickarena";
import { setSubmitAction } from "./controls";
import { getElement, setText, showToast } from "./dom";
import type { TickRange } from "./measurement_cache";
import { readJsonItem, writeItem } from "./storage";

/** A later response would name a tick long after the press. */
const RESPONSE_TIMEOUT_MS = 3000;
/** A press this soon after the previous one is part of a double click. */
const PRESS_INTERVAL_MIN_MS = 300;

/** Marks the ticks between two presses of a button, and keeps the marks until they are saved. */
export class Recorder {
  private readonly nameInput = getElement<HTMLInputElement>("experiment-name");
  private readonly storageKey: string;
  private marks: Partial<TickRange>;

  /** `saveRange` returns false if the user has to choose another name. */
  constructor(
    private readonly api: Api,
    private readonly arena: Arena,
    private readonly saveRange: (range: TickRange) => Promise<boolean>,
  ) {
    this.storageKey = `recording:${arena.id}`;
    const { name = "", ...marks } =
      readJsonItem<Partial<TickRange & { name: string }>>("sessionStorage", this.storageKey) ?? {};
    [this.nameInput.value, this.marks] = [name, marks];
    getElement("experiment-form").hidden = false;
    let previousTick = arena.tickInfo.tick;
    arena.on("tick", ({ tick }) => {
      this.discardAbandonedMarks(tick, tick < previousTick);
      previousTick = tick;
      this.showState();
    });
    this.showState();
    ignoreRepeatedPresses();
    // The button appears under the pointer, where the second click of a double click lands.
    getElement("cancel-recording").onclick = ({ detail }) => detail <= 1 && this.setMarks({});
    setSubmitAction("experiment-form", () =>
      this.marks.firstTick ? this.saveRecording(this.marks.firstTick) : this.startRecording(),
    );
  }

  private async startRecording(): Promise<void> {
    const tick = await this.findCurrentTick();
    if (tick === undefined) {
      return showToast("The arena cannot be reached, so the recording did not start.");
    }
    this.setMarks({ firstTick: tick + 1 });
    // The name's field would keep the steering keys. The button is enabled again by then.
    setTimeout(() => getElement("save-experiment").focus());
  }

  private async saveRecording(firstTick: number): Promise<void> {
    const shownTick = this.arena.tickInfo.tick;
    const lastTick = this.marks.lastTick ?? (await this.findCurrentTick()) ?? shownTick;
    if (lastTick < firstTick) {
      return showToast("The recording has no tick yet.");
    }
    this.setMarks({ firstTick, lastTick });
    try {
      if (await this.saveRange({ firstTick, lastTick })) {
        this.setMarks({});
      }
    } catch (error) {
      if ((error as TickarenaError).code === "invalid_argument") {
        const history = await this.api.getArena(this.arena.id);
        // No repetition could save these ticks.
        if (firstTick < history.firstTick || lastTick > history.tick) {
          this.setMarks({});
        }
      }
      throw error;
    }
  }

  /** A view that is not live may be any number of ticks behind, so the servers are asked. */
  private async findCurrentTick(): Promise<number | undefined> {
    if (this.arena.status === "live") {
      return this.arena.tickInfo.tick;
    }
    const details = await Promise.race([
      this.api.getArena(this.arena.id).catch(() => undefined),
      new Promise<undefined>((resolve) => setTimeout(resolve, RESPONSE_TIMEOUT_MS)),
    ]);
    return details?.state === "suspended" ? details.verifiedTick : details?.tick;
  }

  /** A new log generation reuses tick numbers. It may also have begun during a reload. */
  private discardAbandonedMarks(tick: number, hasGoneBack: boolean): void {
    const { firstTick = 0, lastTick = firstTick - 1 } = this.marks;
    const isFarAhead = lastTick > tick + TICKS_PER_SECOND && this.arena.status === "live";
    if (isFarAhead || (hasGoneBack && lastTick > tick)) {
      this.setMarks({});
      showToast("The arena went back to an earlier tick, so the recording was discarded.");
    }
  }

  private setMarks(marks: Partial<TickRange>): void {
    this.marks = marks;
    const text = JSON.stringify({ ...marks, name: this.nameInput.value });
    writeItem("sessionStorage", this.storageKey, text);
    this.showState();
  }

  private showState(): void {
    const { firstTick = 0, lastTick = this.arena.tickInfo.tick } = this.marks;
    const seconds = Math.max(0, lastTick - firstTick) / TICKS_PER_SECOND;
    setText("save-experiment", firstTick ? `Save ${seconds.toFixed(0)} s` : "Record");
    getElement("save-experiment").classList.toggle("primary", firstTick > 0);
    getElement("cancel-recording").hidden = firstTick === 0;
  }
}

/** Record becomes Save at once, so a double click or a held Enter key would press both. */
function ignoreRepeatedPresses(): void {
  let pressTime = -Infinity;
  getElement("save-experiment").onclick = (event) => {
    if (event.detail > 1 || event.timeStamp - pressTime < PRESS_INTERVAL_MIN_MS) {
      event.preventDefault();
    }
  };
  const form = getElement("experiment-form");
  form.addEventListener("submit", ({ timeStamp }) => (pressTime = timeStamp));
  form.oninput = () => (pressTime = -Infinity);
  form.onkeydown = (event) => {
    if (event.repeat && event.key === "Enter") {
      event.preventDefault();
    }
  };
}
