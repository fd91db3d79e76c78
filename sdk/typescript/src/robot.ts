// Shared by the SDK and the web app's program worker, where Python and blocks call it too.
import type { Arena } from "./arena.js";
import { isInconclusive } from "./retry_rules.js";
import {
  type CommandOutcome,
  type MoveOptions,
  TickarenaError,
  TICKS_PER_SECOND,
} from "./types.js";
import { checkNumber } from "./waits.js";

/** By the bits red, green and blue, each set if that channel is at least half of its maximum. */
export const COLOR_NAMES = "black blue green cyan red magenta yellow white".split(" ");
const WHEEL_SPEED_MAX = 10;
/** 20 commands per second; the limit is 30. */
const COMMAND_INTERVAL_STEPS = 3;
/** The C++ core renews the drive. A rover whose client has gone stops driving after this time. */
const DRIVE_DURATION_TICKS = 40;
/** After this many reads in a row, one waits for a step, so that a polling loop lets time pass. */
const READ_COUNT_MAX = 16;
const RADIANS_PER_DEGREE = Math.PI / 180;

export type RobotArena = Pick<
  Arena,
  | "drive"
  | "getFloorColors"
  | "getRover"
  | "getScoreboard"
  | "measureRange"
  | "moveRover"
  | "participantId"
  | "setGripper"
  | "waitForSteps"
>;

/** The reads of Robot, without its waits. */
export class RobotSensors {
  constructor(private readonly arena: RobotArena) {}

  measureDistance(degrees = 0): number {
    checkNumber("degrees", degrees);
    return this.arena.measureRange(degrees * RADIANS_PER_DEGREE);
  }

  readFloorColor(sensor = 1): string {
    const colors = this.arena.getFloorColors();
    const color = colors[sensor - 1];
    if (color === undefined) {
      const message = `sensor=${sensor} is not one of this rover's ${colors.length} floor sensors`;
      throw new TickarenaError("invalid_argument", message);
    }
    const getBit = (offset: number) => Number(color !== null && color[offset] >= "8");
    return color === null ? "none" : COLOR_NAMES[4 * getBit(1) + 2 * getBit(3) + getBit(5)];
  }

  getX(): number {
    return this.getRover().x;
  }

  getY(): number {
    return this.getRover().y;
  }

  getHeading(): number {
    return this.getRover().angle / RADIANS_PER_DEGREE;
  }

  isPlaying(): boolean {
    const phase = this.arena.getScoreboard()?.phase;
    return !phase || (phase === "running" && this.findPlayer()?.status === "playing");
  }

  findPlayer() {
    const { participantId } = this.arena;
    return this.arena
      .getScoreboard()
      ?.players.find((player) => player.participantId === participantId && !player.isInherited);
  }

  private getRover() {
    const rover = this.arena.getRover();
    if (!rover) {
      throw new TickarenaError("not_found", "this participant has no rover");
    }
    return rover;
  }
}

/**
 * The beginner's API for the rover of an Arena or a Simulation. Await every call. Distances are in
 * meters, angles in counterclockwise degrees, and times in simulated seconds.
 */
export class Robot {
  /** The steps that count toward a following wait: those of setWheelSpeeds(), or a rounding error. */
  private creditedStepCount = 0;
  private readCount = 0;
  private readonly sensors: RobotSensors;

  constructor(private readonly arena: RobotArena) {
    this.sensors = new RobotSensors(arena);
  }

  /** Drives straight, backward if negative, and stops. False if it was blocked or interrupted. */
  driveDistance(distance: number, speed?: number): Promise<boolean> {
    return this.moveRover({ distance, speed });
  }

  /** Turns on the spot, to the left if positive. `speed` is in degrees per second. */
  turnDegrees(degrees: number, speed?: number): Promise<boolean> {
    return this.moveRover({ degrees, speed });
  }

  /** Turns the shorter way until getHeading() is `heading`. */
  turnToHeading(heading: number, speed?: number): Promise<boolean> {
    return this.moveRover({ heading, speed });
  }

