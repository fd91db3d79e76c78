import pythonWasmUrl from "@micropython/micropython-webassembly-pyscript/micropython.wasm?url";
import { createElement } from "../dom";
import workerUrl from "./program_worker.ts?worker&url";
import type { PageMessage, PythonFiles, WorkerMessage } from "./protocol";
import pythonScriptUrl from "./python_runtime.ts?worker&url";

const HEARTBEAT_INTERVAL_MS = 1000;
/** Heartbeats are counted, not timed, so that a frozen or throttled page reports no crash. */
const MISSED_HEARTBEAT_COUNT_MAX = 8;
const START_FAILURE_TEXT = "The program could not be started. Try again.";
/** The parameter lets the browser cache the frame for this page, whose gateway may go down. */
const FRAME_URL = `program_frame.html?page=${performance.timeOrigin}`;

let workerScript: string | undefined;

async function fetchWorkerScript(): Promise<string | undefined> {
  const response = await fetch(workerUrl);
  return response.ok ? response.text() : undefined;
}

export async function fetchPythonFiles(): Promise<PythonFiles> {
  const responses = await Promise.all([fetch(pythonScriptUrl), fetch(pythonWasmUrl)]);
  const failure = responses.find(({ ok }) => !ok);
  if (failure) {
    throw new Error(`${failure.url} has status=${failure.status}`);
  }
  return { script: await responses[0].text(), wasmFile: await responses[1].arrayBuffer() };
}

function loadFrame(frame: HTMLIFrameElement): Promise<unknown> {
  frame.sandbox.add("allow-scripts");
  return new Promise((resolve) => (document.body.appendChild(frame).onload = resolve));
}

/** Afterwards no run needs the page's gateway. A run repeats what has failed here. */
export async function preloadSandbox(): Promise<void> {
  const frame = createElement("iframe", { src: FRAME_URL, hidden: true });
  [workerScript] = await Promise.all([
    fetchWorkerScript().catch(() => undefined),
    loadFrame(frame),
  ]);
  frame.remove();
}

/**
 * The worker of one program, in a sandboxed frame. The frame's opaque origin has no storage, and
 * Chromium gives it a separate process, so that the page survives a program that exhausts its memory.
 */
export class ProgramSandbox {
  private readonly frame = createElement("iframe", { src: FRAME_URL, hidden: true });
  private readonly workerChannel = new MessageChannel();
  private readonly heartbeatChannel = new MessageChannel();
  private heartbeatTimer?: ReturnType<typeof setInterval>;
  private isTerminated = false;

  constructor(
    onMessage: (message: WorkerMessage) => void,
    private readonly onFailure: (text: string) => void,
  ) {
    this.workerChannel.port1.onmessage = ({ data }: MessageEvent<WorkerMessage>) =>
      this.isTerminated || onMessage(data);
    this.startWorker().catch(() => this.reportFailure(START_FAILURE_TEXT));
  }

  /** Messages are queued until the worker has started. */
  sendMessage(message: PageMessage): void {
    this.workerChannel.port1.postMessage(message);
  }

  terminateWorker(): void {
    this.isTerminated = true;
    clearInterval(this.heartbeatTimer);
    this.workerChannel.port1.close();
    this.heartbeatChannel.port1.close();
    this.frame.remove();
  }

  private reportFailure(text: string): void {
    if (!this.isTerminated) {
      this.onFailure(text);
    }
  }

  private async startWorker(): Promise<void> {
    // The frame has no network access.
    const script = (workerScript ??= await fetchWorkerScript());
    if (!script || this.isTerminated) {
      return this.reportFailure(START_FAILURE_TEXT);
    }
    await loadFrame(this.frame);
    const ports = [this.workerChannel.port2, this.heartbeatChannel.port2];
    this.frame.contentWindow?.postMessage(script, "*", ports);
    this.startHeartbeats();
  }

  /** No event reports the crash of a frame. Its own thread answers while the program computes. */
  private startHeartbeats(): void {
    const port = this.heartbeatChannel.port1;
    let missedCount = 0;
    let failureText = START_FAILURE_TEXT;
    port.onmessage = ({ data: isRunning }: MessageEvent<boolean>) => {
      missedCount = 0;
      failureText = "The program crashed. It has probably run out of memory.";
      if (!isRunning) {
        this.reportFailure(START_FAILURE_TEXT);
      }
    };
    const sendHeartbeat = () =>
      missedCount++ < MISSED_HEARTBEAT_COUNT_MAX
        ? port.postMessage(null)
        : this.reportFailure(failureText);
    sendHeartbeat();
    this.heartbeatTimer = setInterval(sendHeartbeat, HEARTBEAT_INTERVAL_MS);
  }
}
