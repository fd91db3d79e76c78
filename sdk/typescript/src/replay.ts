import { scheduleTask } from "#platform";
import type { Experiment } from "./api.js";
import { MEASUREMENT_FIELDS } from "./csv.js";
import type { MatchEvent } from "./match_types.js";
import { TickarenaError } from "./types.js";
import type { WasmInstance } from "./wasm.js";
import { convertBodyId, WorldView } from "./world_view.js";

/** The independent positions of src/client/binding. */
const Cursor = { view: 0, verification: 1, measurement: 2 } as const;

/** Long computations yield to the event loop this often. */
const TIME_SLICE_MS = 12;

/** The exact state of one body at one tick, in SI units. */
export interface Measurement {
  tick: number;
  /** Simulated seconds, which do not advance while the world is paused. */
  time: number;
  /** The world did not step in this tick. Unknown in a paused start of engine version 1 or 2. */
  isPaused: boolean | undefined;
  bodyId: number;
  /** The body's name in the scene, or empty. */
  bodyName: string;
  /** 0 for a body of the scene. */
  ownerId: number;
  /** See Replay.participantNames. */
  ownerName: string;
  /** 0 unless the body is dynamic. */
  mass: number;
  x: number;
  y: number;
  angle: number;
  velocityX: number;
  velocityY: number;
  angularVelocity: number;
  kineticEnergy: number;
  /** Of gravity, relative to the origin. */
  potentialEnergy: number;
  /** Empty in the replay of an arena. */
  experimentName: string;
}

export interface MeasureOptions {
  /** Default: the whole replay. */
  firstTick?: number;
  lastTick?: number;
  /** Default: every tick. */
  intervalTicks?: number;
  signal?: AbortSignal;
  /** Called between time slices, with the rows so far. */
  onProgress?: (tick: number, rows: readonly Measurement[]) => void;
}

/**
 * A range of an arena's history, re-run locally by the same stepper as on the servers; see
 * loadReplay(). Every step is compared with the hash that was verified live. After a difference,
 * the methods that step throw a TickarenaError that names its tick.
 */
export class Replay extends WorldView {
  private viewTick: number;
  private measurementQueue: Promise<unknown> = Promise.resolve();
  private sliceEnd = 0;

  /** @internal */
  constructor(
    private readonly wasm: WasmInstance,
    private readonly handle: number,
    /** The tick of the starting state, which precedes the first tick of an experiment. */
    readonly firstTick: number,
    readonly lastTick: number,
    /** By `ownerId`. Empty without the teacher role, and for an imported file. */
    readonly participantNames: ReadonlyMap<number, string>,
    /** The name of the experiment, or of the arena. */
    private readonly sourceName: string,
    /** Undefined in the replay of an arena. */
    readonly experiment?: Experiment,
  ) {
    super();
    this.viewTick = firstTick;
  }

  /** The tick that the queries show. */
  get tick(): number {
    return this.viewTick;
  }

  /** The simulated seconds at `tick`. */
  get time(): number {
    return this.wasm.call("get_simulated_time", this.handle, Cursor.view);
  }

  get stateHash(): string {
    return this.wasm.callForText("get_state_hash", this.handle, Cursor.view);
  }

  /** Returns the body's name in the scene, or an empty string. */
  getBodyName(bodyId: number): string {
    return this.wasm.callForText("get_body_name", this.handle, Cursor.view, convertBodyId(bodyId));
  }

  /**
   * Returns the ids of the scene's bodies at `tick`, in the scene's order and with removed ones. A
   * reset changes them. Undefined if a history from before engine version 4 does not determine them.
   */
  getSceneBodyIds(): number[] | undefined {
    const range = this.runQuery("get_scene_bodies", Cursor.view);
    return range.length > 0
      ? Array.from({ length: range[1] }, (_, index) => range[0] + index)
      : undefined;
  }

