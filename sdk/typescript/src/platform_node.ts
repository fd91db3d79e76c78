import { createHash, randomBytes, randomUUID } from "node:crypto";
import { link, mkdir, readFile, rename, rm, writeFile } from "node:fs/promises";
import { homedir } from "node:os";
import { dirname, join } from "node:path";
import { checkServerIdentity, type PeerCertificate } from "node:tls";
import { HttpsProxyAgent } from "https-proxy-agent";
import { getProxyForUrl } from "proxy-from-env";
import NodeWebSocket from "ws";
import { fetchFromAnyAddress } from "./node_addresses.js";
import type { Socket, SocketListener } from "./socket.js";

export async function readWasmFile(): Promise<BufferSource> {
  return new Uint8Array(await readFile(new URL("./tickarena.wasm", import.meta.url)));
}

/** A proxy without a scheme speaks HTTP, as in curl; getProxyForUrl() takes the scheme of `url`. */
function findProxyUrl(url: string): string {
  const proxyUrl = getProxyForUrl(url);
  const hasScheme = Object.entries(process.env).some(
    ([name, value]) => /_proxy$/i.test(name) && value === proxyUrl,
  );
  return hasScheme ? proxyUrl : proxyUrl.replace(/^https:/, "http:");
}

/** As fetch(), through the proxy that HTTPS_PROXY, HTTP_PROXY and NO_PROXY select. */
export async function fetchResponse(url: string, options: RequestInit): Promise<Response> {
  const proxyUrl = findProxyUrl(url);
  if (!proxyUrl) {
    return fetchFromAnyAddress(url, options);
  }
  const undici = await import("undici");
  // Without pipelining, the connection closes with its response.
  const dispatcher = new undici.ProxyAgent({ uri: proxyUrl, pipelining: 0 });
  return (await undici.fetch(url, { ...(options as object), dispatcher })) as unknown as Response;
}

function getProxyOptions(socketUrl: string, signal: AbortSignal): object {
  const proxyUrl = findProxyUrl(socketUrl.replace(/^ws/, "http"));
  if (!proxyUrl) {
    return {};
  }
  const host = new URL(socketUrl).hostname.replace(/[[\]]/g, "");
  return {
    // `signal` also gives the proxy's socket an error listener. The agent removes its own too early,
    // so a proxy that closes during its TLS handshake would cause an uncaught exception.
    agent: new HttpsProxyAgent(proxyUrl, { signal }),
    // For an IP address, the agent would compare the certificate with the proxy's host name.
    checkServerIdentity: (_host: string, certificate: PeerCertificate) =>
      checkServerIdentity(host, certificate),
  };
}

export function openSocket(url: string, listener: SocketListener): Socket {
  const controller = new AbortController();
  const proxyOptions = getProxyOptions(url, controller.signal);
  const socket = new NodeWebSocket(url, { perMessageDeflate: false, ...proxyOptions });
  let cause: Error | undefined;
  socket
    .on("open", listener.onOpen)
    .on("message", listener.onMessage)
    // A close event follows every error.
    .on("error", (error) => (cause = error))
    .on("close", () => listener.onClose(cause));
  // terminate() skips the closing handshake, which a frozen server would hold open for 30 s.
  return {
    send: (message) => socket.send(message),
    close: () => {
      socket.terminate();
      controller.abort();
    },
  };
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

/** The Python SDK uses the same files. */
function getIdentityPath(key: string): string {
  const stateDirectory = process.env.XDG_STATE_HOME || join(homedir(), ".local", "state");
  const fileName = createHash("sha256").update(key).digest("hex");
  return join(stateDirectory, "tickarena", "identities", fileName);
}

export function loadIdentity(key: string): Promise<string | null> {
  return readFile(getIdentityPath(key), "utf8");
}

/** Stores `token` unless `key` has one, and returns the stored token. */
export async function createIdentity(key: string, token: string): Promise<string | null> {
  await writeIdentity(key, token, link).catch(() => undefined);
  return loadIdentity(key);
}

export function storeIdentity(key: string, token: string): Promise<void> {
  return writeIdentity(key, token, rename);
}

async function writeIdentity(key: string, token: string, publishFile: typeof rename) {
  const path = getIdentityPath(key);
  const temporaryPath = `${path}.${randomUUID()}`;
  await mkdir(dirname(path), { recursive: true, mode: 0o700 });
  try {
    await writeFile(temporaryPath, token, { mode: 0o600 });
    await publishFile(temporaryPath, path);
  } finally {
    await rm(temporaryPath, { force: true });
  }
}
