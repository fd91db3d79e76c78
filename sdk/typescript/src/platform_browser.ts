import type { Socket, SocketListener } from "./socket.js";
import { TickarenaError } from "./types.js";

export async function readWasmFile(): Promise<BufferSource> {
  const url = new URL("./tickarena.wasm", import.meta.url);
  try {
    const response = await fetch(url);
    if (!response.ok) {
      throw new Error(`HTTP status ${response.status}`);
    }
    return await response.arrayBuffer();
  } catch (error) {
    throw new TickarenaError("unavailable", `cannot load ${url.href}: ${(error as Error).message}`);
  }
}

export function fetchResponse(url: string, options: RequestInit): Promise<Response> {
  return fetch(url, options);
}

/** The hosts whose latest WebSocket did not open. */
const failedHosts = new Set<string>();

/**
 * Firefox delays a WebSocket to a host by up to 60 s, longer after each failure (RFC 6455, section
 * 7.2.3). So after one failure, the next WebSocket waits until its URL answers an HTTP request.
 */
export function openSocket(url: string, listener: SocketListener): Socket {
  const { host } = new URL(url);
  const controller = new AbortController();
  let socket: WebSocket | undefined;
  const connect = () => {
    controller.signal.throwIfAborted();
    let hasOpened = false;
    socket = new WebSocket(url);
    socket.binaryType = "arraybuffer";
    socket.onopen = () => {
      hasOpened = true;
      failedHosts.delete(host);
      listener.onOpen();
    };
    socket.onmessage = ({ data }) => listener.onMessage(new Uint8Array(data as ArrayBuffer));
    socket.onclose = () => {
      if (!hasOpened) {
        failedHosts.add(host);
      }
      listener.onClose();
    };
  };
  if (failedHosts.has(host)) {
    const { signal } = controller;
    fetch(url.replace(/^ws/, "http"), { cache: "no-store", signal })
      // A proxy answers with 502 or 503 for a node that is down; across origins, that is an error.
      .then(({ status }) => (status < 500 ? connect() : listener.onClose()))
      .catch(() => listener.onClose());
  } else {
    connect();
  }
  return {
    send: (message) => socket?.send(message),
    close: () => (socket ? socket.close() : controller.abort()),
  };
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

/** Holds identities while the page is open, if the browser blocks site data or its quota is used. */
const unsavedIdentities = new Map<string, string>();

function readIdentity(key: string): string | null {
  try {
    return unsavedIdentities.get(key) ?? localStorage.getItem(`tickarena-identity:${key}`);
  } catch {
    return null;
  }
}

export function loadIdentity(key: string): Promise<string | null> {
  return Promise.resolve(readIdentity(key));
}

/** Stores `token` unless `key` has one, and returns the stored token. */
export function createIdentity(key: string, token: string): Promise<string | null> {
  const storedToken = readIdentity(key) ?? token;
  return storeIdentity(key, storedToken).then(() => storedToken);
}

export function storeIdentity(key: string, token: string): Promise<void> {
  try {
    localStorage.setItem(`tickarena-identity:${key}`, token);
    unsavedIdentities.delete(key);
  } catch {
    unsavedIdentities.set(key, token);
  }
  return Promise.resolve();
}
