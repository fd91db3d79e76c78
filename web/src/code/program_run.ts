import type { Arena } from "tickarena";
import {
  FORWARDED_METHODS,
  type OutputLine,
  type PageMessage,
  type ViewCopy,
  type WorkerMessage,
} from "./protocol";

function copyView(arena: Arena): ViewCopy {
  const { id, name, role, participantId, participantName, status, tickInfo } = arena;
  const fields = { id, name, role, participantId, participantName, status, tickInfo };
  return { fields, reading: arena.getReading(), queries: arena.copyQueries() };
}

/** One run of a program, in a worker, as the page's participant. */
export class ProgramRun {
  private readonly worker = new Worker(new URL("./program_worker.ts", import.meta.url));
  private readonly listenerRemovers: (() => void)[];
  /** They follow the next view, so that a program finds the body that it has just spawned. */
  private readonly results: PageMessage[] = [];
  /** Only one view is in transit, so a busy program accumulates none. */
  private isViewInTransit = false;
  private isViewOutdated = false;
  private hasDriven = false;
  private hasEnded = false;

  constructor(
    private readonly arena: Arena,
    source: string,
    private readonly printLine: (line: OutputLine) => void,
    private readonly onEnd: () => void,
  ) {
    this.worker.onmessage = ({ data }: MessageEvent<WorkerMessage>) =>
      this.hasEnded || this.handleMessage(data);
    this.worker.onerror = () =>
      this.endRun({ level: "error", text: "The program could not be started. Try again." });
    this.listenerRemovers = [
      arena.on("tick", () => this.sendView()),
      arena.on("status", () => this.sendView()),
      arena.on("close", () => this.stop()),
    ];
    this.sendMessage({ type: "start", source, view: copyView(arena) });
  }

  stop(): void {
    if (this.hasEnded) {
      return;
    }
    if (this.hasDriven) {
      void this.arena.drive({ left: 0, right: 0 });
    }
    this.endRun({ level: "status", text: "Stopped." });
  }

  private endRun(lastLine: OutputLine): void {
    this.hasEnded = true;
    this.worker.terminate();
    this.listenerRemovers.forEach((removeListener) => removeListener());
    this.arena.disableSensors();
    this.printLine(lastLine);
    this.onEnd();
  }

  private sendMessage(message: PageMessage): void {
    this.worker.postMessage(message);
  }

  private sendView(): void {
    this.isViewOutdated = this.isViewInTransit;
    if (!this.isViewInTransit) {
      this.isViewInTransit = true;
      this.sendMessage({ type: "view", view: copyView(this.arena) });
      this.results.splice(0).forEach((result) => this.sendMessage(result));
    }
  }

  private handleMessage(message: WorkerMessage): void {
    switch (message.type) {
      case "viewReceived":
        this.isViewInTransit = false;
        return this.isViewOutdated ? this.sendView() : undefined;
      case "call":
        return void this.callArena(message);
      case "output":
        return this.printLine(message.line);
      case "exit":
        return this.endRun(message.error ?? { level: "status", text: "Finished." });
    }
  }

  private async callArena({ callId, method, parameters }: WorkerMessage & { type: "call" }) {
    // A program can post any message itself.
    if (!FORWARDED_METHODS.includes(method)) {
      return;
    }
    this.hasDriven ||= method === "drive";
    try {
      const value: unknown = await Reflect.apply(this.arena[method], this.arena, parameters);
      this.results.push({ type: "result", callId, value });
    } catch (error) {
      this.results.push({ type: "result", callId, error: (error as Error).message });
    }
    this.sendView();
  }
}
