import { scheduleTask } from "#platform";
import { copyCommandOptions } from "./command_options.js";
import { formatCommand } from "./command_text.js";
import type { Connection, CoreEvent } from "./connection.js";
import {
  dependsOnKeyOrClock,
  isTokenError,
  type JoinResponse,
  requestJoin,
  requestJson,
  retryRequest,
} from "./http.js";
import type * as types from "./types.js";
import { type CommandOutcome, TickarenaError, TICKS_PER_SECOND } from "./types.js";
import { checkEventName, checkNumber, waitForSteps } from "./waits.js";
import { WorldView } from "./world_view.js";

/** Long enough to bridge commands that are sent 10 times per second. */
const DEFAULT_DURATION_TICKS = 15;
const DETAILS_TIMEOUT_MS = 15_000;
const REJOIN_TIMEOUT_MS = 3000;
/** One URL may lead to several gateways, of which one has a wrong key or clock. */
const TOKEN_REJECTION_COUNT_MAX = 16;
/** Covers a change of router and a change of leader. */
const CLOSE_TIMEOUT_MS = 5000;
/** How long waitForTick() waits for the ticks that were due while the event loop was blocked. */
const CATCH_UP_TIMEOUT_MS = 100;

export interface ArenaEvents {
  /** Every tick, in order; only a snapshot may skip some. The view holds that tick meanwhile. */
  tick: types.TickInfo;
  status: types.ArenaStatus;
  /** A command may or may not have been saved. Its promise resolves once that is known. */
  pending: undefined;
  /** The error is undefined after close(). */
  close: TickarenaError | undefined;
}

/** A Connection, or what replaces it in a simulation. */
export type ArenaConnection = Pick<Connection, keyof Connection>;

type Listeners = { [Name in keyof ArenaEvents]: Set<(value: ArenaEvents[Name]) => void> };

interface TickWaiter {
  targetTick: number;
  /** Also awaited, until its timeout: a browser hands over queued frames in several tasks. */
  catchUpTick: number;
  catchUpTimer?: ReturnType<typeof setTimeout>;
  resolve: (info: types.TickInfo) => void;
  reject: (error: TickarenaError) => void;
}

interface UnresolvedCommand {
  resolve: (outcome: CommandOutcome) => void;
  savedTick?: number;
}

/**
 * One participant's connection to an arena; see joinArena(). It reconnects by itself, and each
 * command is applied at most once. The promise of a command never rejects.
 */
export class Arena extends WorldView {
  readonly id: number;
  readonly name: string;
  readonly role: types.Role;
  /** The name that the teacher's roster shows; empty if none was given. */
  readonly participantName: string;
  /** Join with this token instead of the link's to be the same participant again. */
  readonly identityToken: string;

  protected readonly connection: ArenaConnection;
  private readonly listeners: Listeners = {
    tick: new Set(),
    status: new Set(),
    pending: new Set(),
    close: new Set(),
  };
  private readonly commands = new Map<number, UnresolvedCommand>();
  private gatewayUrls: string[];
  private isRejoining = false;
  /** Consecutive joins that refused the token while no router answered. */
  private tokenRejectionCount = 0;
  private newestTick: types.TickInfo = {
    tick: 0,
    stateHash: "",
    viewHash: "",
    isSnapshot: true,
    generation: 0,
  };
  private newestStepCount = 0;
  private tickReceivedAt = Infinity;
  private tickWaiters: TickWaiter[] = [];
  private readonly deadlineWaiters: (() => void)[] = [];
  private participant = 0;
  private hasSensors = false;
  private reportedStatus: types.ArenaStatus = "connecting";
  private closure?: { error?: TickarenaError };
  private closeTimer?: ReturnType<typeof setTimeout>;
  private resolveSessionWaiter?: () => void;

  /** @internal */
  constructor(
    readonly baseUrl: string,
    join: Omit<JoinResponse, "routerUrls">,
    openConnection: (listener: (event: CoreEvent) => void) => ArenaConnection,
  ) {
    super();
    this.id = join.arenaId;
    this.name = join.arenaName;
    this.role = join.role;
    this.participantName = join.name;
    this.identityToken = join.token;
    this.connection = openConnection((event) => {
      this.handleEvent(event);
      this.disconnectIfSettled();
    });
    this.gatewayUrls = join.gatewayUrls;
  }