  /** The wheels keep these speeds, in m/s, until the rover's next drive or move. */
  async setWheelSpeeds(left: number, right: number): Promise<void> {
    for (const [name, speed] of Object.entries({ left, right })) {
      checkNumber(name, speed);
      if (Math.abs(speed) > WHEEL_SPEED_MAX) {
        const message = `${name}=${speed} must be from -${WHEEL_SPEED_MAX} to ${WHEEL_SPEED_MAX}`;
        throw new TickarenaError("invalid_argument", message);
      }
    }
    await this.sendDrive(left, right, true);
  }

  stopWheels(): Promise<void> {
    return this.sendDrive(0, 0, false);
  }

  async waitSeconds(seconds: number): Promise<void> {
    checkNumber("seconds", seconds);
    const exactCount = Math.max(seconds, 0) * TICKS_PER_SECOND - this.creditedStepCount;
    const stepCount = Math.max(Math.round(exactCount), 0);
    await (stepCount > 0 ? this.waitForSteps(stepCount) : this.readSensor(() => undefined));
    this.creditedStepCount = stepCount - exactCount;
  }

  /** From the rover's center to the next body, at `degrees` from its heading; at most 100. */
  measureDistance(degrees?: number): Promise<number> {
    return this.readSensor(() => this.sensors.measureDistance(degrees));
  }

  /** One of COLOR_NAMES, or "none" for the bare floor. The scene's sensors count from 1. */
  readFloorColor(sensor?: number): Promise<string> {
    return this.readSensor(() => this.sensors.readFloorColor(sensor));
  }

  getX(): Promise<number> {
    return this.readSensor(() => this.sensors.getX());
  }

  getY(): Promise<number> {
    return this.readSensor(() => this.sensors.getY());
  }

  /** From -180 to 180. 0 is to the right, and 90 is up. */
  getHeading(): Promise<number> {
    return this.readSensor(() => this.sensors.getHeading());
  }

  /** Returns whether the gripper holds a body. */
  async closeGripper(): Promise<boolean> {
    await this.setGripper(true);
    return Boolean(this.sensors.findPlayer()?.heldBodyId);
  }

  openGripper(): Promise<void> {
    return this.setGripper(false);
  }

  /** Whether this rover plays in a running round. Always true in a scene without a match. */
  isPlaying(): Promise<boolean> {
    return this.readSensor(() => this.sensors.isPlaying());
  }

  async waitForRound(): Promise<void> {
    while (!(await this.isPlaying())) {
      await this.waitForSteps(1);
    }
  }

  private async sendDrive(left: number, right: number, isRepeated: boolean): Promise<void> {
    const options = { left, right, durationTicks: DRIVE_DURATION_TICKS, isRepeated };
    void this.arena.drive(options);
    await this.waitForSteps(COMMAND_INTERVAL_STEPS);
    this.creditedStepCount = COMMAND_INTERVAL_STEPS;
  }

  private async moveRover(options: MoveOptions): Promise<boolean> {
    this.creditedStepCount = this.readCount = 0;
    const outcome = await this.arena.moveRover(options);
    if (outcome.status === "refused") {
      throw new TickarenaError(outcome.code, outcome.message);
    }
    if (outcome.status !== "applied") {
      // A loop of moves that fail at once stays below the limit of commands.
      await this.waitForSteps(COMMAND_INTERVAL_STEPS);
    }
    return outcome.status === "applied";
  }

  /** Repeats the command until the world has carried it out or declined it. */
  private async setGripper(isClosed: boolean): Promise<void> {
    let outcome: CommandOutcome;
    do {
      await this.waitForSteps(COMMAND_INTERVAL_STEPS);
      outcome = await this.arena.setGripper(isClosed);
    } while (isInconclusive(outcome));
    if (outcome.status === "refused") {
      throw new TickarenaError(outcome.code, outcome.message);
    }
  }

  private async readSensor<Value>(read: () => Value): Promise<Value> {
    if (++this.readCount > READ_COUNT_MAX) {
      await this.waitForSteps(1);
    }
    return read();
  }

  private async waitForSteps(stepCount: number): Promise<void> {
    this.creditedStepCount = this.readCount = 0;
    await this.arena.waitForSteps(stepCount);
  }
}
