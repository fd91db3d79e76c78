import { formatCsv, type Measurement, type Replay, TICKS_PER_SECOND, type Vector } from "tickarena";
import uPlot from "uplot";
import "uplot/dist/uPlot.min.css";
import type { GestureHandler } from "./camera_controls";
import { createElement, getElement, setText } from "./dom";
import { reportError } from "./messages";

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
/** Longer ranges are sampled for the plots. The CSV has every tick. */
const PLOT_POINT_COUNT_MAX = 20_000;

function createPlot(title: string, series: Series): uPlot {
  const container = getElement("plots");
  const axis = { stroke: "#93a2bd", grid: { stroke: "#1f2c45", width: 1 }, ticks: { show: false } };
  container.append(createElement("h2", {}, title));
  const options: uPlot.Options = {
    width: getElement("measurement-title").clientWidth,
    height: 112,
    padding: [6, 8, 0, 0],
    scales: { x: { time: false } },
    axes: [
      { ...axis, size: 22 },
      { ...axis, size: 44, space: 22 },
    ],
    cursor: { y: false },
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

/** Plots and exports the exact state of the body that the user clicks. */
export class MeasurementPanel implements GestureHandler {
  bodyId?: number;
  private readonly plots = Object.entries(PLOTS).map(([title, series]) => ({
    plot: createPlot(title, series),
    getters: Object.values(series),
  }));
  private readonly rangeInputs = ["first-tick", "last-tick"].map(getElement<HTMLInputElement>);
  private plotRequest = new AbortController();
  private shownTick?: number;

  constructor(
    private readonly replay: Replay,
    private readonly fileName: string,
  ) {
    this.rangeInputs.forEach((input, index) => {
      input.max = String(replay.lastTick);
      input.valueAsNumber = index * replay.lastTick;
      input.onchange = () => void this.updatePlots();
    });
    getElement("download-csv").onclick = () => this.downloadCsv().catch(reportError);
  }

  beginGesture(point: Vector): boolean {
    const hit = this.replay.castRay(point, 0, 0);
    if (hit) {
      this.bodyId = hit.bodyId;
      void this.updatePlots();
    }
    return false;
  }

  /** Moves the plots' cursors, which also shows the values of `tick` in their legends. */
  showTick(tick: number): void {
    if (tick !== this.shownTick) {
      this.shownTick = tick;
      for (const { plot } of this.plots) {
        plot.setCursor({ left: plot.valToPos(tick / TICKS_PER_SECOND, "x"), top: 0 });
      }
    }
  }

  setRange(firstTick: number, lastTick: number): void {
    this.rangeInputs[0].valueAsNumber = firstTick;
    this.rangeInputs[1].valueAsNumber = lastTick;
    void this.updatePlots();
  }

  private getRange() {
    const [firstTick, lastTick] = this.rangeInputs.map((input) => input.valueAsNumber);
    return { firstTick, lastTick };
  }

  private async updatePlots(): Promise<void> {
    if (this.bodyId === undefined) {
      return;
    }
    this.plotRequest.abort();
    const { signal } = (this.plotRequest = new AbortController());
    const range = this.getRange();
    const intervalTicks = Math.max(
      1,
      Math.ceil((range.lastTick - range.firstTick) / PLOT_POINT_COUNT_MAX),
    );
    setText("measurement-title", `Body ${this.bodyId}: measuring…`);
    try {
      const rows = await this.replay.measure([this.bodyId], { ...range, intervalTicks, signal });
      const times = rows.map(({ tick }) => tick / TICKS_PER_SECOND);
      const potentialEnergy = Math.min(...rows.map((row) => row.potentialEnergy));
      const origin = { ...rows[0], potentialEnergy };
      for (const { plot, getters } of this.plots) {
        plot.batch(() =>
          plot.setData([times, ...getters.map((get) => rows.map((row) => get(row, origin)))]),
        );
      }
      this.shownTick = undefined;
      setText("measurement-title", `Body ${this.bodyId}`);
      getElement("measurements").hidden = false;
    } catch (error) {
      if (!signal.aborted) {
        reportError(error);
      }
    }
  }

  private async downloadCsv(): Promise<void> {
    const rows = await this.replay.measure([this.bodyId ?? 0], this.getRange());
    const href = URL.createObjectURL(new Blob([formatCsv(rows)], { type: "text/csv" }));
    createElement("a", { href, download: this.fileName }).click();
    URL.revokeObjectURL(href);
  }
}