  /** Exact at the time of reading, even if the event loop was blocked. */
  get status(): types.ArenaStatus {
    const status = this.closure ? "failed" : this.connection.getStatus();
    return status === "failed" ? "closed" : (status as types.ArenaStatus);
  }

  /** How long a live view stays live without another tick, for a copy of it in another thread. */
  getLiveDurationMs(): number {
    return this.connection.getLiveDurationMs();
  }

  /** The tick that the view shows. */
  get tickInfo(): types.TickInfo {
    return this.newestTick;
  }

  /** The ticks since the join in which the world stepped: simulated time, which a pause stops. */
  get stepCount(): number {
    return this.newestStepCount;
  }

  /** The `ownerId` of this participant's bodies; 0 for a spectator. */
  get participantId(): number {
    return this.participant;
  }

  /** Why a WebSocket last failed. Browsers do not reveal it. */
  get socketError(): TickarenaError | undefined {
    return this.connection.socketError;
  }

  /** Returns a function that removes `listener`. */
  on<Name extends keyof ArenaEvents>(name: Name, listener: (value: ArenaEvents[Name]) => void) {
    checkEventName(name);
    this.listeners[name].add(listener);
    return () => void this.listeners[name].delete(listener);
  }

  /**
   * Resolves once the view has advanced by `tickCount` ticks, and rejects if the client closes.
   * Ticks are never queued for the caller, so a slow control loop reads the newest state.
   */
  waitForTick(tickCount = 1): Promise<types.TickInfo> {
    checkNumber("tickCount", tickCount);
    const targetTick = this.newestTick.viewHash ? this.newestTick.tick + tickCount : 0;
    const elapsedMs = performance.now() - this.tickReceivedAt;
    const dueTickCount = Math.floor((elapsedMs * TICKS_PER_SECOND) / 1000);
    const catchUpTick = this.newestTick.tick + dueTickCount - 1;
    return new Promise((resolve, reject) => {
      if (this.closure) {
        reject(this.getClosureError());
      } else {
        this.tickWaiters.push({ targetTick, catchUpTick, resolve, reject });
      }
    });
  }

  /** As waitForTick(), but in simulated time, like `durationTicks`: a pause does not count. */
  waitForSteps(stepCount = 1): Promise<types.TickInfo> {
    return waitForSteps(this, stepCount);
  }

  /**
   * Resolves at the last moment at which a command still reaches a tick, and at most 30 times per
   * second. Input that is sampled then does not wait for the tick. Rejects if the client closes.
   */
  async waitForInputDeadline(): Promise<void> {
    if (!this.closure) {
      this.connection.requestInputDeadline();
      await new Promise<void>((resolve) => this.deadlineWaiters.push(resolve));
    }
    if (this.closure) {
      throw this.getClosureError();
    }
  }

  /** @internal Resolves once `participantId` is known, and rejects if the client has closed. */
  async waitForSession(): Promise<void> {
    if (!this.closure && this.role !== "spectator" && this.participant === 0) {
      await new Promise<void>((resolve) => (this.resolveSessionWaiter = resolve));
    }
    if (this.closure) {
      throw this.getClosureError();
    }
  }

  /** Skips any backlog and continues from a current snapshot. */
  resync(): void {
    this.connection.requestSnapshot();
  }

  /** Earlier commands are still delivered, for up to 5 s, and their promises tell the outcome. */
  close(): void {
    this.shutDown();
  }

  getRover(): types.Body | undefined {
    return this.getBody(0);
  }

  /** The distance from the rover's center to the next body at `angle` from its heading. */
  measureRange(angle = 0, rangeMax = 100): number {
    checkNumber("angle", angle);
    checkNumber("rangeMax", rangeMax);
    const rover = this.getRover();
    const hit = rover && this.castRay(rover, rover.angle + angle, rangeMax, rover.id);
    return hit?.distance ?? rangeMax;
  }

  /** Asks a server for names, masses and joint positions. Too slow to call at every tick. */
  fetchDetails(): Promise<types.ObjectDetails> {
    const endpoint = { baseUrl: this.baseUrl, token: this.identityToken };
    return retryRequest(
      () => requestJson(endpoint, "GET", `/v1/arenas/${this.id}/objects`),
      performance.now() + DETAILS_TIMEOUT_MS,
    );
  }

