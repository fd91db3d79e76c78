import { fetchResponse, trackUpload } from "#platform";
import { RETRYABLE_CODES } from "./retry_rules.js";
import { type ErrorCode, type Role, TickarenaError } from "./types.js";

/** A save or a fork may replay for 30 s before it answers. */
const REQUEST_TIMEOUT_MS = 60_000;
const RETRY_DELAY_MS = 500;
const TRANSFER_RETRY_TIMEOUT_MS = 15_000;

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
  name?: string;
  /** The share link that the token is, or came from. */
  linkId?: number;
  /** @internal With the ids, it names that link in every cluster. */
  linkNonce?: string;
}

export interface Link extends Endpoint {
  /** From the token, or from `&arena=` if the token is a teacher account's or an admin's. */
  arenaId?: number;
  /** From `&experiment=`. */
  experimentId?: number;
}

/**
 * Splits a link of the form "http://gateway/#token=...". Undoes what mail software does to links:
 * percent-encoded separators, and punctuation after the token or a number.
 */
export function parseLink(link: string): Link {
  const url = parseUrl(link.replace(/%23(?=token)/, "#"));
  const parameters = parseLinkFragment(url?.hash ?? "");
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
  const baseUrl = url.origin + url.pathname.replace(/\/(index\.html)?$/, "");
  return { baseUrl, token, arenaId, experimentId: readId("experiment") };
}

