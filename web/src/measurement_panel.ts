import { formatCsv, type Measurement, type Replay, type Vector } from "tickarena";
import uPlot from "uplot";
import "uplot/dist/uPlot.min.css";
import type { GestureHandler } from "./camera_controls";
import { createButton, downloadFile, formatNames, setAction } from "./controls";
import { createElement, getElement, setText } from "./dom";
import { compareRows, MeasurementCache, type TickRange } from "./measurement_cache";
import { describeError } from "./messages";
import { type BodyReference, measureAcrossResets } from "./reset_tracking";

type BodySelection = BodyReference & { name: string };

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
const AXIS_WIDTH_MIN_PX = 44;
const AXIS_PADDING_PX = 8;

function measureAxisWidth({ ctx: context, axes }: uPlot, labels: string[] | null): number {
  context.save();
  // uPlot has replaced the option with an array that begins with the font in device pixels.
  context.font = axes[1].font?.[0] ?? "";
  const widths = (labels ?? []).map((label) => context.measureText(label).width / uPlot.pxRatio);
  context.restore();
  return Math.max(AXIS_WIDTH_MIN_PX, Math.ceil(Math.max(...widths)) + AXIS_PADDING_PX);
}

/** Names the resets within the `rows` of one body, and the part of `range` that they cover. */
function describeRows(rows: Measurement[], range: TickRange, hasUnknownId: boolean): string {
  const unknownNote =
    "This recording of an older release does not say which body it is across the reset.";
  if (rows.length === 0) {
    return hasUnknownId ? unknownNote : "This body does not exist in these ticks.";
  }
  const resetTimes = rows
    .filter((row, index) => index > 0 && row.bodyId !== rows[index - 1].bodyId)
    .map(({ time }) => `${time.toFixed(2)} s`);
  const [firstTick, lastTick] = [rows[0].tick, rows[rows.length - 1].tick];
  return [
    resetTimes.length > 0 && `Reset at ${formatNames(resetTimes)}.`,
    (firstTick > range.firstTick || lastTick < range.lastTick) &&
      `This body ${hasUnknownId ? "is shown" : "exists"} only from tick ${firstTick} to ${lastTick}.`,
    hasUnknownId
      ? unknownNote
      : lastTick < range.lastTick && "Then it was removed, or the world was reset.",
  ]
    .filter(Boolean)
    .join(" ");
}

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
      { ...axis, size: measureAxisWidth, space: 22 },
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
  /** By body id, as of the click. */
  private readonly selections = new Map<number, BodySelection>();
  /** The ids that resets have given the plotted body. */
  private plottedIds: number[] = [];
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

  /** Returns the id that the plotted body has in the replay's view. */
  findShownBodyId(): number | undefined {
    return this.plottedIds.find((id) => this.replay.getBody(id)) ?? this.bodyId;
  }

  beginGesture(point: Vector): boolean {
    const hit = this.replay.castRay(point, 0, 0);
    if (hit && this.replay.getBody(hit.bodyId)?.kind !== "static") {
      const ownerName = this.replay.participantNames.get(
        this.replay.getBody(hit.bodyId)?.ownerId ?? 0,
      );
      const name = ownerName
        ? `${ownerName} (body ${hit.bodyId})`
        : this.replay.getBodyName(hit.bodyId);
      this.selections.set(hit.bodyId, { bodyId: hit.bodyId, tick: this.replay.tick, name });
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
    this.plottedIds = [];
    setText("range-note", "");
    setText("measurement-error", "");
    if (bodyId === undefined) {
      return setText("measurement-title", "Click a body to plot it");
    }
    setText("measurement-title", `${this.getBodyLabel(bodyId)}: measuring`);
    try {
      const range = this.getRange();
      let hasUnknownId = false;
      const rows = await this.measureBody(bodyId, range, signal, () => (hasUnknownId = true));
      signal.throwIfAborted();
      this.drawRows(rows);
      this.plottedIds = [...new Set(rows.map((row) => row.bodyId))];
      setText("range-note", describeRows(rows, range, hasUnknownId));
    } catch (error) {
      if (signal.aborted) {
        return;
      }
      this.drawRows([]);
      setText("measurement-error", describeError(error));
    }
    setText("measurement-title", this.getBodyLabel(bodyId));
  }

  private measureBody(
    bodyId: number,
    range: TickRange,
    signal: AbortSignal,
    onUnknownId: () => void,
  ): Promise<Measurement[]> {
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
    return measureAcrossResets(
      this.replay,
      this.getSelection(bodyId),
      range,
      (id, idRange) =>
        this.cache.measure([id], {
          ...idRange,
          signal,
          ...(id === bodyId && { onProgress, prefetchIds: this.bodyIds }),
        }),
      onUnknownId,
    );
  }

  private getSelection(bodyId: number): BodySelection {
    return this.selections.get(bodyId) as BodySelection;
  }

  private getBodyLabel(bodyId: number): string {
    return this.getSelection(bodyId).name || `Body ${bodyId}`;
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
    const bodies = this.bodyIds.map((id) => this.getSelection(id));
    // By tick and id, because one body may have been selected under several ids.
    const rows = new Map<string, Measurement>();
    try {
      // One pass measures all selected ids, even more than the cache holds.
      const selectedRows = await this.cache.measure(this.bodyIds, { ...range, onProgress });
      const measureId = async (id: number, idRange: TickRange) =>
        idRange === range
          ? selectedRows.filter((row) => row.bodyId === id)
          : this.cache.measure([id], { ...idRange, onProgress });
      for (const body of bodies) {
        for (const row of await measureAcrossResets(this.replay, body, range, measureId)) {
          rows.set(`${row.tick} ${row.bodyId}`, row);
        }
      }
    } finally {
      setText("download-csv", "CSV");
    }
    downloadFile(this.fileName, formatCsv([...rows.values()].sort(compareRows)));
  }
}

function formatProgress(tick: number, range: TickRange): string {
  const fraction = (tick - range.firstTick) / (range.lastTick - range.firstTick || 1);
  return `${Math.max(0, Math.floor(100 * fraction))} %`;
}