  /** Starts exact readings of this participant's rover at every tick, or changes their options. */
  enableSensors({ angles = [], rangeMax = 10 }: types.SensorOptions = {}): void {
    this.connection.enableSensors(angles, rangeMax);
    this.hasSensors = true;
  }

  disableSensors(): void {
    this.connection.disableSensors();
    this.hasSensors = false;
  }

  /** The newest reading, unless there is no rover or it is over 6 ticks older than the view. */
  getReading(): types.SensorReading | undefined {
    const row = this.runQuery("get_reading");
    if (row.length === 0) {
      return undefined;
    }
    const [tick, roverId, x, y, angle, velocityX, velocityY, angularVelocity, ...rays] = row;
    const ranges = Array.from({ length: rays.length / 2 }, (_, index) => ({
      bodyId: rays[2 * index],
      distance: rays[2 * index + 1],
    }));
    return { tick, roverId, x, y, angle, velocityX, velocityY, angularVelocity, ranges };
  }

  /** Waits for `tickCount` ticks, and then until getReading() has a result. */
  async waitForReading(tickCount = 1): Promise<types.SensorReading> {
    for (let count = tickCount; this.hasSensors; count = 1) {
      await this.waitForTick(count);
      const reading = this.getReading();
      if (reading) {
        return reading;
      }
    }
    throw new TickarenaError("invalid_argument", "waitForReading() needs enableSensors()");
  }

  /** Creates this participant's rover unless it exists. */
  claimRover(options?: types.CommandOptions) {
    return this.sendCommand("claim_rover", options || {});
  }

  drive(options: types.DriveOptions) {
    return this.sendCommand("drive", options, { durationTicks: DEFAULT_DURATION_TICKS });
  }

  /**
   * Drives a distance or turns, and stops. The outcome follows the end: "failed" with the code
   * "blocked", or "interrupted" by another drive or move, a reset or a return to the start.
   */
  moveRover(options: types.MoveOptions) {
    return this.sendCommand("move", options);
  }

  /** @internal Lets the wheel speeds of a Robot expire. It sends nothing. */
  endRepetition(): void {
    void this.sendCommand("end_repetition");
  }

  applyForce(options: types.ForceOptions) {
    return this.sendCommand("force", options, { durationTicks: DEFAULT_DURATION_TICKS });
  }

  /** Steers a body to a point, whatever its mass. A zero force releases it. */
  dragBody(options: types.DragOptions) {
    return this.sendCommand("drag", options, { durationTicks: DEFAULT_DURATION_TICKS });
  }

  spawnBody(options: types.SpawnOptions) {
    return this.sendCommand("spawn", options);
  }

  createJoint(options: types.JointOptions) {
    return this.sendCommand("joint", options);
  }

  removeBody(bodyId: number, options?: types.CommandOptions, ids?: Iterable<number>) {
    return this.sendCommand("remove_body", selectOptions(options, ids), { bodyId });
  }

  removeJoint(jointId: number, options?: types.CommandOptions, ids?: Iterable<number>) {
    return this.sendCommand("remove_joint", selectOptions(options, ids), { jointId });
  }

  /** Puts the rover at its start, at rest and without joints. A teacher may name any rover. */
  returnRover(options?: types.CommandOptions & { bodyId?: number }) {
    return this.sendCommand("return_rover", options);
  }

  /** Runs the motor of a revolute or prismatic joint at a speed, or moves it to a target. */
  setMotor(jointId: number, options: types.MotorOptions) {
    return this.sendCommand("set_motor", options, { jointId });
  }

  /** Holds the nearest body within the gripper's reach, whose id the outcome has, or releases it. */
  setGripper(isClosed: boolean, options?: types.CommandOptions) {
    return this.sendCommand("set_gripper", options || {}, { isClosed });
  }

  // The commands below need the teacher role.

  /** Restores the scene, as resetWorld() does, and starts the countdown of the match's next round. */
  startRound(options?: types.CommandOptions) {
    return this.sendCommand("start_round", options || {});
  }

  endRound(options?: types.CommandOptions) {
    return this.sendCommand("end_round", options || {});
  }

  /** @internal Api.adjustScore() as a command, which applies once. `teamNumber` counts from 1. */
  adjustScore(options: {
    round: number;
    participantId?: number;
    teamNumber?: number;
    amount: number;
  }) {
    return this.sendCommand("adjust_score", options);
  }

