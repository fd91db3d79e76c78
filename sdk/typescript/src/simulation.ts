import { Arena } from "./arena.js";
import { SimulationConnection } from "./simulation_connection.js";
import { type CommandOutcome, type SensorReading, TickarenaError, type TickInfo } from "./types.js";
import { checkNumber, waitForTickEvents } from "./waits.js";
import { WasmInstance } from "./wasm.js";

/** No scheduled command can end a wait later than this. */
const STALLED_TICK_COUNT_MAX = 121;

export interface SimulationOptions {
  /** From the view's tick to that of a command, as a network would cause. 1 to 120; default: 1. */
  inputDelayTicks?: number;
  /** Default: true, which starts with a rover and, in a match, in a running round. */
  claimsRover?: boolean;
  /** Default: true. If false, only step() runs ticks, and waits and outcomes wait for it. */
  stepsOnWait?: boolean;
}

/** Runs `onAwait` when the promise is awaited. */
class LazyPromise<Value> extends Promise<Value> {
  onAwait?: () => void;

  override then<Result = Value, Failure = never>(
    onResult?: ((value: Value) => Result | PromiseLike<Result>) | null,
    onFailure?: ((reason: unknown) => Failure | PromiseLike<Failure>) | null,
  ): Promise<Result | Failure> {
    this.onAwait?.();
    return super.then(onResult, onFailure);
  }
}

/**
 * An arena without a cluster, on the same C++ world; see createSimulation(). Time passes only in
 * step(), in the waits, and while a command's outcome is awaited.
 */
export class Simulation extends Arena {
  declare protected readonly connection: SimulationConnection;

  /** @internal */
  constructor(
    wasm: WasmInstance,
    scene: object | string,
    private readonly options: SimulationOptions,
  ) {
    const identity = { arenaId: 0, arenaName: "Simulation", name: "", token: "", gatewayUrls: [] };
    super(
      "",
      { ...identity, role: "student" },
      (listener) => new SimulationConnection(wasm, scene, options, listener),
    );
    this.connection.reportStart();
  }

  /** Runs `tickCount` ticks. */
  step(tickCount = 1): TickInfo {
    checkNumber("tickCount", tickCount);
    for (let index = 0; index < tickCount; index++) {
      this.runCall("step_simulation", 1);
    }
    return this.tickInfo;
  }

  /** Returns to the initial state, with a higher `generation`. */
  reset(): TickInfo {
    this.runCall("reset_simulation");
    return this.tickInfo;
  }

  /** A scene document that starts with the present bodies and joints, without rovers. */
  exportScene(): object {
    const text = this.connection.exportScene();
    if (!text) {
      throw new TickarenaError("unsupported_version", "the scene is of an older engine version");
    }
    return JSON.parse(text) as object;
  }

  override close(): void {
    super.close();
    this.disconnect();
  }

  override fetchDetails(): never {
    throw new TickarenaError("not_found", "fetchDetails() needs a live arena");
  }

  override async waitForTick(tickCount = 1): Promise<TickInfo> {
    return this.options.stepsOnWait
      ? this.step(tickCount)
      : waitForTickEvents(this, tickCount, this.status === "closed");
  }

  override async waitForInputDeadline(): Promise<void> {
    await this.waitForTick(2);
  }

  override async waitForSteps(stepCount = 1): Promise<TickInfo> {
    if (!this.options.stepsOnWait) {
      return super.waitForSteps(stepCount);
    }
    checkNumber("stepCount", stepCount);
    const endCount = this.stepCount + stepCount;
    this.stepUntil(() => this.stepCount >= endCount);
    return this.tickInfo;
  }

  override async waitForReading(tickCount = 1): Promise<SensorReading> {
    if (this.options.stepsOnWait) {
      this.step(Math.max(0, tickCount - 1));
      this.stepUntil(
        () => this.getRover() !== undefined,
        () => 0,
        "there is no rover",
      );
      tickCount = 1;
    }
    return super.waitForReading(tickCount);
  }

  protected override trackCommand(id: number): Promise<CommandOutcome> {
    const outcome = super.trackCommand(id);
    if (!this.options.stepsOnWait) {
      return outcome;
    }
    const onAwait = () => this.stepUntil(() => !this.isUnresolved(id));
    return Object.assign(new LazyPromise<CommandOutcome>((resolve) => resolve(outcome)), {
      onAwait,
    });
  }

  private runCall(name: string, ...values: number[]): void {
    if (this.status === "closed") {
      throw new TickarenaError("unavailable", "the simulation is closed");
    }
    this.connection.changeWorld(name, ...values);
  }

  /** Throws instead of stepping forever while `getProgress()` stays the same. */
  private stepUntil(
    isDone: () => boolean,
    getProgress = () => this.stepCount,
    cause = "the world is paused",
  ): void {
    this.connection.dispatchEvents();
    for (let stalledCount = 0; !isDone();) {
      const progress = getProgress();
      this.step();
      stalledCount = getProgress() === progress ? stalledCount + 1 : 0;
      if (stalledCount > STALLED_TICK_COUNT_MAX) {
        throw new TickarenaError("conflict", `this wait would never end, because ${cause}`);
      }
    }
  }
}

/**
 * `scene` is a scene document, the text of a scene file, or the bytes of Api.getScene(). The same
 * commands at the same ticks give the same hashes as in a live arena whose participant 1 sends them.
 */
export async function createSimulation(
  scene: object | string,
  { inputDelayTicks = 1, claimsRover = true, stepsOnWait = true }: SimulationOptions = {},
): Promise<Simulation> {
  checkNumber("inputDelayTicks", inputDelayTicks);
  const options = { inputDelayTicks, claimsRover, stepsOnWait };
  return new Simulation(await WasmInstance.create(), scene, options);
}
