import { type Replay, TICKS_PER_SECOND } from "tickarena";
import { addShortcutListener, getElement, setText } from "./dom";

const KEY_STEPS: Partial<Record<string, number>> = { ArrowLeft: -1, ArrowRight: 1 };

/** The play button, the slider and the speed of a replay. */
export class Timeline {
  private readonly slider = getElement<HTMLInputElement>("timeline-slider");
  private readonly speedInput = getElement<HTMLInputElement>("speed");
  private isPlaying = false;
  private frameTime = performance.now();

  constructor(
    private readonly replay: Replay,
    /** Fractional while playing. */
    private tick: number,
  ) {
    Object.assign(this.slider, { min: replay.firstTick, max: replay.lastTick });
    this.slider.oninput = () => (this.tick = this.slider.valueAsNumber);
    getElement("play").onclick = () => this.togglePlaying();
    addShortcutListener((event) => {
      const step = KEY_STEPS[event.key];
      if (event.key.toLowerCase() === "k") {
        this.togglePlaying();
      } else if (step) {
        // A focused slider would take a second step.
        event.preventDefault();
        this.isPlaying = false;
        this.tick = Math.floor(this.tick) + step;
      }
    });
    getElement("timeline").hidden = false;
  }

  /** Returns the tick to show now. */
  advance(now = performance.now()): number {
    const { firstTick, lastTick, tick: shownTick } = this.replay;
    const speed = this.isPlaying ? Math.max(0, this.speedInput.valueAsNumber || 0) : 0;
    const isBehind = shownTick < Math.floor(this.tick);
    // While the stepper has not reached the position, the position waits for it.
    const elapsedTicks = isBehind ? 0 : ((now - this.frameTime) / 1000) * TICKS_PER_SECOND;
    this.tick = Math.max(firstTick, Math.min(lastTick, this.tick + speed * elapsedTicks));
    this.frameTime = now;
    this.isPlaying &&= this.tick < lastTick;
    this.slider.valueAsNumber = Math.floor(this.tick);
    setText("play", this.isPlaying ? "Pause" : "Play");
    setText("timeline-time", `${this.replay.time.toFixed(2)} s`);
    return Math.floor(this.tick);
  }

  private togglePlaying(): void {
    this.isPlaying = !this.isPlaying;
    if (this.tick >= this.replay.lastTick) {
      this.tick = this.replay.firstTick;
    }
  }
}
