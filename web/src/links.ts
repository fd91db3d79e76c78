import {
  type Api,
  type Link,
  parseLink,
  readTokenClaims,
  type Role,
  TICKS_PER_SECOND,
} from "tickarena";
import { showToast } from "./dom";

/** A link with less time left than this is not handed out again. */
const LINK_REUSE_TTL_MIN_S = 24 * 3600;
const RECENT_TICK_COUNT = 2 * 60 * TICKS_PER_SECOND;

/** The page's link, with the parameters that only the web app reads. */
export interface PageLink extends Link {
  /** The whole link, for the SDK. */
  url: string;
  role: Role;
  /** A teacher account or an admin, who may also create, fork and import arenas. */
  isAccount: boolean;
  replayTick?: number;
  name?: string;
}

interface LinkParameters {
  arena?: number;
  experiment?: number;
  replay?: number;
}

/**
 * Returns undefined if the page has no token. In an arena, a teacher's token moves from the address
 * bar to the history entry, where it survives a reload but is neither projected nor copied.
 */
export function readPageLink(): PageLink | undefined {
  const parameters = new URLSearchParams(location.hash.slice(1));
  const token = parameters.get("token") ?? (history.state as { token?: string } | null)?.token;
  if (!token) {
    return undefined;
  }
  parameters.set("token", token);
  const url = `${location.origin}/#${parameters}`;
  const link = parseLink(url);
  const { role, arenaId } = readTokenClaims(token);
  if (link.arenaId !== undefined && canTeach(role)) {
    parameters.delete("token");
    parameters.set("arena", String(link.arenaId));
    history.replaceState({ token }, "", `#${parameters}`);
  }
  const replayTick = parameters.has("replay") ? Number(parameters.get("replay")) || 0 : undefined;
  const name = parameters.get("name") ?? undefined;
  return { ...link, url, role, isAccount: arenaId === undefined, replayTick, name };
}

export function canTeach(role: Role): boolean {
  return role === "teacher" || role === "admin";
}

export function makeLink(token: string, parameters: LinkParameters = {}): string {
  const fields = Object.entries({ token, ...parameters }).filter(
    ([, value]) => value !== undefined,
  );
  return `${location.origin}/#${fields.map((field) => field.join("=")).join("&")}`;
}

/** Returns a teacher's link to the replay of the ticks shortly before `newestTick`. */
export function makeRecentReplayLink(token: string, arenaId: number, newestTick: number): string {
  return makeLink(token, { arena: arenaId, replay: Math.max(0, newestTick - RECENT_TICK_COUNT) });
}

function getStorageKey(arenaId: number, link: { id: number; expiresAt: number }): string {
  return `link:${arenaId}:${link.id}:${link.expiresAt}`;
}

/**
 * Returns the token of a usable link that this browser created earlier, or else of a new one. A
 * teacher link is never stored.
 */
export async function getShareToken(api: Api, arenaId: number, role: Exclude<Role, "admin">) {
  for (const record of await api.listLinks(arenaId)) {
    const token = localStorage.getItem(getStorageKey(arenaId, record));
    const isUsable =
      !record.isRevoked &&
      record.participantCount < record.participantLimit &&
      record.expiresAt - Date.now() / 1000 > LINK_REUSE_TTL_MIN_S;
    if (token && isUsable && record.role === role) {
      return token;
    }
  }
  const link = await api.createLink(arenaId, role);
  if (role !== "teacher") {
    localStorage.setItem(getStorageKey(arenaId, link), link.token);
  }
  return link.token;
}

export async function copyLink(url: string, description: string): Promise<void> {
  try {
    await navigator.clipboard.writeText(url);
    showToast(`The ${description} is on your clipboard.`);
  } catch {
    // Browsers deny the clipboard to a page without HTTPS.
    prompt(`Copy the ${description}:`, url);
  }
}