/** Returns the parameters in `fragment`, which begins with "#". */
export function parseLinkFragment(fragment: string): URLSearchParams {
  const isEncoded = !fragment.includes("=");
  const text = isEncoded ? fragment.replace(/%(3D|26|25)/gi, decodeURIComponent) : fragment;
  const parameters = new URLSearchParams(text.slice(1).replaceAll("&amp;", "&"));
  for (const [key, value] of [...parameters]) {
    if (key !== "name") {
      parameters.set(key, value.replace(/(?<=[\w-])[^\w-]+$/, ""));
    }
  }
  return parameters;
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
    // Any other character would make the Authorization header invalid.
    const payload = /^[\w-]+\.([\w-]+)\.[\w-]+$/
      .exec(token)![1]
      .replaceAll("-", "+")
      .replaceAll("_", "/");
    const bytes = Uint8Array.from(atob(payload), (character) => character.charCodeAt(0));
    const text = new TextDecoder().decode(bytes);
    const { role, arena, sub, name, link } = JSON.parse(text) as {
      role: Role;
      arena?: number;
      sub?: string;
      name?: string;
      link?: number;
    };
    // A number would round it.
    const linkNonce = /"link_nonce":(\d+)/.exec(text)?.[1];
    return { role, arenaId: arena, subject: sub, name, linkId: link, linkNonce };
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

interface RequestOptions extends TransferObserver {
  /** Default: any 2xx status but 202. */
  expectedStatus?: number;
  /** Whether a second copy of the request is harmless without a key. Default: only for a GET. */
  isRepeatable?: boolean;
}

/**
 * Sends `body` as JSON, unless it is a Blob. Returns the body of a 2xx response, and throws a
 * TickarenaError otherwise, with the code "timeout" if a change may have taken effect. `timeoutMs`
 * starts again with each part of the response.
 */
export async function sendRequest(
  { baseUrl, token }: Endpoint,
  method: string,
  path: string,
  body?: object,
  timeoutMs = REQUEST_TIMEOUT_MS,
  {
    onUpload = () => undefined,
    onDownload,
    expectedStatus,
    isRepeatable = method === "GET",
  }: RequestOptions = {},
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
    response = await fetchResponse(baseUrl + path, {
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
    const networkError = createNetworkError(baseUrl, error as Error);
    const isUnsent = networkError.code === "bad_certificate" || isConnectError(error as Error);
    throw isRepeatable || isUnsent ? networkError : createUnknownOutcomeError(networkError.message);
  } finally {
    clearTimeout(timer);
  }
  if (response.ok) {
    // A login proxy or a captive portal may answer instead of the gateway.
    const isHtml = response.headers.get("Content-Type")?.startsWith("text/html");
    if (isHtml || response.status !== (expectedStatus ?? response.status)) {
      const message = `the response of ${baseUrl} with status=${response.status} is not from a gateway`;
      throw new TickarenaError("malformed", message);
    }
    if (response.status === 202) {
      throw createUnknownOutcomeError("the action is saved, but its result is not known yet");
    }
    return bytes;
  }
  const { error } = (parseJson(bytes) ?? {}) as { error?: { code: ErrorCode; message: string } };
  // A proxy may answer with JSON of any other form.
  if (typeof error?.code === "string" && typeof error.message === "string") {
    throw new TickarenaError(error.code, error.message);
  }
  const message = `${baseUrl} answered with HTTP status ${response.status}`;
  // With 503, a proxy says that it has not forwarded the request.
  throw isRepeatable || response.status < 500 || response.status === 503
    ? new TickarenaError("unavailable", message)
    : createUnknownOutcomeError(message);
}

function createUnknownOutcomeError(cause: string): TickarenaError {
  return new TickarenaError("timeout", `${cause}; the request may or may not have taken effect`);
}

/** Returns true if `error` preceded the request's first byte. A browser does not tell. */
function isConnectError(error: Error): boolean {
  const { cause, errors, syscall, code } = error as Error & {
    errors?: Error[];
    syscall?: string;
    code?: unknown;
  };
  return cause instanceof Error
    ? isConnectError(cause)
    : (errors?.every(isConnectError) ??
        (syscall === "connect" || syscall === "getaddrinfo" || code === "UND_ERR_CONNECT_TIMEOUT"));
}

/** Names the innermost cause of `error`, because fetch() itself says only "fetch failed". */
export function createNetworkError(url: string, error: Error): TickarenaError {
  if (error.cause instanceof Error) {
    return createNetworkError(url, error.cause);
  }
  const { name, message, code } = error as Error & { code?: unknown };
  if (/CERT|UNABLE_TO_VERIFY/.test(String(code))) {
    const advice = "to trust a further authority, set NODE_EXTRA_CA_CERTS to its PEM file";
    const text = `the certificate of ${url} was rejected: ${message}; ${advice}`;
    return new TickarenaError("bad_certificate", text);
  }
  const text = `cannot reach ${url}: ${message || String(code)}`;
  return new TickarenaError(name === "TimeoutError" ? "timeout" : "unavailable", text);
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

/** As sendRequest(), for a request that a gateway confirms with status 204. */
export async function requestChange(
  endpoint: Endpoint,
  method: string,
  path: string,
  body?: object,
): Promise<void> {
  await sendRequest(endpoint, method, path, body, undefined, { expectedStatus: 204 });
}

/** The response of `POST /v1/join`. */
export interface JoinResponse {
  token: string;
  arenaId: number;
  arenaName: string;
  name: string;
  role: Role;
  gatewayUrls: string[];
  routerUrls: string[];
}

/** Exchanges the token of `link` for an identity and the addresses of the servers. */
export async function requestJoin(link: Link, timeoutMs: number, name?: string) {
  const path = `/v1/arenas/${requireArenaId(link)}/join`;
  const join = await requestJson<JoinResponse | null>(link, "POST", path, { name }, timeoutMs, {
    isRepeatable: true,
  });
  if (!join?.token || !join.routerUrls || !join.gatewayUrls) {
    throw new TickarenaError("malformed", `the response of ${link.baseUrl} is not that of a join`);
  }
  return join;
}

/** Returns true if a gateway has refused the token itself. */
export function isTokenError(error: unknown): boolean {
  const codes = ["unauthenticated", "token_expired", "token_revoked", "permission_denied"];
  return error instanceof TickarenaError && codes.includes(error.code);
}

/** Returns true if another server may accept the token, because its keys or its clock differ. */
export function dependsOnKeyOrClock(error: unknown): boolean {
  return (
    error instanceof TickarenaError && ["unauthenticated", "token_expired"].includes(error.code)
  );
}

export function isRetryable(error: unknown): boolean {
  return error instanceof TickarenaError && RETRYABLE_CODES.includes(error.code);
}

/** Repeats `request` after each retryable error, until `deadline` on performance.now(). */
export function retryRequest<Result>(request: () => Promise<Result>, deadline: number) {
  return retryUntilDeadline(request, () => deadline);
}

/** As retryRequest(). The timeout starts at the first error, since a transfer may take longer. */
export function retryTransfer<Result>(request: () => Promise<Result>) {
  let deadline: number | undefined;
  return retryUntilDeadline(
    request,
    () => (deadline ??= performance.now() + TRANSFER_RETRY_TIMEOUT_MS),
  );
}

async function retryUntilDeadline<Result>(
  request: () => Promise<Result>,
  getDeadline: () => number,
) {
  for (;;) {
    try {
      return await request();
    } catch (error) {
      if (!isRetryable(error) || performance.now() + RETRY_DELAY_MS > getDeadline()) {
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
