import type { Socket, SocketListener } from "./socket.js";

export async function readWasmFile(): Promise<BufferSource> {
  const response = await fetch(new URL("./tickarena.wasm", import.meta.url));
  if (!response.ok) {
    throw new Error(`cannot load ${response.url}: HTTP status ${response.status}`);
  }
  return response.arrayBuffer();
}

export function openSocket(url: string, listener: SocketListener): Socket {
  const socket = new WebSocket(url);
  socket.binaryType = "arraybuffer";
  socket.onopen = listener.onOpen;
  socket.onmessage = ({ data }) => listener.onMessage(new Uint8Array(data as ArrayBuffer));
  socket.onclose = listener.onClose;
  return socket;
}

/**
 * Runs `callback` after the event loop has handled the input that is ready. A timer would be
 * delayed by 4 ms when nested, and by a second in a hidden tab.
 */
export function scheduleTask(callback: () => void): void {
  const { port1, port2 } = new MessageChannel();
  port1.onmessage = () => {
    port1.close();
    callback();
  };
  port2.postMessage(undefined);
}

export function generateSeed(): bigint {
  return crypto.getRandomValues(new BigUint64Array(1))[0];
}

/** Browsers stream a request only over HTTP/2, so an upload reports only its start. */
export function trackUpload(blob: Blob, onUpload: (fraction: number) => void): RequestInit {
  onUpload(0);
  return { body: blob };
}
