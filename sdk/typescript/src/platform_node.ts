import { randomBytes } from "node:crypto";
import { readFile } from "node:fs/promises";
import NodeWebSocket from "ws";

export async function readWasmFile(): Promise<BufferSource> {
  return new Uint8Array(await readFile(new URL("./tickarena.wasm", import.meta.url)));
}

export function openWebSocket(url: string): WebSocket {
  const socket = new NodeWebSocket(url, { perMessageDeflate: false });
  // A close event follows every error; without a listener the error would end the process.
  socket.on("error", () => undefined);
  return socket as unknown as WebSocket;
}

/** Skips the closing handshake, which a frozen server would hold open for 30 s. */
export function abortWebSocket(socket: WebSocket): void {
  (socket as unknown as NodeWebSocket).terminate();
}

export function generateSeed(): bigint {
  return randomBytes(8).readBigUInt64LE();
}
