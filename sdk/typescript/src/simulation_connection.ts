import type { ArenaConnection } from "./arena.js";
import type { CoreEvent } from "./connection.js";
import type { WasmInstance } from "./wasm.js";

/** Gives an Arena the events and queries of src/client/binding/simulation_binding.hpp. */
export class SimulationConnection implements ArenaConnection {
  private readonly handle: number;

  constructor(
    private readonly wasm: WasmInstance,
    scene: object | string,
    { inputDelayTicks = 1, claimsRover = true },
    private readonly listener: (event: CoreEvent) => void,
  ) {
    const isBinary = scene instanceof Uint8Array;
    const bytes = isBinary
      ? scene
      : new TextEncoder().encode(typeof scene === "string" ? scene : JSON.stringify(scene));
    this.handle = wasm.call("create_simulation");
    const flags = [Number(isBinary), inputDelayTicks, Number(claimsRover)];
    wasm.callOrThrow("load_scene", this.handle, ...flags, bytes);
  }

  reportStart(): void {
    this.listener({ type: "participant", participantId: 1 });
    this.reportTick();
  }

  /** Calls a function that changes the tick, and reports its events. */
  changeWorld(name: string, ...values: number[]): void {
    this.wasm.exports[name](this.handle, ...values);
    this.reportTick();
    this.dispatchEvents();
  }

  dispatchEvents(): void {
    for (let text; (text = this.wasm.callForText("take_event", this.handle));) {
      const [header, message] = text.split("\n");
      this.listener({ ...JSON.parse(header), message } as CoreEvent);
    }
  }

  submitCommand(command: string, targetTick: number): number {
    return this.wasm.call("submit_command", this.handle, 0, command, targetTick);
  }

  enableSensors(angles: readonly number[], rangeMax: number): void {
    const bytes = new Uint8Array(Float64Array.from(angles).buffer);
    this.wasm.callOrThrow("enable_sensors", this.handle, rangeMax, bytes);
  }

  disableSensors(): void {
    this.wasm.call("disable_sensors", this.handle);
  }

  runQuery(name: string, ...values: number[]): Float64Array {
    return this.wasm.callForNumbers(name, this.handle, ...values);
  }

  exportScene(): string {
    return this.wasm.callForText("export_scene", this.handle);
  }

  getStatus(): string {
    return "live";
  }

  getLiveDurationMs(): number {
    return Infinity;
  }

  // A simulation has no server and no socket.
  close(): void {}
  requestSnapshot(): void {}
  requestInputDeadline(): void {}
  setCredentials(): void {}

  private reportTick(): void {
    this.listener(JSON.parse(this.wasm.callForText("get_tick_event", this.handle)) as CoreEvent);
  }
}
