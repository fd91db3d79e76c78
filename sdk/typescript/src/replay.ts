import { parseHistoryPage } from "./history.js";
import { type Endpoint, parseLink, readTokenClaims, sendRequest } from "./http.js";
import { TickarenaError, TICKS_PER_SECOND } from "./types.js";
import { WasmInstance } from "./wasm.js";
import { WorldView } from "./world_view.js";

/** The independent positions of src/replay_binding. */
const Cursor = { view: 0, verification: 1, measurement: 2 } as const;

/** Long computations yield to the event loop this often. */
const TIME_SLICE_MS = 12;

/** The exact state of one body at one tick, in SI units. */
export interface Measurement {
  tick: number;
  bodyId: number;
  x: number;
  y: number;
  angle: number;
  velocityX: number;
  velocityY: number;
  angularVelocity: number;
  kineticEnergy: number;
  /** Of gravity, relative to the origin. */
  potentialEnergy: number;
}

export interface MeasureOptions {
  /** Default: the whole history. */
  firstTick?: number;
  lastTick?: number;
  /** Default: every tick. */
  intervalTicks?: number;
  signal?: AbortSignal;
}

/** An arena's history, re-run locally by the same stepper as on the servers; see loadReplay(). */
export class Replay extends WorldView {
  private viewTick = 0;
  private measurementQueue: Promise<unknown> = Promise.resolve();
  private sliceEnd = 0;

  /** @internal */
  constructor(
    private readonly wasm: WasmInstance,
    private readonly handle: number,
    /** The newest tick that the servers had verified when the history was loaded. */
    readonly lastTick: number,
  ) {
    super();
  }

  /** The tick that the queries show. */
  get tick(): number {
    return this.viewTick;
  }

  get stateHash(): string {
    return this.wasm.callForText("get_state_hash", this.handle, Cursor.view);
  }

  /** Moves the view toward `tick` for at most about `timeoutMs`, and returns whether it arrived. */
  seek(tick: number, timeoutMs = Infinity): boolean {
    this.checkTick("tick", tick);
    this.viewTick = this.advanceCursor(Cursor.view, tick, performance.now() + timeoutMs);
    return this.viewTick === tick;
  }

  /** Re-runs every tick. Rejects, naming the tick, at the first hash that differs from the log. */
  async verify(onProgress?: (tick: number) => void): Promise<void> {
    await this.moveCursor(Cursor.verification, this.lastTick, (tick) => {
      const differingTick = this.wasm.call("get_differing_tick", this.handle);
      if (differingTick !== 0) {
        const message = `the replay differs from the live arena at tick ${differingTick}`;
        throw new TickarenaError("corrupt_data", message);
      }
      onProgress?.(tick);
    });
  }

  /** Returns one row for each of `bodyIds` and each selected tick at which that body exists. */
  measure(bodyIds: number[], options: MeasureOptions = {}): Promise<Measurement[]> {
    // Measurements share a cursor, so they run one at a time.
    const result = this.measurementQueue.then(() => this.runMeasurement(bodyIds, options));
    this.measurementQueue = result.catch(() => undefined);
    return result;
  }

  protected runQuery(name: string, ...values: number[]): Float64Array {
    return this.wasm.callForNumbers(name, this.handle, ...values);
  }

  private async runMeasurement(bodyIds: number[], options: MeasureOptions): Promise<Measurement[]> {
    const { firstTick = 0, lastTick = this.lastTick, intervalTicks = 1, signal } = options;
    this.checkTick("firstTick", firstTick);
    this.checkTick("lastTick", lastTick);
    if (!Number.isInteger(intervalTicks) || intervalTicks < 1) {
      throw new TickarenaError(
        "invalid_argument",
        `intervalTicks=${intervalTicks} must be a positive integer`,
      );
    }
    const rows: Measurement[] = [];
    for (let tick = firstTick; tick <= lastTick; tick += intervalTicks) {
      await this.moveCursor(Cursor.measurement, tick, () => signal?.throwIfAborted());
      for (const bodyId of bodyIds) {
        const numbers = this.runQuery("measure_body", Cursor.measurement, bodyId);
        if (numbers.length > 0) {
          const [x, y, angle, velocityX, velocityY, angularVelocity] = numbers;
          const energies = { kineticEnergy: numbers[6], potentialEnergy: numbers[7] };
          rows.push({
            tick,
            bodyId,
            x,
            y,
            angle,
            velocityX,
            velocityY,
            angularVelocity,
            ...energies,
          });
        }
      }
    }
    return rows;
  }

