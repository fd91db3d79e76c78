export async function readWasmFile(): Promise<BufferSource> {
  const response = await fetch(new URL("./tickarena.wasm", import.meta.url));
  if (!response.ok) {
    throw new Error(`cannot load ${response.url}: HTTP status ${response.status}`);
  }
  return response.arrayBuffer();
}

export function openWebSocket(url: string): WebSocket {
  return new WebSocket(url);
}

export function abortWebSocket(socket: WebSocket): void {
  socket.close();
}

export function generateSeed(): bigint {
  return crypto.getRandomValues(new BigUint64Array(1))[0];
}
