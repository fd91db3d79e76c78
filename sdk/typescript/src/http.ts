import { type ErrorCode, type Role, TickarenaError } from "./types.js";

const REQUEST_TIMEOUT_MS = 15_000;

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

/** Splits a link of the form "http://gateway/#token=...". */
export function parseLink(link: string): Endpoint {
  try {
    const url = new URL(link);
    const token = new URLSearchParams(url.hash.slice(1)).get("token");
    if (token) {
      return { baseUrl: url.origin, token };
    }
  } catch {
    // Reported below, without the link, which may hold a token.
  }
  throw new TickarenaError("invalid_argument", "link must have the form http://host/#token=...");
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

/** Returns the body of a 2xx response, and throws a TickarenaError otherwise. */
export async function sendRequest(
  { baseUrl, token }: Endpoint,
  method: string,
  path: string,
  body?: object,
): Promise<Uint8Array> {
  let response: Response;
  let bytes: Uint8Array;
  try {
    response = await fetch(baseUrl + path, {
      method,
      headers: { Authorization: `Bearer ${token}`, "Content-Type": "application/json" },
      body: body && JSON.stringify(body),
      signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
    });
    bytes = new Uint8Array(await response.arrayBuffer());
  } catch (error) {
    const code = (error as Error).name === "TimeoutError" ? "timeout" : "unavailable";
    throw new TickarenaError(code, `cannot reach ${baseUrl}: ${(error as Error).message}`);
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

function parseJson(bytes: Uint8Array): unknown {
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
