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
import { copyCommandOptions } from "../../../sdk/typescript/dist/command_options";
import {
  checkEventName,
  checkNumber,
  waitForSteps,
  waitForTickEvents,
} from "../../../sdk/typescript/dist/waits";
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
/** Of the methods that have options other than `tick`. */
const COMMAND_NAMES: Partial<Record<ForwardedMethod, string>> = {
  drive: "drive",
  applyForce: "force",
  dragBody: "drag",
  spawnBody: "spawn",
  createJoint: "joint",
  returnRover: "return_rover",
  setMotor: "set_motor",
  setPermissions: "set_permissions",
};

/** postMessage() would drop inherited fields, such as class getters. */
function copyParameters(method: ForwardedMethod, parameters: unknown[]): unknown[] {
  if (method === "enableSensors") {
    const [{ angles, rangeMax } = {}] = parameters as [SensorOptions?];
    return [{ angles, rangeMax }];
  }
  return parameters.map((parameter) => copyCommandOptions(parameter, COMMAND_NAMES[method]));
}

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

/** What the clients of a program have in common, because the page has one connection. */
interface SharedState {
  view: ViewCopy;
  listeners: Set<{ client: ProgramArena; name: string; callback: (value: unknown) => void }>;
  /** As in ViewCopy; undefined while the sensors are disabled. */
  sensorParameters?: string;
  /** The open clients that have enabled the sensors with `sensorParameters`. */
  sensorClients: Set<ProgramArena>;
  /** The program has read "stale" for a view that was live on the page. */
  hasViewExpired: boolean;
}

/** The SDK's Arena as a program sees it: queries read a copy of the view, and the page sends commands. */
export class ProgramArena extends WorldView {
  declare readonly stepCount: number;
  declare readonly tickInfo: TickInfo;
  private isClosed = false;
  /** Of this client's last enableSensors(), unless it has disabled the sensors since. */
  private sensorParameters?: string;
  /** A client that has neither enabled nor disabled the sensors reads those of the program. */
  private hasDisabledSensors = false;

  constructor(
    view: ViewCopy,
    private readonly callPage: (method: ForwardedMethod, parameters: unknown[]) => Promise<unknown>,
    private readonly shared: SharedState = {
      view,
      listeners: new Set(),
      sensorClients: new Set(),
      hasViewExpired: false,
    },
  ) {
    super();
    for (const name of Object.keys(view.fields) as (keyof ArenaFields)[]) {
      const get = () => (name === "status" ? this.getStatus() : this.shared.view.fields[name]);
      Object.defineProperty(this, name, { get, enumerable: true });
    }
    for (const method of FORWARDED_METHODS) {
      const forward = (...values: unknown[]) => {
        if (this.isClosed && method === "waitForInputDeadline") {
          return Promise.reject(new TickarenaError(CLOSURE.code, CLOSURE.message));
        }
        if (this.isClosed && !NON_COMMAND_METHODS.includes(method)) {
          return Promise.resolve({ status: "refused", ...CLOSURE });
        }
        if (this.isClosed && (method === "enableSensors" || method === "disableSensors")) {
          return Promise.resolve();
        }
        const parameters = copyParameters(method, values);
        if (method === "enableSensors") {
          checkSensorOptions(parameters[0] as SensorOptions | undefined);
          this.acquireSensors(JSON.stringify(parameters));
        } else if (method === "disableSensors" && !this.releaseSensors()) {
          return Promise.resolve();
        }
        return callPage(method, parameters);
      };
      Object.assign(this, { [method]: forward });
    }
  }

  /** Of any client of the program. */
  get hasListeners(): boolean {
    return this.shared.listeners.size > 0;
  }

  /** Notifies all clients of the program. */
  setView(view: ViewCopy): void {
    const [previous, { status, tickInfo }] = [this.shared.view.fields, view.fields];
    const hasNewStatus = status !== previous.status || this.shared.hasViewExpired;
    [this.shared.view, this.shared.hasViewExpired] = [view, false];
    for (const { client, name, callback } of [...this.shared.listeners]) {
      if (client.isClosed) {
        continue;
      }
      if (name === "tick" && tickInfo.tick !== previous.tickInfo.tick) {
        callback(tickInfo);
      } else if (name === "status" && hasNewStatus) {
        callback(status);
      }
    }
  }

