import { randomBytes } from "node:crypto";
import { readFile } from "node:fs/promises";
import NodeWebSocket from "ws";
import type { Socket, SocketListener } from "./socket.js";

export async function readWasmFile(): Promise<BufferSource> {
  return new Uint8Array(await readFile(new URL("./tickarena.wasm", import.meta.url)));
}

export function openSocket(url: string, listener: SocketListener): Socket {
  const socket = new NodeWebSocket(url, { perMessageDeflate: false });
  socket
    .on("open", listener.onOpen)
    .on("message", listener.onMessage)
    .on("close", listener.onClose);
  // A close event follows every error; without a listener the error would end the process.
  socket.on("error", () => undefined);
  // terminate() skips the closing handshake, which a frozen server would hold open for 30 s.
  return { send: (message) => socket.send(message), close: () => socket.terminate() };
}

/** Runs `callback` after the event loop has handled the input that is ready. */
export function scheduleTask(callback: () => void): void {
  setImmediate(callback);
}

export function generateSeed(): bigint {
  return randomBytes(8).readBigUInt64LE();
}

/** Returns the options of fetch() that send `blob` and report the fraction that was sent. */
export function trackUpload(blob: Blob, onUpload: (fraction: number) => void): RequestInit {
  const partBytes = 256 << 10;
  let offset = 0;
  const body = new ReadableStream<Uint8Array>({
    async pull(controller) {
      controller.enqueue(
        new Uint8Array(await blob.slice(offset, (offset += partBytes)).arrayBuffer()),
      );
      onUpload(Math.min(1, offset / blob.size));
      if (offset >= blob.size) {
        controller.close();
      }
    },
  });
  return { body, duplex: "half" } as RequestInit;
}