  setPaused(isPaused: boolean, options?: types.CommandOptions) {
    return this.sendCommand("set_paused", options || {}, { isPaused });
  }

  /** Steps a paused world once. */
  stepOnce(options?: types.CommandOptions) {
    return this.sendCommand("single_step", options || {});
  }

  /** Restores the scene. All bodies, rovers included, get new ids. */
  resetWorld(options?: types.CommandOptions) {
    return this.sendCommand("reset", options || {});
  }

  setSpawnLocked(isLocked: boolean, options?: types.CommandOptions) {
    return this.sendCommand("set_spawn_locked", options || {}, { isLocked });
  }

  /** Removes a participant's rover, bodies and joints. `isBlocked` fails their later commands. */
  removeParticipant(participantId: number, isBlocked = true, options?: types.CommandOptions) {
    return this.sendCommand("remove_participant", options || {}, { participantId, isBlocked });
  }

  setPermissions(permissions: types.Permissions) {
    return this.sendCommand("set_permissions", permissions);
  }

  protected runQuery(name: string, ...values: number[]): Float64Array {
    return this.connection.runQuery(name, ...values);
  }

  protected trackCommand(id: number): Promise<CommandOutcome> {
    return new Promise((resolve) => this.commands.set(id, { resolve }));
  }

  protected isUnresolved(id: number): boolean {
    return this.commands.has(id);
  }

  private sendCommand(name: string, options: unknown = {}, defaults = {}): Promise<CommandOutcome> {
    if (this.closure) {
      const { code, message } = this.getClosureError();
      return Promise.resolve({ status: "refused", code, message });
    }
    if (typeof options !== "object") {
      const message = `options must be an object of named fields, not a ${typeof options}`;
      return Promise.resolve({ status: "refused", code: "invalid_argument", message });
    }
    const ownOptions = copyCommandOptions(options, name) as object | null;
    const { tick = 0, ...fields }: types.CommandOptions = { ...defaults, ...ownOptions };
    if (typeof tick !== "number") {
      const message = `tick must be a number, not ${tick === null ? "null" : `a ${typeof tick}`}`;
      return Promise.resolve({ status: "refused", code: "invalid_argument", message });
    }
    const id = this.connection.submitCommand(formatCommand(name, fields), tick);
    return this.trackCommand(id);
  }

  private handleEvent(event: CoreEvent): void {
    switch (event.type) {
      case "tick": {
        const { tick, stateHash, viewHash, isSnapshot, generation } = event;
        // A snapshot that rewinds the view counts as one further tick.
        const rewoundTickCount = tick < this.newestTick.tick ? this.newestTick.tick - tick + 1 : 0;
        this.tickWaiters.forEach((waiter) => (waiter.targetTick -= rewoundTickCount));
        this.newestTick = { tick, stateHash, viewHash, isSnapshot, generation };
        this.newestStepCount = event.stepCount;
        this.tickReceivedAt = performance.now();
        this.tokenRejectionCount = 0;
        this.resolveTickWaiters();
        this.emitEvent("tick", this.newestTick);
        // The core reports no end of a stale period that began and ended between two of its polls.
        return this.reportedStatus === "live" ? undefined : this.reportStatus();
      }
      case "status":
        return this.reportStatus();
      case "rejoin":
        return void this.refreshAddresses();
      case "deadline":
        return this.deadlineWaiters.splice(0).forEach((resolve) => resolve());
      case "participant":
        this.participant = event.participantId;
        return this.resolveSessionWaiter?.();
      case "pending":
        return this.emitEvent("pending", undefined);
      case "acknowledged":
        Object.assign(this.commands.get(event.id) ?? {}, { savedTick: event.tick });
        return;
      case "applied":
        return this.resolveCommand(event.id, getAppliedOutcome(event));
      case "refused": {
        const { id, code, message } = event;
        return this.resolveCommand(id, { status: "refused", code, message });
      }
      case "unresolved":
        return this.resolveCommand(event.id, { status: "unresolved", code: "outcome_unknown" });
      case "failed":
        return this.shutDown(new TickarenaError(event.code, event.message));
    }
  }

  private reportStatus(): void {
    const { status } = this;
    if (status !== "closed" && status !== this.reportedStatus) {
      this.reportedStatus = status;
      this.emitEvent("status", status);
    }
  }

