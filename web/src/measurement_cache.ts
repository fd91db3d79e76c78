import type { Measurement, MeasureOptions, Replay } from "tickarena";

/** The body that was measured first is dropped for a further one. */
const BODY_COUNT_MAX = 16;

export interface TickRange {
  firstTick: number;
  lastTick: number;
}

/** Remembers measured rows, because measuring re-runs the whole arena, which may take minutes. */
export class MeasurementCache {
  private readonly entries = new Map<number, TickRange & { rows: Measurement[] }>();

  constructor(private readonly replay: Replay) {}

  /** As Replay.measure(), for every tick of the range. */
  async measure(bodyIds: number[], options: TickRange & Omit<MeasureOptions, "intervalTicks">) {
    const { firstTick, lastTick } = options;
    const cachedRows: Measurement[][] = [];
    const missingIds: number[] = [];
    for (const id of bodyIds) {
      const entry = this.entries.get(id);
      if (
        entry &&
        entry.firstTick <= firstTick &&
        firstTick <= lastTick &&
        lastTick <= entry.lastTick
      ) {
        cachedRows.push(entry.rows.filter(({ tick }) => firstTick <= tick && tick <= lastTick));
      } else {
        missingIds.push(id);
      }
    }
    const newRows = missingIds.length > 0 ? await this.replay.measure(missingIds, options) : [];
    for (const id of missingIds) {
      const rows = newRows.filter(({ bodyId }) => bodyId === id);
      this.entries.set(id, { firstTick, lastTick, rows });
    }
    [...this.entries.keys()].slice(0, -BODY_COUNT_MAX).forEach((id) => this.entries.delete(id));
    return newRows
      .concat(...cachedRows)
      .sort((first, second) => first.tick - second.tick || first.bodyId - second.bodyId);
  }
}
