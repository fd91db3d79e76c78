import { generateSeed, openSocket } from "#platform";
import { createNetworkError, type JoinResponse } from "./http.js";
import type { Socket } from "./socket.js";
import type { ErrorCode, FailureCode, TickarenaError, TickInfo } from "./types.js";
import type { WasmInstance } from "./wasm.js";

/** The events of src/client/binding/binding.hpp that concern the application. */
export type CoreEvent =
  | ({ type: "tick"; stepCount: number } & TickInfo)
  | { type: "status" }
  | { type: "rejoin" }
  | { type: "deadline" }
  | { type: "participant"; participantId: number }
  | { type: "pending" | "unresolved"; id: number }
  | { type: "acknowledged"; id: number; tick: number }
  | { type: "applied"; id: number; tick: number; status?: FailureCode | "ok"; value: number }
  | { type: "refused"; id: number; code: ErrorCode; message: string }
  | { type: "failed"; code: ErrorCode; message: string };

type SocketEvent = { type: "connect" | "send" | "close"; socket: number };

const LINE_FEED = 10;
const POLL_INTERVAL_MAX_MS = 1000;
/** A larger gain of the wall clock on the monotonic clock means that the machine slept. */
const CLOCK_JUMP_MIN_MS = 50;
/** A hidden tab runs chained timers once per minute, but not one that a socket event has set. */
const TIMER_DELAY_MAX_MS = 100;

const decoder = new TextDecoder();

/** Gives the C++ client core its WebSockets, timers and clock. */
export class Connection {
  /** Why a socket last failed. A certificate error is never replaced. */
  socketError?: TickarenaError;

  private readonly client: number;
  private readonly sockets = new Map<number, Socket>();
  /** Taken from the core, and not yet passed to the listener. */
  private readonly events: CoreEvent[] = [];
  private timer?: ReturnType<typeof setTimeout>;
  private timerDeadline = Infinity;
  private wallClockLeadMax = Infinity;
  private isDispatchRequested = false;
  private isClosed = false;

  /** `listener` is never called from inside a method of this class. */
  constructor(
    private readonly wasm: WasmInstance,
    join: JoinResponse,
    private readonly listener: (event: CoreEvent) => void,
  ) {
    const sendsCommands = Number(join.role !== "spectator");
    const urls = join.routerUrls.join(" ");
    this.client = wasm.call("create_client", join.token, sendsCommands, urls, generateSeed());
    this.requestDispatch();
  }

  close(): void {
    this.isClosed = true;
    clearTimeout(this.timer);
    [...this.sockets.keys()].forEach((index) => this.closeSocket(index));
  }

  setCredentials(join: JoinResponse): void {
    this.wasm.call("set_credentials", this.client, join.token, join.routerUrls.join(" "));
    this.requestDispatch();
  }

  requestSnapshot(): void {
    this.wasm.call("request_snapshot", this.client, this.getTime());
    this.requestDispatch();
  }

  requestInputDeadline(): void {
    this.wasm.call("request_input_deadline", this.client, this.getTime());
    this.requestDispatch();
  }

  enableSensors(angles: readonly number[], rangeMax: number): void {
    this.requestDispatch();
    const bytes = new Uint8Array(Float64Array.from(angles).buffer);
    this.wasm.callOrThrow("enable_sensors", this.client, rangeMax, bytes);
  }

  disableSensors(): void {
    this.wasm.call("disable_sensors", this.client);
    this.requestDispatch();
  }

  /** Sends the command at once if possible. Returns the id that its events carry. */
  submitCommand(command: string, targetTick: number): number {
    this.requestDispatch();
    const id = this.wasm.call("submit_command", this.client, this.getTime(), command, targetTick);
    this.takeEvents();
    return id;
  }

  getStatus(): string {
    return this.wasm.callForText("get_status", this.client, this.getTime());
  }

  getLiveDurationMs(): number {
    return this.wasm.call("get_live_until", this.client) - this.getTime();
  }

  runQuery(name: string, ...values: number[]): Float64Array {
    return this.wasm.callForNumbers(name, this.client, ...values);
  }

