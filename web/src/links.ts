import {
  Api,
  isRetryable,
  type Link,
  parseLink,
  parseLinkFragment,
  readTokenClaims,
  type Role,
  type ShareLink,
  TICKS_PER_SECOND,
} from "tickarena";
import { copyLink } from "./clipboard";
import { formatDate } from "./controls";
import { readItem, writeItem } from "./storage";

const PAGE_URL = location.origin + location.pathname;
/** The students of a busy arena. */
const LINK_PARTICIPANT_LIMIT = 300;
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
  /** The participant whose rover the camera follows. */
  followedId?: number;
  /** The page runs a private copy of the arena's scene. */
  isPractice: boolean;
  isEditor: boolean;
  /** The kind of scene from which the editor starts. */
  template?: string;
}

interface LinkParameters {
  arena?: number;
  experiment?: number;
  replay?: number;
  editor?: 1;
  template?: string;
}

/**
 * Returns undefined if the page has no token. In an arena, a teacher's token moves from the address
 * bar to the history entry, where it survives a reload but is neither projected nor copied.
 */
export function readPageLink(): PageLink | undefined {
  const parameters = parseLinkFragment(location.hash);
  const token = parameters.get("token") ?? (history.state as { token?: string } | null)?.token;
  if (!token) {
    return undefined;
  }
  parameters.set("token", token);
  const url = `${PAGE_URL}#${parameters}`;
  const link = parseLink(url);
  const { role, arenaId, linkId, name: tokenName } = readTokenClaims(token);
  if (link.arenaId !== undefined && canTeach(role)) {
    parameters.delete("token");
    parameters.set("arena", String(link.arenaId));
    history.replaceState({ token }, "", `#${parameters}`);
  }
  const replayTick = parameters.has("replay") ? Number(parameters.get("replay")) || 0 : undefined;
  // The gateway lets no other name replace that of a sign-in token.
  const name = (!linkId && tokenName) || parameters.get("name")?.replace(/^\s+$/, "");
  const followedId = Number(parameters.get("follow")) || undefined;
  const modes = { isPractice: parameters.has("practice"), isEditor: parameters.has("editor") };
  return {
    ...link,
    ...modes,
    followedId,
    template: parameters.get("template") ?? undefined,
    url,
    role,
    isAccount: arenaId === undefined,
    replayTick,
    name,
  };
}

export function canTeach(role: Role): boolean {
  return role === "teacher" || role === "admin";
}

export function makeLink(token: string, parameters: LinkParameters = {}): string {
  const fields = Object.entries({ token, ...parameters }).filter(
    ([, value]) => value !== undefined,
  );
  return `${PAGE_URL}#${fields.map((field) => field.join("=")).join("&")}`;
}

/** Returns a teacher's link to the replay of the ticks shortly before `newestTick`. */
export function makeRecentReplayLink(token: string, arenaId: number, newestTick: number): string {
  return makeLink(token, { arena: arenaId, replay: Math.max(0, newestTick - RECENT_TICK_COUNT) });
}

function getStorageKey(arenaId: number, link: { id: number; expiresAt: number }): string {
  return `link:${arenaId}:${link.id}:${link.expiresAt}`;
}

type SharedRole = Exclude<Role, "admin">;

/** The list of links does not show that a link's creator was revoked, or its signing key deleted. */
async function isTokenAccepted(api: Api, arenaId: number, token: string): Promise<boolean> {
  try {
    await new Api({ ...api.endpoint, token }).listExperiments(arenaId);
    return true;
  } catch (error) {
    if (isRetryable(error)) {
      throw error;
    }
    return false;
  }
}

/**
 * Returns a usable link that a page created earlier, or else a new one. The stored token keeps its
 * text through a new sign-in or key. A teacher link is never stored or reused.
 */
async function getShareLink(
  api: Api,
  arenaId: number,
  role: SharedRole,
  team?: string,
): Promise<Omit<ShareLink, "url">> {
  const parentId = readTokenClaims(api.endpoint.token).linkId ?? null;
  let linkId: number | undefined;
  for (const record of await api.listLinks(arenaId)) {
    const token = readItem("localStorage", getStorageKey(arenaId, record));
    const isUsable =
      !record.isRevoked && record.expiresAt - Date.now() / 1000 > LINK_REUSE_TTL_MIN_S;
    const isMatching = record.role === role && record.team === (team ?? null);
    if (token && isUsable && isMatching && (await isTokenAccepted(api, arenaId, token))) {
      return { ...record, token };
    }
    if (
      isUsable &&
      isMatching &&
      record.parentId === parentId &&
      record.participantLimit === LINK_PARTICIPANT_LIMIT
    ) {
      linkId ??= record.id;
    }
  }
  const link = await api.createLink(arenaId, role, {
    team,
    linkId,
    participantLimit: LINK_PARTICIPANT_LIMIT,
  });
  if (role !== "teacher") {
    writeItem("localStorage", getStorageKey(arenaId, link), link.token);
  }
  return link;
}

export async function copyTeamLink(api: Api, arenaId: number, team: string): Promise<void> {
  const { token } = await getShareLink(api, arenaId, "student", team);
  await copyLink(makeLink(token), `link for ${team}`);
}

/** Copies a link for `role`, tells the user its lifetime, and returns it. */
export async function copyShareLink(
  api: Api,
  arenaId: number,
  role: SharedRole,
  parameters?: LinkParameters,
): Promise<string> {
  const { token, expiresAt, notice } = await getShareLink(api, arenaId, role);
  const url = makeLink(token, parameters);
  const reason = notice ? ", when your own link expires" : "";
  await copyLink(url, `${role} link`, `It works until ${formatDate(expiresAt)}${reason}.`);
  return url;
}
