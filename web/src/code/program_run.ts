import type { Arena, CommandOutcome, TickarenaError } from "tickarena";
import type { SimulationClock } from "../practice";
import { HeldCommands } from "./held_commands";
import { ProgramSandbox } from "./program_sandbox";
import {
  FORWARDED_METHODS,
  type OutputLine,
  type PageMessage,
  type Program,
  type ViewCopy,
  type WorkerMessage,
} from "./protocol";

/** After this time, the output says why a run has not started or stopped yet. */
const BRAKE_NOTICE_DELAY_MS = 3000;
/** In practice, further calls that need no step wait for one, so a loop of them lets time pass. */
const IMMEDIATE_RESULT_COUNT_MAX = 16;

function copyView(arena: Arena, sensorParameters?: string): ViewCopy {
  const liveUntil = Date.now() + arena.getLiveDurationMs();
  const { id, name, role, participantId, participantName, status, tickInfo, stepCount } = arena;
  const fields = { id, name, role, participantId, participantName, status, tickInfo, stepCount };
  const [reading, queries] = [arena.getReading(), arena.copyQueries()];
  return { fields, copiedAt: Date.now(), liveUntil, reading, sensorParameters, queries };
}

/** One run of a program, in a worker, as the page's participant. */
export class ProgramRun {
  private sandbox?: ProgramSandbox;
  private listenerRemovers: (() => void)[] = [];
  private readonly heldCommands: HeldCommands;
  /** They follow the next view, so that a program finds the body that it has just spawned. */
  private readonly results: PageMessage[] = [];
  /** Only one view is in transit, so a busy program accumulates none. */
  private isViewInTransit = false;
  private isViewOutdated = false;
  private sensorParameters?: string;
  /** Of the messages to the worker, without barriers. */
  private messageCount = 0;
  /** Since the last tick, of the calls that ended in the tick in which they began. */
  private immediateResultCount = 0;
  /** The results beyond IMMEDIATE_RESULT_COUNT_MAX. */
  private readonly nextTickResults: PageMessage[] = [];
  /** In practice, the steps before this run, which its views omit. */
  private earlierStepCount = 0;
  /** "idle": the program has reacted to every message, and waits for the next step. */
  private phase: "loading" | "running" | "awaitingBarrier" | "idle" = "loading";
  /** Set when the program ends. Resolves once the run sends no further command. */
  private completion?: Promise<void>;

  /**
   * The program starts after `previousCompletion`, so that no earlier brake replaces its drive.
   * `clock`, that of a simulated `arena`, steps only while the program waits, so that runs repeat.
   */
  constructor(
    private readonly arena: Arena,
    program: Program,
    private readonly previousCompletion: Promise<void>,
    private readonly printLine: (line: OutputLine) => void,
    private readonly onEnd: () => void,
    private readonly clock?: SimulationClock,
  ) {
    this.heldCommands = new HeldCommands(arena);
    void this.waitForBrake(previousCompletion).then(
      () => this.completion ?? this.startRun(program),
    );
  }

  stop(): Promise<void> {
    if (!this.completion) {
      const braking = this.abortRun();
      void this.waitForBrake(braking).then(() =>
        this.printLine({ level: "status", text: "Stopped." }),
      );
      return braking;
    }
    return this.completion;
  }

  private startRun(program: Program): void {
    const { arena } = this;
    const failWithText = (text: string) => this.failRun({ level: "error", text });
    const reportClosure = () =>
      failWithText("Stopped. This page is no longer connected to the arena.");
    if (arena.status === "closed") {
      return reportClosure();
    }
    this.sandbox = new ProgramSandbox((message) => this.handleMessage(message), failWithText);
    this.listenerRemovers = [
      arena.on("tick", () => this.handleTick()),
      arena.on("status", () => this.sendView()),
      arena.on("close", reportClosure),
    ];
    if (this.clock) {
      this.clock.requestStep = () => this.requestStep();
      this.earlierStepCount = arena.stepCount - this.clock.initialStepCount;
      this.listenerRemovers.push(() => delete this.clock?.requestStep);
    }
    this.sendMessage({ type: "start", ...program });
    this.sendView();
  }

