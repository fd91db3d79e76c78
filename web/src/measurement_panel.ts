import { formatCsv, type Measurement, type Replay, type Vector } from "tickarena";
import uPlot from "uplot";
import "uplot/dist/uPlot.min.css";
import type { GestureHandler } from "./camera_controls";
import { createButton, downloadFile, formatNames, setAction } from "./controls";
import { createElement, getElement, setText } from "./dom";
import { MeasurementCache, type TickRange } from "./measurement_cache";
import { describeError } from "./messages";

/** `origin` has the first position and the least potential energy, so that small motions show. */
type Series = Record<string, (row: Measurement, origin: Measurement) => number>;

const PLOTS: Record<string, Series> = {
  "Displacement (m)": {
    x: (row, origin) => row.x - origin.x,
    y: (row, origin) => row.y - origin.y,
  },
  "Speed (m/s)": { speed: (row) => Math.hypot(row.velocityX, row.velocityY) },
  "Energy (J)": {
    kinetic: (row) => row.kineticEnergy,
    potential: (row, origin) => row.potentialEnergy - origin.potentialEnergy,
    total: (row, origin) => row.kineticEnergy + row.potentialEnergy - origin.potentialEnergy,
  },
};
const SERIES_COLORS = ["#4fd6c0", "#f0bf7a", "#b794ff"];
/** A long measurement draws what it has this often. */
const REDRAW_INTERVAL_MS = 500;

/** Draws a dashed line at each of `times`. */
function drawPauses(plot: uPlot, times: number[]): void {
  const { ctx: context, bbox: box } = plot;
  context.save();
  context.strokeStyle = "#e8eef9";
  context.setLineDash([4, 4]);
  for (const x of times.map((time) => plot.valToPos(time, "x", true))) {
    if (box.left <= x && x <= box.left + box.width) {
      context.stroke(new Path2D(`M${x} ${box.top}v${box.height}`));
    }
  }
  context.restore();
}

function createPlot(title: string, series: Series, getPauseTimes: () => number[]): uPlot {
  const container = getElement("plots");
  const axis = { stroke: "#93a2bd", grid: { stroke: "#1f2c45", width: 1 }, ticks: { show: false } };
  container.append(createElement("h3", {}, title));
  const options: uPlot.Options = {
    width: getElement("measurement-section").clientWidth,
    height: 112,
    padding: [6, 8, 0, 0],
    scales: { x: { time: false } },
    axes: [
      { ...axis, size: 22 },
      { ...axis, size: 44, space: 22 },
    ],
    cursor: { y: false },
    hooks: { draw: [(plot) => drawPauses(plot, getPauseTimes())] },
    series: [
      { label: "s" },
      ...Object.keys(series).map((label, index) => ({
        label,
        stroke: SERIES_COLORS[index],
        width: 1.5,
      })),
    ],
  };
  return new uPlot(options, undefined, container);
}

/** Plots the exact state of the body that was clicked last, and exports all that were clicked. */
export class MeasurementPanel implements GestureHandler {
  private bodyIds: number[] = [];
  private pauseTimes: number[] = [];
  private readonly plots = Object.entries(PLOTS).map(([title, series]) => ({
    plot: createPlot(title, series, () => this.pauseTimes),
    getters: Object.values(series),
  }));
  private readonly rangeInputs = ["first-tick", "last-tick"].map(getElement<HTMLInputElement>);
  private readonly cache: MeasurementCache;
  private plotRequest = new AbortController();
  private shownTick?: number;

  constructor(
    private readonly replay: Replay,
    private readonly fileName: string,
  ) {
    this.cache = new MeasurementCache(replay);
    this.rangeInputs.forEach((input, index) => {
      Object.assign(input, { min: replay.firstTick, max: replay.lastTick });
      input.value = index === 0 ? input.min : input.max;
      input.onchange = () => void this.updatePlots();
    });
    setAction("download-csv", () => this.downloadCsv());
    const section = getElement("measurement-section");
    new ResizeObserver(() => {
      this.plots.forEach(({ plot }) =>
        plot.setSize({ width: section.clientWidth, height: plot.height }),
      );
      this.shownTick = undefined;
    }).observe(section);
  }

  /** The plotted body. */
  get bodyId(): number | undefined {
    return this.bodyIds.at(-1);
  }

  beginGesture(point: Vector): boolean {
    const hit = this.replay.castRay(point, 0, 0);
    if (hit && this.replay.getBody(hit.bodyId)?.kind !== "static") {
      this.selectBodies([...this.bodyIds.filter((id) => id !== hit.bodyId), hit.bodyId]);
    }
    return false;
  }