  private getTime(): number {
    // Two readings bound the wall clock's lead, so that a preemption between them is no jump.
    const earlier = performance.now();
    const wallTime = Date.now();
    const now = performance.now();
    const jumpMs = wallTime - now - this.wallClockLeadMax;
    this.wallClockLeadMax = wallTime - earlier;
    if (jumpMs > CLOCK_JUMP_MIN_MS) {
      this.wasm.call("on_clock_suspended", this.client, now, jumpMs);
      this.requestDispatch();
    }
    return now;
  }

  private requestDispatch(): void {
    if (!this.isDispatchRequested) {
      this.isDispatchRequested = true;
      queueMicrotask(() => this.isDispatchRequested && this.dispatchEvents());
    }
  }

  /** Polls the core and handles its events. A listener that calls it requests another dispatch. */
  private dispatchEvents(now = this.getTime()): void {
    this.isDispatchRequested = false;
    if (this.isClosed) {
      return;
    }
    this.scheduleDispatch(this.wasm.exports.poll(this.client, now), now);
    this.takeEvents();
    for (let event; !this.isClosed && (event = this.events.shift());) {
      this.listener(event);
    }
  }

  /** Carries out the core's socket requests, and queues its other events. */
  private takeEvents(): void {
    const takeEvent = this.wasm.exports.take_event;
    for (let size; !this.isClosed && (size = takeEvent(this.client)) > 0;) {
      this.handleEvent(this.wasm.getOutput(this.client, size));
    }
  }

  /** Keeps an earlier timer, so that a deadline that recedes with every frame costs nothing. */
  private scheduleDispatch(deadline: number, now: number): void {
    if (deadline >= this.timerDeadline && now < this.timerDeadline + TIMER_DELAY_MAX_MS) {
      return;
    }
    clearTimeout(this.timer);
    this.timerDeadline = Math.min(deadline, performance.now() + POLL_INTERVAL_MAX_MS);
    this.timer = setTimeout(
      () => {
        this.timerDeadline = Infinity;
        this.dispatchEvents();
      },
      Math.max(0, Math.ceil(this.timerDeadline - performance.now())),
    );
  }

  private handleEvent(bytes: Uint8Array): void {
    const headerSize = bytes.indexOf(LINE_FEED);
    const payload = bytes.subarray(headerSize + 1);
    const event = JSON.parse(decoder.decode(bytes.subarray(0, headerSize))) as
      CoreEvent | SocketEvent;
    if (!("socket" in event)) {
      this.events.push("code" in event ? { ...event, message: decoder.decode(payload) } : event);
    } else if (event.type === "connect") {
      this.openSocket(event.socket, decoder.decode(payload));
    } else if (event.type === "send") {
      this.sockets.get(event.socket)?.send(payload.slice());
    } else {
      this.closeSocket(event.socket);
    }
  }

  private openSocket(index: number, url: string): void {
    this.closeSocket(index);
    const { exports } = this.wasm;
    let socket: Socket;
    const forward = (report: (now: number) => void) => {
      // `ws` emits the messages of one read without running microtasks in between, so a requested
      // dispatch, which may close this socket, has to run first.
      if (this.isDispatchRequested) {
        this.dispatchEvents();
      }
      if (this.sockets.get(index) === socket) {
        const now = this.getTime();
        report(now);
        this.dispatchEvents(now);
      }
    };
    try {
      socket = openSocket(url, {
        onOpen: () => forward((now) => exports.on_socket_opened(this.client, index, now)),
        onMessage: (message) =>
          forward((now) => {
            const pointer = this.wasm.copyInput(message);
            exports.on_socket_message(this.client, index, now, pointer, message.length);
          }),
        onClose: (error) =>
          forward((now) => {
            if (error && this.socketError?.code !== "bad_certificate") {
              this.socketError = createNetworkError(url, error);
            }
            exports.on_socket_closed(this.client, index, now);
            // No later event may come to replace a timer that a hidden tab delays.
            this.timerDeadline = Infinity;
          }),
      });
      this.sockets.set(index, socket);
    } catch {
      // An invalid URL, or one that the page's security policy blocks.
      exports.on_socket_closed(this.client, index, this.getTime());
      this.requestDispatch();
    }
  }

  private closeSocket(index: number): void {
    const socket = this.sockets.get(index);
    if (socket) {
      this.sockets.delete(index);
      socket.close();
    }
  }
}
