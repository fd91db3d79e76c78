import type { Measurement, MeasureOptions, Replay } from "tickarena";

/** The body that was measured first is dropped for a further one. */
const BODY_COUNT_MAX = 16;

export interface TickRange {
  firstTick: number;
  lastTick: number;
}

interface CacheOptions extends TickRange, Pick<MeasureOptions, "signal" | "onProgress"> {
  /** Further bodies to measure and cache, if the arena has to be re-run anyway. */
  prefetchIds?: number[];
}

export function compareRows(first: Measurement, second: Measurement): number {
  return first.tick - second.tick || first.bodyId - second.bodyId;
}

/** Remembers measured rows, because measuring re-runs the whole arena, which may take minutes. */
export class MeasurementCache {
  private readonly entries = new Map<number, TickRange & { rows: Measurement[] }>();
  private queue: Promise<unknown> = Promise.resolve();

  constructor(private readonly replay: Replay) {}

  /** As Replay.measure(), for every tick of the range. It first waits for earlier calls' rows. */
  measure(bodyIds: number[], options: CacheOptions): Promise<Measurement[]> {
    const result = this.queue.then(async () => {
      await this.addMissingEntries(bodyIds, options);
      const rows = bodyIds
        .flatMap((id) => this.entries.get(id)?.rows ?? [])
        .filter(({ tick }) => options.firstTick <= tick && tick <= options.lastTick);
      [...this.entries.keys()].slice(0, -BODY_COUNT_MAX).forEach((id) => this.entries.delete(id));
      return rows.sort(compareRows);
    });
    this.queue = result.catch(() => undefined);
    return result;
  }

  private async addMissingEntries(bodyIds: number[], options: CacheOptions): Promise<void> {
    const { firstTick, lastTick, prefetchIds = [] } = options;
    const isMissing = (id: number) => {
      const entry = this.entries.get(id);
      return !(
        entry &&
        entry.firstTick <= firstTick &&
        firstTick <= lastTick &&
        lastTick <= entry.lastTick
      );
    };
    if (bodyIds.some(isMissing)) {
      const ids = [...new Set([...prefetchIds.slice(-BODY_COUNT_MAX), ...bodyIds])];
      const missingIds = ids.filter(isMissing);
      const newRows = await this.replay.measure(missingIds, options);
      for (const id of missingIds) {
        const rows = newRows.filter(({ bodyId }) => bodyId === id);
        this.entries.set(id, { firstTick, lastTick, rows });
      }
    }
  }
}
