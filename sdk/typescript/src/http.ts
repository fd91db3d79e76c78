import { trackUpload } from "#platform";
import { type ErrorCode, type Role, TickarenaError } from "./types.js";

/** A save or a fork may replay for 30 s before it answers. */
const REQUEST_TIMEOUT_MS = 60_000;
const RETRY_DELAY_MS = 500;

export interface Endpoint {
  /** For example "http://127.0.0.1:8080". */
  baseUrl: string;
  token: string;
}

/** What a token says about itself. Only the server can verify it. */
export interface TokenClaims {
  role: Role;
  arenaId?: number;
  subject?: string;
}

export interface Link extends Endpoint {
  /** From the token, or from `&arena=` if the token is a teacher account's or an admin's. */
  arenaId?: number;
  /** From `&experiment=`. */
  experimentId?: number;
}

/** Splits a link of the form "http://gateway/#token=...". */
export function parseLink(link: string): Link {
  const url = parseUrl(link);
  const parameters = new URLSearchParams(url?.hash.slice(1));
  const token = parameters.get("token");
  if (!url || !token) {
    // The message omits `link`, which may hold a token.
    throw new TickarenaError("invalid_argument", "link must have the form http://host/#token=...");
  }
  const readId = (name: string) => {
    const text = parameters.get(name);
    if (text !== null && !/^\d+$/.test(text)) {
      throw new TickarenaError("invalid_argument", `${name}=${text} in link must be an integer`);
    }
    return text === null ? undefined : Number(text);
  };
  const arenaId = readTokenClaims(token).arenaId ?? readId("arena");
  return { baseUrl: url.origin, token, arenaId, experimentId: readId("experiment") };
}

export function requireArenaId({ arenaId }: Link): number {
  if (arenaId === undefined) {
    const message = "link names no arena; use a share link, or append &arena=ID to this one";
    throw new TickarenaError("invalid_argument", message);
  }
  return arenaId;
}

export function readTokenClaims(token: string): TokenClaims {
  try {
    const payload = token.split(".")[1].replaceAll("-", "+").replaceAll("_", "/");
    const claims = JSON.parse(atob(payload)) as { role: Role; arena?: number; sub?: string };
    return { role: claims.role, arenaId: claims.arena, subject: claims.sub };
  } catch {
    throw new TickarenaError("unauthenticated", "token is not a JSON Web Token");
  }
}

export interface TransferObserver {
  /** Gets the fraction of a Blob that was sent. */
  onUpload?: (fraction: number) => void;
  /** Gets each part of a 2xx response. */
  onDownload?: (part: Uint8Array) => void;
}

/**
 * Sends `body` as JSON, unless it is a Blob. Returns the body of a 2xx response, and throws a
 * TickarenaError otherwise. `timeoutMs` starts again with each part of the response.
 */
export async function sendRequest(
  { baseUrl, token }: Endpoint,
  method: string,
  path: string,
  body?: object,
  timeoutMs = REQUEST_TIMEOUT_MS,
  { onUpload = () => undefined, onDownload }: TransferObserver = {},
): Promise<Uint8Array<ArrayBuffer>> {
  const contentType = body instanceof Blob ? "application/octet-stream" : "application/json";
  const controller = new AbortController();
  const startTimer = () =>
    setTimeout(
      () => controller.abort(new DOMException("the request timed out", "TimeoutError")),
      timeoutMs,
    );
  let timer = startTimer();
  let response: Response;
  let bytes: Uint8Array<ArrayBuffer>;
  try {
    response = await fetch(baseUrl + path, {
      method,
      headers: { Authorization: `Bearer ${token}`, "Content-Type": contentType },
      ...(body instanceof Blob ? trackUpload(body, onUpload) : { body: JSON.stringify(body) }),
      signal: controller.signal,
    });
    const parts = response.body?.pipeThrough(
      new TransformStream<Uint8Array, Uint8Array>({
        transform(part, output) {
          clearTimeout(timer);
          timer = startTimer();
          if (response.ok) {
            onDownload?.(part);
          }
          output.enqueue(part);
        },
      }),
    );
    bytes = new Uint8Array(await new Response(parts).arrayBuffer());
  } catch (error) {
    const code = (error as Error).name === "TimeoutError" ? "timeout" : "unavailable";
    throw new TickarenaError(code, `cannot reach ${baseUrl}: ${(error as Error).message}`);
  } finally {
    clearTimeout(timer);
  }
  if (response.ok) {
    return bytes;
  }
  const { error } = (parseJson(bytes) ?? {}) as { error?: { code: ErrorCode; message: string } };
  throw new TickarenaError(
    error?.code ?? "unavailable",
    error?.message ?? `${baseUrl} answered with HTTP status ${response.status}`,
  );
}

/** As sendRequest(), for a JSON response. Its snake_case keys become camelCase. */
export async function requestJson<Result>(
  ...parameters: Parameters<typeof sendRequest>
): Promise<Result> {
  const result = parseJson(await sendRequest(...parameters));
  if (result === undefined) {
    throw new TickarenaError("malformed", `the response of ${parameters[0].baseUrl} is not JSON`);
  }
  return result as Result;
}

export function isRetryable(error: unknown): boolean {
  const codes: ErrorCode[] = ["no_quorum", "overloaded", "rate_limited", "timeout", "unavailable"];
  return error instanceof TickarenaError && codes.includes(error.code);
}

/** Repeats `request` after each retryable error, until `deadline` on performance.now(). */
export async function retryRequest<Result>(request: () => Promise<Result>, deadline: number) {
  for (;;) {
    try {
      return await request();
    } catch (error) {
      if (!isRetryable(error) || performance.now() + RETRY_DELAY_MS > deadline) {
        throw error;
      }
      await new Promise((resolve) => setTimeout(resolve, RETRY_DELAY_MS));
    }
  }
}

function parseUrl(text: string): URL | undefined {
  try {
    return new URL(text);
  } catch {
    return undefined;
  }
}

export function parseJson(bytes: Uint8Array): unknown {
  const toCamelCase = (key: string) => key.replace(/_(.)/g, (match) => match[1].toUpperCase());
  try {
    return JSON.parse(new TextDecoder().decode(bytes), (_key, value: unknown) =>
      value === null || typeof value !== "object" || Array.isArray(value)
        ? value
        : Object.fromEntries(Object.entries(value).map(([key, item]) => [toCamelCase(key), item])),
    );
  } catch {
    return undefined;
  }
}