  /** Moves the plots' cursors, which also shows the values of `tick` in their legends. */
  showTick(tick: number): void {
    if (tick !== this.shownTick) {
      this.shownTick = tick;
      for (const { plot } of this.plots) {
        plot.setCursor({ left: plot.valToPos(this.replay.time, "x"), top: 0 });
      }
    }
  }

  private selectBodies(bodyIds: number[]): void {
    const previousId = this.bodyId;
    this.bodyIds = bodyIds;
    const createChip = (id: number) => {
      const deselect = () => this.selectBodies(bodyIds.filter((otherId) => otherId !== id));
      const chip = createButton(`${this.getBodyLabel(id)} ×`, deselect);
      return Object.assign(chip, { title: "Deselect", ariaCurrent: String(id === this.bodyId) });
    };
    getElement("selected-bodies").replaceChildren(...bodyIds.map(createChip));
    getElement("measurements").hidden = bodyIds.length === 0;
    if (this.bodyId !== previousId) {
      void this.updatePlots();
    }
  }

  private getRange(): TickRange {
    const [firstTick, lastTick] = this.rangeInputs.map((input) => input.valueAsNumber);
    if (!this.rangeInputs.every((input) => input.validity.valid) || !(firstTick <= lastTick)) {
      const range = `${this.replay.firstTick} to ${this.replay.lastTick}`;
      throw new Error(`Enter two whole ticks from ${range}, the earlier one first.`);
    }
    return { firstTick, lastTick };
  }

  private async updatePlots(): Promise<void> {
    this.plotRequest.abort();
    const { signal } = (this.plotRequest = new AbortController());
    const { bodyId } = this;
    this.drawRows([]);
    setText("measurement-error", "");
    if (bodyId === undefined) {
      return setText("measurement-title", "Click a body to plot it");
    }
    setText("measurement-title", `${this.getBodyLabel(bodyId)}: measuring`);
    try {
      const rows = await this.measureBody(bodyId, signal);
      signal.throwIfAborted();
      this.drawRows(rows);
    } catch (error) {
      if (signal.aborted) {
        return;
      }
      this.drawRows([]);
      setText("measurement-error", describeError(error));
    }
    setText("measurement-title", this.getBodyLabel(bodyId));
  }

  private measureBody(bodyId: number, signal: AbortSignal): Promise<Measurement[]> {
    const range = this.getRange();
    let drawTime = -Infinity;
    const onProgress = (tick: number, rows: readonly Measurement[]) => {
      if (!signal.aborted && performance.now() - drawTime > REDRAW_INTERVAL_MS) {
        drawTime = performance.now();
        setText(
          "measurement-title",
          `${this.getBodyLabel(bodyId)}: measuring ${formatProgress(tick, range)}`,
        );
        this.drawRows(rows.filter((row) => row.bodyId === bodyId));
      }
    };
    return this.cache.measure([bodyId], {
      ...range,
      signal,
      onProgress,
      prefetchIds: this.bodyIds,
    });
  }

  private getBodyLabel(bodyId: number): string {
    return this.replay.getBodyName(bodyId) || `Body ${bodyId}`;
  }

  private drawRows(allRows: readonly Measurement[]): void {
    this.pauseTimes = [...new Set(allRows.filter((row) => row.isPaused).map((row) => row.time))];
    const pauses = formatNames(this.pauseTimes.map((time) => `${time.toFixed(2)} s`));
    setText("pause-note", pauses && `Paused at ${pauses} (dashed). Pauses add no time.`);
    // The rows of a pause repeat one time.
    const rows = allRows.filter((row, index) => index === 0 || !row.isPaused);
    const times = rows.map(({ time }) => time);
    const potentialEnergy = rows.reduce((min, row) => Math.min(min, row.potentialEnergy), Infinity);
    const origin = { ...rows[0], potentialEnergy };
    for (const { plot, getters } of this.plots) {
      plot.batch(() =>
        plot.setData([times, ...getters.map((get) => rows.map((row) => get(row, origin)))]),
      );
    }
    this.shownTick = undefined;
  }

  private async downloadCsv(): Promise<void> {
    const range = this.getRange();
    const onProgress = (tick: number) => setText("download-csv", formatProgress(tick, range));
    const rows = await this.cache
      .measure(this.bodyIds, { ...range, onProgress })
      .finally(() => setText("download-csv", "CSV"));
    downloadFile(this.fileName, formatCsv(rows));
  }
}

function formatProgress(tick: number, range: TickRange): string {
  const fraction = (tick - range.firstTick) / (range.lastTick - range.firstTick || 1);
  return `${Math.max(0, Math.floor(100 * fraction))} %`;
}
