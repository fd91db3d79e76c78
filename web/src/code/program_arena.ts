import {
  BODY_COLUMN_COUNT,
  BodyColumn,
  type SensorOptions,
  type SensorReading,
  TickarenaError,
  type TickInfo,
  type Vector,
  WorldView,
} from "tickarena";
import {
  type ArenaFields,
  FORWARDED_METHODS,
  type ForwardedMethod,
  type ViewCopy,
} from "./protocol";
import { findRayHit } from "./ray_cast";

const SENSOR_RAY_COUNT_MAX = 16;
const SENSOR_RANGE_MAX_M = 100;
const CLOSURE = { code: "unavailable", message: "the client is closed" } as const;
const NON_COMMAND_METHODS = ["fetchDetails", "enableSensors", "disableSensors", "resync"];

/** Arena.enableSensors() throws synchronously, so the worker cannot leave this check to the page. */
function checkSensorOptions({ angles = [], rangeMax = 10 }: SensorOptions = {}): void {
  const numbers = Float64Array.from(angles);
  if (numbers.length > SENSOR_RAY_COUNT_MAX || !numbers.every(Number.isFinite)) {
    const message = `angles=[${numbers.join()}] must be at most ${SENSOR_RAY_COUNT_MAX} finite numbers`;
    throw new TickarenaError("invalid_argument", message);
  }
  if (!(rangeMax > 0 && rangeMax <= SENSOR_RANGE_MAX_M)) {
    const message = `rangeMax=${rangeMax} must be above 0 and at most ${SENSOR_RANGE_MAX_M}`;
    throw new TickarenaError("invalid_argument", message);
  }
}

/** The SDK's Arena as a program sees it: queries read a copy of the view, and the page sends commands. */
export class ProgramArena extends WorldView {
  private readonly listeners = new Set<{ name: string; callback: (value: unknown) => void }>();
  /** As in ViewCopy; undefined while the sensors are disabled. */
  private sensorParameters?: string;
  /** The program has read "stale" for a view that was live on the page. */
  private hasViewExpired = false;
  /** The results of joinArena() that are still open. All of them are this object. */
  private clientCount = 0;
  private isClosed = false;

  constructor(
    private view: ViewCopy,
    callPage: (method: ForwardedMethod, parameters: unknown[]) => Promise<unknown>,
  ) {
    super();
    for (const name of Object.keys(view.fields) as (keyof ArenaFields)[]) {
      const get = () => (name === "status" ? this.getStatus() : this.view.fields[name]);
      Object.defineProperty(this, name, { get, enumerable: true });
    }
    for (const method of FORWARDED_METHODS) {
      const forward = (...parameters: unknown[]) => {
        if (this.isClosed && !NON_COMMAND_METHODS.includes(method)) {
          return Promise.resolve({ status: "refused", ...CLOSURE });
        }
        if (method === "enableSensors") {
          checkSensorOptions(parameters[0] as SensorOptions | undefined);
          this.sensorParameters = JSON.stringify(parameters);
        } else if (method === "disableSensors") {
          this.sensorParameters = undefined;
        }
        return callPage(method, parameters);
      };
      Object.assign(this, { [method]: forward });
    }
  }

  get hasListeners(): boolean {
    return this.listeners.size > 0;
  }

  setView(view: ViewCopy): void {
    const [previous, { status, tickInfo }] = [this.view.fields, view.fields];
    const hasNewStatus = status !== previous.status || this.hasViewExpired;
    [this.view, this.hasViewExpired] = [view, false];
    for (const { name, callback } of [...this.listeners]) {
      if (name === "tick" && tickInfo.tick !== previous.tickInfo.tick) {
        callback(tickInfo);
      } else if (name === "status" && hasNewStatus) {
        callback(status);
      }
    }
  }

  on(name: string, callback: (value: unknown) => void): () => void {
    const listener = { name, callback };
    if (!this.isClosed) {
      this.listeners.add(listener);
    }
    return () => void this.listeners.delete(listener);
  }

  addClient(): this {
    this.clientCount += 1;
    this.isClosed = false;
    return this;
  }

  /** Takes effect with the last client. The page stays connected. */
  close(): void {
    this.clientCount = Math.max(0, this.clientCount - 1);
    if (this.clientCount === 0) {
      const closeListeners = [...this.listeners].filter(({ name }) => name === "close");
      this.isClosed = true;
      this.listeners.clear();
      closeListeners.forEach(({ callback }) => callback(undefined));
    }
  }

  waitForTick(tickCount = 1): Promise<TickInfo> {
    let [previousTick, remainingCount] = [this.view.fields.tickInfo.tick, tickCount];
    return new Promise((resolve, reject) => {
      const rejectWait = () => reject(new TickarenaError(CLOSURE.code, CLOSURE.message));
      if (this.isClosed) {
        return rejectWait();
      }
      const removeCloseListener = this.on("close", rejectWait);
      const removeListener = this.on("tick", () => {
        const { tick } = this.view.fields.tickInfo;
        // The snapshot of a new log generation may go back, and counts as one tick.
        remainingCount -= Math.max(1, tick - previousTick);
        previousTick = tick;
        if (remainingCount <= 0) {
          removeListener();
          removeCloseListener();
          resolve(this.view.fields.tickInfo);
        }
      });
    });
  }

  getRover() {
    return this.getBody(0);
  }

  getReading(): SensorReading | undefined {
    const { reading, sensorParameters } = this.view;
    return sensorParameters && sensorParameters === this.sensorParameters ? reading : undefined;
  }

  async waitForReading(tickCount = 1): Promise<SensorReading> {
    if (!this.sensorParameters) {
      throw new Error("waitForReading() needs enableSensors()");
    }
    await this.waitForTick(tickCount);
    return this.getReading() ?? this.waitForReading();
  }

  measureRange(angle = 0, rangeMax = 100): number {
    const rover = this.getRover();
    return (
      (rover && this.castRay(rover, rover.angle + angle, rangeMax, rover.id))?.distance ?? rangeMax
    );
  }

  override castRay(origin: Vector, angle: number, length: number, ignoredBodyId = 0) {
    const bodies = this.getBodies().filter(({ id }) => id !== ignoredBodyId);
    const hit = findRayHit(bodies, origin, angle);
    return hit && hit.distance <= length ? hit : undefined;
  }

  protected runQuery(name: string, ...values: number[]): Float64Array {
    return this.view.queries[[name, ...values].join(" ")] ?? this.findBodyRow(values[0]);
  }

  private getStatus(): ArenaFields["status"] {
    if (this.isClosed) {
      return "closed";
    }
    const { fields, liveUntil } = this.view;
    this.hasViewExpired ||= fields.status === "live" && Date.now() >= liveUntil;
    return this.hasViewExpired ? "stale" : fields.status;
  }

  private findBodyRow(bodyId: number): Float64Array {
    const table = this.getBodyTable();
    let offset = 0;
    while (offset < table.length && table[offset + BodyColumn.id] !== bodyId) {
      offset += BODY_COLUMN_COUNT;
    }
    return table.subarray(offset, offset + BODY_COLUMN_COUNT);
  }
}