  private async waitForBrake(braking: Promise<void>): Promise<void> {
    const notice = { level: "status", text: "Waiting for the rover to brake…" } as const;
    const timer = setTimeout(() => this.printLine(notice), BRAKE_NOTICE_DELAY_MS);
    await braking;
    clearTimeout(timer);
  }

  /** The last commands of a program that has finished keep their duration. */
  private finishRun(): void {
    this.completion = Promise.resolve();
    this.endRun();
    this.printLine({ level: "status", text: "Finished." });
  }

  private failRun(error: OutputLine): void {
    void this.abortRun();
    this.printLine(error);
  }

  private abortRun(): Promise<void> {
    this.endRun();
    this.completion = this.previousCompletion.then(() => this.heldCommands.cancelCommands());
    return this.completion;
  }

  private endRun(): void {
    this.sandbox?.terminateWorker();
    this.listenerRemovers.forEach((removeListener) => removeListener());
    this.arena.disableSensors();
    this.arena.endRepetition();
    this.onEnd();
  }

  private sendMessage(message: PageMessage): void {
    this.messageCount++;
    this.phase = this.phase === "idle" ? "running" : this.phase;
    this.sandbox?.sendMessage(message);
  }

  /** Returns true once for each barrier that finds the program idle. */
  private requestStep(): boolean {
    if (this.phase === "running" && !this.isViewInTransit) {
      this.phase = "awaitingBarrier";
      this.sandbox?.sendMessage({ type: "barrier", messageCount: this.messageCount });
    }
    const isIdle = this.phase === "idle";
    this.phase = isIdle ? "running" : this.phase;
    return isIdle;
  }

  private handleTick(): void {
    this.immediateResultCount = 0;
    this.results.push(...this.nextTickResults.splice(0));
    this.sendView();
  }

  private sendView(): void {
    this.isViewOutdated = this.isViewInTransit;
    if (!this.isViewInTransit) {
      this.isViewInTransit = true;
      const view = copyView(this.arena, this.sensorParameters);
      view.fields = { ...view.fields, stepCount: view.fields.stepCount - this.earlierStepCount };
      // While the clock waits for the program, no view becomes outdated.
      this.sendMessage({ type: "view", view: this.clock ? { ...view, copiedAt: Infinity } : view });
      this.results.splice(0).forEach((result) => this.sendMessage(result));
    }
  }

  private handleMessage(message: WorkerMessage): void {
    switch (message.type) {
      case "loaded":
        this.phase = "running";
        return;
      case "barrier":
        this.phase = message.messageCount === this.messageCount ? "idle" : "running";
        return this.clock?.runDueSteps();
      case "viewReceived":
        this.isViewInTransit = false;
        return this.isViewOutdated || message.isOutdated
          ? this.sendView()
          : this.clock?.runDueSteps();
      case "call":
        return void this.callArena(message);
      case "output":
        return this.printLine(message.line);
      case "exit":
        return message.error ? this.failRun(message.error) : this.finishRun();
    }
  }

  private async callArena({ callId, method, parameters }: WorkerMessage & { type: "call" }) {
    // A program can post any message itself.
    if (!FORWARDED_METHODS.includes(method)) {
      return;
    }
    const { tick } = this.arena.tickInfo;
    let message: PageMessage;
    try {
      const result: unknown = Reflect.apply(this.arena[method], this.arena, parameters);
      if (method === "enableSensors") {
        this.sensorParameters = JSON.stringify(parameters);
      } else if (method === "moveRover") {
        // A zero drive also ends a move.
        this.heldCommands.addCommand("drive", {}, result as Promise<CommandOutcome>);
      } else if (method === "drive" || method === "applyForce" || method === "dragBody") {
        this.heldCommands.addCommand(
          // A zero force also cancels a drag.
          method === "drive" ? method : "applyForce",
          parameters[0] ?? {},
          result as Promise<CommandOutcome>,
        );
      }
      message = { type: "result", callId, value: await result };
    } catch (error) {
      const { message: text, code } = error as Partial<TickarenaError>;
      message = { type: "result", callId, error: text, code };
    }
    if (
      this.clock &&
      this.arena.tickInfo.tick === tick &&
      ++this.immediateResultCount > IMMEDIATE_RESULT_COUNT_MAX
    ) {
      return void this.nextTickResults.push(message);
    }
    this.results.push(message);
    this.sendView();
  }
}
