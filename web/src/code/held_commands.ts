import {
  type Arena,
  type CommandOutcome,
  type HoldOptions,
  isRetryable,
  TickarenaError,
} from "tickarena";

/** The longest drive. The brake is released earlier, once the rover rests. */
const BRAKE_DURATION_TICKS = 120;
/** A rover rests if its pose is the same after this many ticks. */
const REST_TICK_COUNT = 6;
const RETRY_DELAY_MS = 200;
/** A participant can hold at most 16. The least recently sent one makes room for a further one. */
const HOLD_COUNT_MAX = 32;

interface Hold extends HoldOptions {
  method: "drive" | "applyForce";
}

/** Records the drives and forces of a program, which outlast it unless they are canceled. */
export class HeldCommands {
  /** By method and body. */
  private readonly savedHolds = new Map<string, Hold>();
  private readonly pendingHolds = new Map<Promise<CommandOutcome>, Hold>();

  constructor(private readonly arena: Arena) {}

  /** The renewals of a drive with `isRepeated` can be applied, whatever the outcome of `command`. */
  addCommand(
    method: Hold["method"],
    options: HoldOptions & { isRepeated?: boolean },
    command: Promise<CommandOutcome>,
  ): void {
    const bodyId = options.bodyId === this.arena.getRover()?.id ? 0 : (options.bodyId ?? 0);
    this.pendingHolds.set(command, { method, bodyId, tick: options.tick || undefined });
    void command.then(({ status }) => {
      this.pendingHolds.delete(command);
      if (options.isRepeated || (status !== "refused" && status !== "failed")) {
        const key = getHoldKey({ method, bodyId });
        this.savedHolds.delete(key);
        this.savedHolds.set(key, { method, bodyId });
        [...this.savedHolds.keys()]
          .slice(0, -HOLD_COUNT_MAX)
          .forEach((oldKey) => this.savedHolds.delete(oldKey));
      }
    });
  }

  /** Resolves once none of the commands acts or is scheduled, or the arena has closed. */
  async cancelCommands(): Promise<void> {
    const scheduled = [...this.pendingHolds].filter(([, { tick }]) => tick);
    const holds = [...this.savedHolds.values(), ...this.pendingHolds.values()].map(
      ({ method, bodyId }): Hold => ({ method, bodyId }),
    );
    const movesRover = holds.some(({ bodyId }) => bodyId === 0);
    if (movesRover) {
      holds.unshift({ method: "drive", bodyId: 0 });
    }
    // A scheduled command is replaced within its own tick or, if that is refused, after it.
    await this.cancelHolds([...holds, ...scheduled.map(([, hold]) => hold)]);
    if (scheduled.length > 0) {
      await Promise.all(scheduled.map(([command]) => command));
      await this.cancelHolds(holds);
    }
    if (movesRover && !this.isPaused()) {
      // The wait rejects if the arena closes.
      await this.waitForRest().catch(() => undefined);
    }
    // In a paused world, the brake has to stay until the next steps.
    if (movesRover && !this.isPaused()) {
      await this.sendCancellation({ method: "drive", durationTicks: 1 });
    }
  }

  private async cancelHolds(holds: Hold[]): Promise<void> {
    const distinctHolds = new Map(holds.map((hold) => [getHoldKey(hold), hold]));
    const cancellations = [...distinctHolds.values()];
    const outcomes = await Promise.all(cancellations.map((hold) => this.sendCancellation(hold)));
    // In a paused world, only the cancellations above can have freed a hold for a brake.
    const remaining = cancellations.filter((_, index) => exceedsQuota(outcomes[index]));
    await Promise.all(remaining.map((hold) => this.sendCancellation(hold)));
  }

  /**
   * Sends a zero drive or force, and repeats it after a temporary refusal or an unknown outcome.
   * Returns the last outcome, or nothing if the arena has closed.
   */
  private async sendCancellation({
    method,
    ...options
  }: Hold): Promise<CommandOutcome | undefined> {
    while (this.arena.status !== "closed") {
      const outcome = await (method === "drive"
        ? this.arena.drive({ left: 0, right: 0, durationTicks: BRAKE_DURATION_TICKS, ...options })
        : this.arena.applyForce(options));
      // A brake is a further hold, which fits once another has expired. None expires in a pause.
      if (exceedsQuota(outcome) ? this.isPaused() : !needsRepetition(outcome, options)) {
        return outcome;
      }
      await new Promise((resolve) => setTimeout(resolve, RETRY_DELAY_MS));
    }
    return undefined;
  }

  private isPaused(): boolean {
    return this.arena.getProperties()?.isPaused ?? false;
  }

  /** Also ends in a paused world, where no pose changes. */
  private async waitForRest(): Promise<void> {
    const getPose = () => JSON.stringify(this.arena.getRover());
    for (let tickCount = 0; tickCount < BRAKE_DURATION_TICKS; tickCount += REST_TICK_COUNT) {
      const pose = getPose();
      await this.arena.waitForTick(REST_TICK_COUNT);
      if (getPose() === pose) {
        return;
      }
    }
  }
}

function exceedsQuota(outcome?: CommandOutcome): boolean {
  return outcome?.status === "failed" && outcome.code === "quota_exceeded";
}

function needsRepetition(outcome: CommandOutcome, { tick }: HoldOptions): boolean {
  return outcome.status === "refused"
    ? outcome.code === "suspended" ||
        (outcome.code === "tick_closed" && !tick) ||
        isRetryable(new TickarenaError(outcome.code, ""))
    : outcome.status === "unresolved";
}

function getHoldKey({ method, bodyId, tick }: Hold): string {
  return `${method} ${bodyId} ${tick}`;
}