  private resolveTickWaiters(): void {
    const { tick } = this.newestTick;
    this.tickWaiters = this.tickWaiters.filter((waiter) => {
      if (tick < waiter.targetTick) {
        return true;
      }
      if (tick < waiter.catchUpTick) {
        waiter.catchUpTimer ??= setTimeout(() => {
          waiter.catchUpTick = 0;
          this.resolveTickWaiters();
        }, CATCH_UP_TIMEOUT_MS);
        return true;
      }
      clearTimeout(waiter.catchUpTimer);
      // Frames that have already arrived are applied before the caller runs.
      scheduleTask(() => waiter.resolve(this.newestTick));
      return false;
    });
  }

  private getClosureError(): TickarenaError {
    return this.closure?.error ?? new TickarenaError("unavailable", "the client is closed");
  }

  private resolveCommand(id: number, outcome: CommandOutcome): void {
    this.commands.get(id)?.resolve(outcome);
    this.commands.delete(id);
  }

  private emitEvent<Name extends keyof ArenaEvents>(name: Name, value: ArenaEvents[Name]): void {
    if (this.closure && (name === "tick" || name === "pending")) {
      return;
    }
    for (const listener of [...this.listeners[name]]) {
      try {
        listener(value);
      } catch (error) {
        // Reported as uncaught, without leaving the core's other events unhandled.
        queueMicrotask(() => {
          throw error;
        });
      }
    }
  }

  /** Asks the link's gateway, and then the others, for the current server addresses. */
  private async refreshAddresses(): Promise<void> {
    if (this.isRejoining) {
      return;
    }
    this.isRejoining = true;
    const baseUrls = this.gatewayUrls.map((url) => url.replace(/^ws(.*)\/v1\/.*$/, "http$1"));
    for (const baseUrl of new Set([this.baseUrl, ...baseUrls])) {
      try {
        const link = { baseUrl, token: this.identityToken, arenaId: this.id };
        const join = await requestJoin(link, REJOIN_TIMEOUT_MS);
        this.gatewayUrls = join.gatewayUrls;
        this.tokenRejectionCount = 0;
        this.connection.setCredentials(join);
        break;
      } catch (error) {
        // Any other error may come from a captive portal or a proxy, or precede a restore.
        const isFinal = dependsOnKeyOrClock(error)
          ? this.status === "connecting" && ++this.tokenRejectionCount >= TOKEN_REJECTION_COUNT_MAX
          : isTokenError(error);
        if (isFinal) {
          this.shutDown(error as TickarenaError);
        }
        if (this.closure) {
          break;
        }
      }
    }
    this.isRejoining = false;
  }

  private shutDown(error?: TickarenaError): void {
    if (error) {
      this.disconnect();
    }
    if (this.closure) {
      return;
    }
    this.closure = { error };
    this.closeTimer = setTimeout(() => this.disconnect(), CLOSE_TIMEOUT_MS);
    this.disconnectIfSettled();
    this.resolveSessionWaiter?.();
    this.deadlineWaiters.splice(0).forEach((resolve) => resolve());
    this.tickWaiters.splice(0).forEach(({ reject }) => reject(this.getClosureError()));
    this.emitEvent("status", "closed");
    this.emitEvent("close", error);
  }

  /** A closed client stays connected until each of its commands is saved or refused. */
  private disconnectIfSettled(): void {
    if (
      this.closure &&
      [...this.commands.values()].every(({ savedTick }) => savedTick !== undefined)
    ) {
      this.disconnect();
    }
  }

  protected disconnect(): void {
    clearTimeout(this.closeTimer);
    this.connection.close();
    for (const [id, { savedTick: tick }] of this.commands) {
      this.resolveCommand(id, tick ? { status: "saved", tick } : { status: "unresolved" });
    }
  }
}

/** As a callback of `ids.map()` or `ids.forEach()`, a command gets an index in place of `options`. */
function selectOptions(options?: types.CommandOptions, ids?: Iterable<number>) {
  return (!ids && options) || {};
}

function getAppliedOutcome({
  tick,
  status,
  value,
}: CoreEvent & { type: "applied" }): CommandOutcome {
  if (status === undefined) {
    return { status: "saved", tick };
  }
  return status === "ok"
    ? { status: "applied", tick, id: value }
    : { status: "failed", tick, code: status };
}
