import { BODY_COLUMN_COUNT, BodyColumn, TICKS_PER_SECOND } from "tickarena";

const TICK_PERIOD_MS = 1000 / TICKS_PER_SECOND;
/** Bounds the drawing delay, well below the 250 ms after which a view is stale. */
const DELAY_TICKS_MAX = 5;
/** Older ticks are dropped. */
const TICK_COUNT_MAX = 2 * DELAY_TICKS_MAX;
/** The share of its excess that the delay loses per tick period. */
const DELAY_DECAY = 0.02;
/** The share of its error that the cursor loses per drawn frame. */
const CURSOR_GAIN = 0.1;

/**
 * Turns ticks that arrive unevenly into even motion. It draws as far behind the newest tick as
 * arrivals have recently been apart: one tick for a student, up to four for a batched spectator.
 */
export class Playback {
  /** The tables of consecutive ticks, ending with `newestTick`. */
  private tables: Float64Array[] = [];
  private newestTick = 0;
  private arrivalTime = 0;
  private delayTicks = 1;
  /** The fractional tick that was last drawn. */
  private cursor = 0;
  private sampleTime = 0;

  addTick(tick: number, table: Float64Array, now = performance.now()): void {
    if (tick !== this.newestTick + 1 || this.tables.length === 0) {
      this.tables = [];
    } else {
      const gapTicks = Math.min(DELAY_TICKS_MAX, (now - this.arrivalTime) / TICK_PERIOD_MS);
      // The ticks within a batch have no gap, so they leave the delay at the batch's length.
      const excessTicks = Math.max(0, this.delayTicks - gapTicks);
      this.delayTicks = Math.max(1, gapTicks + excessTicks * (1 - DELAY_DECAY * gapTicks));
    }
    this.tables = [...this.tables.slice(1 - TICK_COUNT_MAX), table];
    this.newestTick = tick;
    this.arrivalTime = now;
  }

  /** Returns the body table to draw at `now`. Call addTick() first. */
  sampleTable(now = performance.now()): Float64Array {
    const target = this.newestTick + (now - this.arrivalTime) / TICK_PERIOD_MS - this.delayTicks;
    const advanced = this.cursor + (now - this.sampleTime) / TICK_PERIOD_MS;
    const oldestTick = this.newestTick - this.tables.length + 1;
    const cursor = advanced + (target - advanced) * CURSOR_GAIN;
    this.cursor = Math.min(this.newestTick, Math.max(oldestTick, this.cursor, cursor));
    this.sampleTime = now;

    const index = Math.ceil(this.cursor - oldestTick);
    const lag = index - (this.cursor - oldestTick);
    return lag === 0
      ? this.tables[index]
      : interpolateTables(this.tables[index - 1], this.tables[index], lag);
  }
}

/** Moves the bodies of `later` toward `earlier` by the fraction `lag`, unless their row changed. */
function interpolateTables(earlier: Float64Array, later: Float64Array, lag: number): Float64Array {
  const table = later.slice();
  for (let offset = 0; offset < table.length; offset += BODY_COLUMN_COUNT) {
    if (earlier[offset + BodyColumn.id] === later[offset + BodyColumn.id]) {
      const [x, y, angle] = [
        offset + BodyColumn.x,
        offset + BodyColumn.y,
        offset + BodyColumn.angle,
      ];
      const turn = earlier[angle] - later[angle];
      table[x] += (earlier[x] - later[x]) * lag;
      table[y] += (earlier[y] - later[y]) * lag;
      table[angle] += (turn - 2 * Math.PI * Math.round(turn / (2 * Math.PI))) * lag;
    }
  }
  return table;
}
