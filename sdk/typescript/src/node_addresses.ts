// Requests of Node.js that avoid the faulty hosts behind one name, as in the Python SDK.
import dns from "node:dns/promises";
import type { Socket } from "node:net";
import type { buildConnector } from "undici";

/** For the TCP and TLS handshakes with each address. Slower ones get a second attempt. */
const HANDSHAKE_TIMEOUTS_MS = [2000, 10_000];

/** When a request to each address last failed, on performance.now(). */
const failureTimes = new Map<string, number>();

/** As fetch(), which always takes the first address that accepts a connection. */
export async function fetchFromAnyAddress(url: string, options: RequestInit): Promise<Response> {
  // fetch() reports a name that cannot be resolved.
  const entries = await dns.lookup(new URL(url).hostname, { all: true }).catch(() => []);
  if (new Set(entries.map(({ family }) => family)).size === entries.length) {
    return fetch(url, options);
  }
  const addresses = entries
    .map(({ address }) => address)
    .sort((left, right) => (failureTimes.get(left) ?? 0) - (failureTimes.get(right) ?? 0));
  const undici = await import("undici");
  let address = addresses[0];
  const recordFailure = () => failureTimes.set(address, performance.now());
  const openSocket = async (target: buildConnector.Options) => {
    let lastError: unknown;
    for (const timeout of HANDSHAKE_TIMEOUTS_MS) {
      for (address of addresses) {
        options.signal?.throwIfAborted();
        try {
          return await new Promise<Socket>((resolve, reject) =>
            undici.buildConnector({ timeout })({ ...target, hostname: address }, (error, socket) =>
              error ? reject(error) : resolve(socket),
            ),
          );
        } catch (error) {
          recordFailure();
          lastError = error;
        }
      }
    }
    throw lastError;
  };
  // Without pipelining, the connection closes with its response.
  const dispatcher = new undici.Agent({
    pipelining: 0,
    connect: (target, callback) =>
      void openSocket(target).then(
        (socket) => callback(null, socket),
        (error: Error) => callback(error, null),
      ),
  });
  try {
    const response = await undici.fetch(url, { ...(options as object), dispatcher });
    if (response.status >= 500) {
      recordFailure();
    }
    return response as unknown as Response;
  } catch (error) {
    recordFailure();
    throw error;
  }
}