  on(name: string, callback: (value: unknown) => void): () => void {
    checkEventName(name);
    const listener = { client: this, name, callback };
    if (!this.isClosed) {
      this.shared.listeners.add(listener);
    }
    return () => void this.shared.listeners.delete(listener);
  }

  /** Returns a client that shares the view and the sensors, and closes independently. */
  createClient(callPage = this.callPage): ProgramArena {
    return new ProgramArena(this.shared.view, callPage, this.shared);
  }

  /** The page stays connected. */
  close(): void {
    const ownListeners = [...this.shared.listeners].filter(({ client }) => client === this);
    this.isClosed = true;
    this.shared.sensorClients.delete(this);
    ownListeners.forEach((listener) => this.shared.listeners.delete(listener));
    ownListeners.forEach(({ name, callback }) => name === "status" && callback("closed"));
    ownListeners.forEach(({ name, callback }) => name === "close" && callback(undefined));
  }

  waitForTick(tickCount = 1): Promise<TickInfo> {
    return waitForTickEvents(this, tickCount, this.isClosed);
  }

  waitForSteps(stepCount = 1): Promise<TickInfo> {
    return waitForSteps(this, stepCount);
  }

  getRover() {
    return this.getBody(0);
  }

  getReading(): SensorReading | undefined {
    const { reading, sensorParameters } = this.shared.view;
    return sensorParameters &&
      sensorParameters === this.shared.sensorParameters &&
      !this.hasDisabledSensors &&
      !this.hasReplacedSensors()
      ? structuredClone(reading)
      : undefined;
  }

  async waitForReading(tickCount = 1): Promise<SensorReading> {
    if (this.hasReplacedSensors()) {
      const message =
        "another client of this program has changed the sensors; call enableSensors() again";
      throw new TickarenaError("conflict", message);
    }
    if (!this.shared.sensorParameters || this.hasDisabledSensors) {
      throw new TickarenaError("invalid_argument", "waitForReading() needs enableSensors()");
    }
    await this.waitForTick(tickCount);
    return this.getReading() ?? this.waitForReading();
  }

  measureRange(angle = 0, rangeMax = 100): number {
    checkNumber("angle", angle);
    checkNumber("rangeMax", rangeMax);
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
    const numbers = this.shared.view.queries[[name, ...values].join(" ")];
    return (numbers ?? this.findBodyRow(values[0])).slice();
  }

  private acquireSensors(sensorParameters: string): void {
    if (sensorParameters !== this.shared.sensorParameters) {
      this.shared.sensorClients.clear();
    }
    this.shared.sensorClients.add(this);
    this.shared.sensorParameters = this.sensorParameters = sensorParameters;
    this.hasDisabledSensors = false;
  }

  /** Returns false if another client still needs the page's sensors. */
  private releaseSensors(): boolean {
    this.sensorParameters = undefined;
    this.hasDisabledSensors = true;
    this.shared.sensorClients.delete(this);
    if (this.shared.sensorClients.size > 0) {
      return false;
    }
    this.shared.sensorParameters = undefined;
    return true;
  }

  private hasReplacedSensors(): boolean {
    return !!this.sensorParameters && this.sensorParameters !== this.shared.sensorParameters;
  }

  private getStatus(): ArenaFields["status"] {
    if (this.isClosed) {
      return "closed";
    }
    const { fields, liveUntil } = this.shared.view;
    this.shared.hasViewExpired ||= fields.status === "live" && Date.now() >= liveUntil;
    return this.shared.hasViewExpired ? "stale" : fields.status;
  }

  private findBodyRow(bodyId: number): Float64Array {
    const table = this.shared.view.queries.get_bodies;
    let offset = 0;
    while (offset < table.length && table[offset + BodyColumn.id] !== bodyId) {
      offset += BODY_COLUMN_COUNT;
    }
    return table.subarray(offset, offset + BODY_COLUMN_COUNT);
  }
}