  /** Moves the view toward `tick` for at most about `timeoutMs`, and returns whether it arrived. */
  seek(tick: number, timeoutMs = Infinity): boolean {
    this.checkTick("tick", tick);
    this.checkHashes(tick);
    try {
      this.viewTick = this.advanceCursor(Cursor.view, tick, performance.now() + timeoutMs);
    } catch (error) {
      this.advanceCursor(Cursor.view, this.viewTick, Infinity);
      throw error;
    }
    return this.viewTick === tick;
  }

  /** Re-runs every tick. */
  verify(onProgress?: (tick: number) => void): Promise<void> {
    return this.moveCursor(Cursor.verification, this.lastTick, onProgress);
  }

  /** Re-runs every tick, and returns the first 100,000 events of the match, each with its tick. */
  async listEvents(): Promise<MatchEvent[]> {
    await this.verify();
    return this.runJsonQuery("get_match_events") as MatchEvent[];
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
    const { firstTick = this.firstTick, lastTick = this.lastTick, intervalTicks = 1 } = options;
    this.checkTick("firstTick", firstTick);
    this.checkTick("lastTick", lastTick, firstTick);
    if (!Number.isInteger(intervalTicks) || intervalTicks < 1) {
      throw new TickarenaError(
        "invalid_argument",
        `intervalTicks=${intervalTicks} must be a positive integer`,
      );
    }
    const rows: Measurement[] = [];
    const reportProgress = (tick: number) => {
      options.signal?.throwIfAborted();
      options.onProgress?.(tick, rows);
    };
    for (let tick = firstTick; tick <= lastTick; tick += intervalTicks) {
      options.signal?.throwIfAborted();
      await this.moveCursor(Cursor.measurement, tick, reportProgress);
      for (const bodyId of bodyIds) {
        const numbers = this.runQuery("measure_body", Cursor.measurement, convertBodyId(bodyId));
        if (numbers.length > 0) {
          rows.push(this.readMeasurement(bodyId, numbers));
        }
      }
    }
    return rows;
  }

  private readMeasurement(bodyId: number, numbers: Float64Array): Measurement {
    const values = {} as Record<(typeof MEASUREMENT_FIELDS)[number], number>;
    MEASUREMENT_FIELDS.forEach((field, index) => (values[field] = numbers[index]));
    return {
      ...values,
      isPaused: Number.isNaN(values.isPaused) ? undefined : values.isPaused !== 0,
      bodyName: this.wasm.callForText("get_body_name", this.handle, Cursor.measurement, bodyId),
      ownerName: this.participantNames.get(values.ownerId) ?? "",
      experimentName: this.sourceName,
    };
  }

  private checkTick(name: string, tick: number, tickMin = this.firstTick): void {
    if (!Number.isInteger(tick) || tick < tickMin || tick > this.lastTick) {
      const message = `${name}=${tick} must be an integer from ${tickMin} to ${this.lastTick}`;
      throw new TickarenaError("invalid_argument", message);
    }
  }

  /** Throws if a hash up to `lastTick` is known to differ. */
  private checkHashes(lastTick: number): void {
    const differingTick = this.wasm.exports.get_differing_tick(this.handle);
    if (differingTick !== 0 && differingTick <= lastTick) {
      const message = `the replay differs from the live arena at tick ${differingTick}`;
      throw new TickarenaError("corrupt_data", message);
    }
  }

  private advanceCursor(cursor: number, targetTick: number, deadline: number): number {
    const { exports } = this.wasm;
    let tick: number;
    do {
      tick = exports.advance_cursor(this.handle, cursor, targetTick);
      this.checkHashes(tick);
    } while (tick !== targetTick && performance.now() < deadline);
    return tick;
  }

  private async moveCursor(cursor: number, targetTick: number, onSlice?: (tick: number) => void) {
    for (let tick = -1; tick !== targetTick;) {
      tick = this.advanceCursor(cursor, targetTick, this.sliceEnd);
      if (performance.now() >= this.sliceEnd) {
        onSlice?.(tick);
        // A measurement verifies its ticks too, and leaves keyframes from which this one continues.
        if (cursor === Cursor.verification) {
          await this.measurementQueue;
        }
        await new Promise<void>(scheduleTask);
        this.sliceEnd = performance.now() + TIME_SLICE_MS;
      }
    }
  }
}