  private checkTick(name: string, tick: number): void {
    if (!Number.isInteger(tick) || tick < 0 || tick > this.lastTick) {
      const message = `${name}=${tick} must be an integer from 0 to ${this.lastTick}`;
      throw new TickarenaError("invalid_argument", message);
    }
  }

  private advanceCursor(cursor: number, targetTick: number, deadline: number): number {
    let tick: number;
    do {
      tick = this.wasm.call("advance_cursor", this.handle, cursor, targetTick);
    } while (tick !== targetTick && performance.now() < deadline);
    return tick;
  }

  private async moveCursor(cursor: number, targetTick: number, onSlice: (tick: number) => void) {
    for (let tick = -1; tick !== targetTick; onSlice(tick)) {
      if (performance.now() >= this.sliceEnd) {
        await new Promise((resolve) => setTimeout(resolve));
        this.sliceEnd = performance.now() + TIME_SLICE_MS;
      }
      tick = this.advanceCursor(cursor, targetTick, this.sliceEnd);
    }
  }
}

/** Downloads the history of the arena of a teacher's link, up to its newest verified tick. */
export async function loadReplay(link: string, onProgress?: (fraction: number) => void) {
  const endpoint = parseLink(link);
  const wasm = await WasmInstance.create();
  const handle = wasm.call("create_replay");
  let page = await fetchPage(endpoint, 1);
  const sceneError = wasm.callForText("load_scene", handle, page.scene);
  if (sceneError) {
    throw new TickarenaError("corrupt_data", sceneError);
  }
  const { committedTick } = page;
  for (let lastTick = 0; ; page = await fetchPage(endpoint, lastTick + 1)) {
    for (const { tick, commands } of page.ticks) {
      for (const { participantId, isTeacher, data } of commands) {
        wasm.call("add_command", handle, tick, participantId, Number(isTeacher), data);
      }
    }
    page.stateHashes.forEach((hash) => wasm.call("add_hash", handle, hash));
    lastTick += page.stateHashes.length;
    if (lastTick >= committedTick || page.stateHashes.length < Math.max(1, page.tickCount)) {
      return new Replay(wasm, handle, lastTick);
    }
    onProgress?.(lastTick / committedTick);
  }
}

async function fetchPage(endpoint: Endpoint, firstTick: number) {
  const { arenaId } = readTokenClaims(endpoint.token);
  if (arenaId === undefined) {
    throw new TickarenaError("invalid_argument", "link must be the teacher link of one arena");
  }
  const path = `/v1/arenas/${arenaId}/history?from_tick=${firstTick}`;
  return parseHistoryPage(await sendRequest(endpoint, "GET", path));
}

const CSV_COLUMNS: Record<string, (row: Measurement) => number> = {
  tick: (row) => row.tick,
  time_s: (row) => row.tick / TICKS_PER_SECOND,
  body_id: (row) => row.bodyId,
  x_m: (row) => row.x,
  y_m: (row) => row.y,
  angle_rad: (row) => row.angle,
  velocity_x_m_per_s: (row) => row.velocityX,
  velocity_y_m_per_s: (row) => row.velocityY,
  angular_velocity_rad_per_s: (row) => row.angularVelocity,
  kinetic_energy_j: (row) => row.kineticEnergy,
  potential_energy_j: (row) => row.potentialEnergy,
};

export function formatCsv(rows: Measurement[]): string {
  const getters = Object.values(CSV_COLUMNS);
  const lines = [Object.keys(CSV_COLUMNS), ...rows.map((row) => getters.map((get) => get(row)))];
  return lines.map((cells) => `${cells.join()}\r\n`).join("");
}
