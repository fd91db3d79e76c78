import {
  type Endpoint,
  parseJson,
  requestChange,
  requestJson,
  retryTransfer,
  sendRequest,
} from "./http.js";
import { generateIdempotencyKey, sendWithKey } from "./idempotency_keys.js";
import type { MatchResults, ScoreCorrection } from "./match_types.js";
import type { ProgramLanguage, ProgramSummary, StoredProgram } from "./program_types.js";
import { type ErrorCode, type Permissions, type Role, TickarenaError } from "./types.js";

/** The servers take a file only as fast as they replay it, for at most this long. */
const IMPORT_TIMEOUT_MS = 7_200_000;
const LINE_FEED = 10;

export interface ExportOptions {
  onProgress?: (receivedByteCount: number) => void;
}

export interface ImportOptions {
  onProgress?: (stage: "upload" | "verify", fraction: number) => void;
}

type ImportLine = Partial<
  Experiment & { progress: number; error: { code: ErrorCode; message: string } }
>;

export interface ArenaSummary {
  id: number;
  name: string;
  owner: string;
  /** Seconds since 1970. */
  createdAt: number;
  /** "imported" is a read-only arena that holds one imported experiment. */
  state:
    | "waiting"
    | "starting"
    | "live"
    | "overloaded"
    | "paused"
    | "hibernated"
    | "suspended"
    | "imported";
  keepsRunning: boolean;
  tick: number;
}

export interface ArenaDetails extends ArenaSummary {
  /** The history begins here: at 1, unless it was imported or trimmed. */
  firstTick: number;
  verifiedTick: number;
  experimentCount: number;
}

export interface RosterEntry {
  /** The `ownerId` of the participant's bodies. */
  id: number;
  name: string;
  role: Role;
  linkId: number | null;
  status: "live" | "stale" | "offline" | "removed";
}

export interface Roster {
  participants: RosterEntry[];
  spectatorCount: number;
  /** ArenaControls whose `tick` is at least this one are current. */
  controlsTick: number;
}

export interface CreateOptions {
  /** A repetition of the call with the same key and arguments takes effect only once. */
  idempotencyKey?: string;
}

export interface ForkOptions extends CreateOptions {
  /** Default: the arena's whole history. */
  experimentId?: number;
  /** Default: the last verified tick of the source. */
  tick?: number;
  name?: string;
}

/** A named, inclusive range of an arena's verified ticks. */
export interface Experiment {
  id: number;
  arenaId: number;
  name: string;
  firstTick: number;
  lastTick: number;
  engineVersion: number;
  /** Seconds since 1970. */
  createdAt: number;
}

/** A link that was created earlier. The servers do not store its token. */
export interface LinkRecord {
  team: string | null;
  id: number;
  role: Role;
  /** Seconds since 1970. */
  createdAt: number;
  expiresAt: number;
  participantCount: number;
  participantLimit: number;
  isRevoked: boolean;
  /** The teacher link whose holder created this one. Revoking that one revokes this one. */
  parentId: number | null;
}

/** What the teachers have set, as of `tick`. */
export interface ArenaControls extends Required<Permissions> {
  tick: number;
  isPaused: boolean;
  isSpawnLocked: boolean;
}

export interface ShareLink {
  id: number;
  url: string;
  token: string;
  role: Role;
  /** Says why the link expires earlier than requested, if it does. */
  notice?: string;
  /** Seconds since 1970. */
  expiresAt: number;
}

/**
 * The HTTP API; docs/http-api.md names the role that each call needs. Failures are TickarenaErrors.
 * After "timeout", a change may have taken effect. To repeat a creation, fork or score correction,
 * pass the error's `idempotencyKey`.
 */
export class Api {
  /** The idempotency key of each save that has not succeeded, by its arguments. */
  private readonly saveKeys = new Map<string, string>();

  constructor(readonly endpoint: Endpoint) {}

  /** `scene` is a scene document, or the text of a scene file. */
  createArena(
    name: string,
    scene: object | string,
    { idempotencyKey }: CreateOptions = {},
  ): Promise<ArenaSummary> {
    return this.requestCreation("/v1/arenas", { name, scene }, idempotencyKey);
  }

  listArenas(): Promise<ArenaSummary[]> {
    return listAllItems(this.endpoint, "/v1/arenas", "arenas");
  }

  getArena(arenaId: number): Promise<ArenaDetails> {
    return requestJson(this.endpoint, "GET", `/v1/arenas/${arenaId}`);
  }

  /** The gateway replays the arena from its newest checkpoint for each call, so do not poll it. */
  getControls(arenaId: number): Promise<ArenaControls> {
    return requestJson(this.endpoint, "GET", `/v1/arenas/${arenaId}/controls`);
  }

  /** Whether the arena runs without clients. Fails with "limit_exceeded" for an account's fourth. */
  async setKeepRunning(arenaId: number, keepsRunning: boolean): Promise<void> {
    const body = { keeps_running: keepsRunning };
    await requestChange(this.endpoint, "POST", `/v1/arenas/${arenaId}/settings`, body);
  }

  /** Fails with "conflict" if the arena has experiments, unless `deleteExperiments` is set. */
  async deleteArena(arenaId: number, { deleteExperiments = false } = {}): Promise<void> {
    const path = `/v1/arenas/${arenaId}?delete_experiments=${deleteExperiments}`;
    await requestChange(this.endpoint, "DELETE", path);
  }

  /**
   * The range defaults to all verified ticks. Fails with "conflict" if `name` has another range.
   * A call that repeats a failed one returns the experiment that the failed one may have saved.
   */
  async saveExperiment(
    arenaId: number,
    name: string,
    range: { firstTick?: number; lastTick?: number } = {},
  ): Promise<Experiment> {
    const fields = { name, first_tick: range.firstTick, last_tick: range.lastTick };
    // Names are unique within an arena, so equal arguments cannot mean a second experiment.
    const request = JSON.stringify([arenaId, fields]);
    const key = this.saveKeys.get(request) ?? generateIdempotencyKey();
    this.saveKeys.set(request, key);
    const path = `/v1/arenas/${arenaId}/experiments`;
    const experiment = await this.requestCreation<Experiment>(path, fields, key);
    this.saveKeys.delete(request);
    return experiment;
  }

  async listExperiments(arenaId: number): Promise<Experiment[]> {
    const path = `/v1/arenas/${arenaId}/experiments`;
    return (await requestJson<{ experiments: Experiment[] }>(this.endpoint, "GET", path))
      .experiments;
  }

  async deleteExperiment(arenaId: number, experimentId: number): Promise<void> {
    await requestChange(
      this.endpoint,
      "DELETE",
      `/v1/arenas/${arenaId}/experiments/${experimentId}`,
    );
  }

  /** Returns the experiment file of an experiment, or of the arena's whole history. */
  exportExperiment(
    arenaId: number,
    experimentId?: number,
    { onProgress }: ExportOptions = {},
  ): Promise<Uint8Array<ArrayBuffer>> {
    const path = `${getSourcePath(arenaId, experimentId)}/file`;
    return retryTransfer(() => {
      let byteCount = 0;
      const onDownload = (part: Uint8Array) => onProgress?.((byteCount += part.length));
      return sendRequest(this.endpoint, "GET", path, undefined, undefined, { onDownload });
    });
  }

  /** Stores an experiment file in a read-only arena. A repetition returns the same one. */
  importExperiment(
    file: Blob | Uint8Array<ArrayBuffer>,
    { onProgress }: ImportOptions = {},
  ): Promise<Experiment> {
    const blob = new Blob([file]);
    const options = {
      isRepeatable: true,
      onUpload: (fraction: number) => onProgress?.("upload", fraction),
      onDownload: (part: Uint8Array) => {
        const { progress } = parseLastLine(part);
        if (progress !== undefined) {
          onProgress?.("verify", progress);
        }
      },
    };
    const path = "/v1/experiments?progress=true";
    return retryTransfer(async () => {
      const result = parseLastLine(
        await sendRequest(this.endpoint, "POST", path, blob, IMPORT_TIMEOUT_MS, options),
      );
      if (result.id === undefined) {
        const { code = "malformed", message = "the response has no result" } = result.error ?? {};
        throw new TickarenaError(code, message);
      }
      onProgress?.("verify", 1);
      return result as Experiment;
    });
  }

  /** Creates an arena from the exact state after a tick. */
  forkArena(
    arenaId: number,
    { experimentId, tick, name, idempotencyKey }: ForkOptions = {},
  ): Promise<ArenaSummary> {
    const path = `${getSourcePath(arenaId, experimentId)}/fork`;
    return this.requestCreation(path, { tick, name }, idempotencyKey);
  }

  /** With `linkId`, returns that link if it is valid and the caller could have created it. */
  createLink(
    arenaId: number,
    role: Exclude<Role, "admin">,
    options: {
      ttlSeconds?: number;
      participantLimit?: number;
      team?: string;
      linkId?: number;
    } = {},
  ): Promise<ShareLink> {
    const body = {
      role,
      ttl_s: options.ttlSeconds,
      participant_limit: options.participantLimit,
      team: options.team,
    };
    const reuse = options.linkId ? `&link_id=${options.linkId}` : "";
    const path = `/v1/arenas/${arenaId}/links?idempotency_key=${generateIdempotencyKey()}${reuse}`;
    return requestJson(this.endpoint, "POST", path, body);
  }

  async listLinks(arenaId: number): Promise<LinkRecord[]> {
    const path = `/v1/arenas/${arenaId}/links`;
    return (await requestJson<{ links: LinkRecord[] }>(this.endpoint, "GET", path)).links;
  }

  /** Disconnects everyone who joined through the link. `removeObjects` removes their bodies. */
  async revokeLink(arenaId: number, linkId: number, { removeObjects = false } = {}): Promise<void> {
    const path = `/v1/arenas/${arenaId}/links/${linkId}?remove_objects=${removeObjects}`;
    await requestChange(this.endpoint, "DELETE", path);
  }

  /** The latest name of everyone who ever joined, by participant id. */
  async getParticipantNames(arenaId: number): Promise<Map<number, string>> {
    const path = `/v1/arenas/${arenaId}/participants`;
    const entries = await listAllItems<{ id: number; name: string }>(
      this.endpoint,
      path,
      "participants",
    );
    return new Map(entries.map(({ id, name }) => [id, name]));
  }

  /**
   * The ranking of each round of the arena's match, after `tick` or else the newest tick. `hasInputs`
   * adds each player's programs and use of keys.
   */
  getResults(arenaId: number, tick?: number, { hasInputs = false } = {}): Promise<MatchResults> {
    const query = `?inputs=${hasInputs}${tick === undefined ? "" : `&tick=${tick}`}`;
    return requestJson(this.endpoint, "GET", `/v1/arenas/${arenaId}/results${query}`);
  }

  /** The newest results as CSV, with a byte order mark unless it is ASCII. */
  async exportResults(arenaId: number, { hasInputs = false } = {}): Promise<string> {
    const path = `/v1/arenas/${arenaId}/results?csv=true&inputs=${hasInputs}`;
    return new TextDecoder("utf-8", { ignoreBOM: true }).decode(
      await sendRequest(this.endpoint, "GET", path),
    );
  }

  /** The arena's scene, for createSimulation(). */
  getScene(arenaId: number): Promise<Uint8Array> {
    return sendRequest(this.endpoint, "GET", `/v1/arenas/${arenaId}/scene`);
  }

  /** The text of a scene document that starts with the present bodies and joints, without rovers. */
  async exportScene(arenaId: number): Promise<string> {
    const path = `/v1/arenas/${arenaId}/scene/document`;
    return new TextDecoder().decode(await sendRequest(this.endpoint, "GET", path));
  }

  /** A student's own programs, or all for a teacher. Programs need a participant's identity token. */
  async listPrograms(arenaId: number): Promise<ProgramSummary[]> {
    const path = `/v1/arenas/${arenaId}/programs`;
    return (await requestJson<{ programs: ProgramSummary[] }>(this.endpoint, "GET", path)).programs;
  }

  /** `version` 0 is the newest. */
  getProgram(arenaId: number, programId: number, version = 0): Promise<StoredProgram> {
    const path = `/v1/arenas/${arenaId}/programs/${programId}?version=${version}`;
    return requestJson(this.endpoint, "GET", path);
  }

  /** Fails with "conflict" if the participant has other text under that name. */
  createProgram(
    arenaId: number,
    { name, language, source }: { name: string; language: ProgramLanguage; source: string },
  ): Promise<ProgramSummary> {
    const body = { name, language, source };
    return requestJson(this.endpoint, "POST", `/v1/arenas/${arenaId}/programs`, body);
  }

  /** Fails with "conflict" if the newest version has other text and is not `baseVersion`. */
  saveProgram(
    arenaId: number,
    programId: number,
    { source, baseVersion }: { source: string; baseVersion: number },
  ): Promise<ProgramSummary> {
    const body = { source, base_version: baseVersion };
    return requestJson(this.endpoint, "POST", `/v1/arenas/${arenaId}/programs/${programId}`, body);
  }

  deleteProgram(arenaId: number, programId: number): Promise<void> {
    return requestChange(this.endpoint, "DELETE", `/v1/arenas/${arenaId}/programs/${programId}`);
  }

  /** Tells the teacher's results that a program, or keys, steered this participant in `round`. */
  reportInput(
    arenaId: number,
    input: { round: number; programId?: number; version?: number; usesKeys?: boolean },
  ): Promise<void> {
    const { round, programId, version, usesKeys } = input;
    const body = { round, program_id: programId, version, uses_keys: usesKeys };
    return requestChange(this.endpoint, "POST", `/v1/arenas/${arenaId}/inputs`, body);
  }

  adjustScore(
    arenaId: number,
    { participantId, ...fields }: ScoreCorrection,
    { idempotencyKey }: CreateOptions = {},
  ): Promise<{ tick: number }> {
    const body = { action: "adjust_score", participant_id: participantId, ...fields };
    return sendWithKey(idempotencyKey, (key) => this.requestAction(arenaId, body, key));
  }

  /** Moves a participant to another team, in the lobby. */
  setTeam(arenaId: number, participantId: number, team: string): Promise<{ tick: number }> {
    const body = { action: "set_team", participant_id: participantId, team };
    return this.requestAction(arenaId, body, generateIdempotencyKey());
  }

  /** Sets the names that the audience sees, by participant id. An empty name withdraws one. */
  approveNames(arenaId: number, names: ReadonlyMap<number, string>): Promise<void> {
    const body = { names: [...names].map(([id, name]) => ({ id, name })) };
    return requestChange(this.endpoint, "POST", `/v1/arenas/${arenaId}/names`, body);
  }

  async getApprovedNames(arenaId: number): Promise<Map<number, string>> {
    return (await this.getNameApprovals(arenaId)).names;
  }

  /** @internal `hiddenIds` are the participants whose approval was withdrawn. */
  async getNameApprovals(
    arenaId: number,
  ): Promise<{ names: Map<number, string>; hiddenIds: number[] }> {
    const { names, hiddenIds = [] } = await requestJson<{
      names: { id: number; name: string }[];
      hiddenIds?: number[];
    }>(this.endpoint, "GET", `/v1/arenas/${arenaId}/names`);
    return { names: new Map(names.map(({ id, name }) => [id, name])), hiddenIds };
  }

  getRoster(arenaId: number): Promise<Roster> {
    return requestJson(this.endpoint, "GET", `/v1/arenas/${arenaId}/roster`);
  }

  /**
   * Removes the rovers and objects of the students who are offline, or of those among
   * `participantIds`. They may return.
   */
  async clearOfflineStudents(arenaId: number, participantIds?: number[]): Promise<void> {
    const body = { participant_ids: participantIds };
    await requestChange(this.endpoint, "POST", `/v1/arenas/${arenaId}/roster/clear`, body);
  }

  /** Disconnects a student, revokes their identity, and removes their rover and objects. */
  async removeStudent(arenaId: number, participantId: number): Promise<void> {
    const path = `/v1/arenas/${arenaId}/participants/${participantId}`;
    await requestChange(this.endpoint, "DELETE", path);
  }

  private requestCreation<Result>(path: string, fields: object, key?: string): Promise<Result> {
    const send = (idempotencyKey: string) =>
      requestJson<Result>(this.endpoint, "POST", path, {
        ...fields,
        idempotency_key: idempotencyKey,
      });
    return sendWithKey(key, send);
  }

  private requestAction(arenaId: number, body: object, key: string): Promise<{ tick: number }> {
    const path = `/v1/arenas/${arenaId}/actions?idempotency_key=${encodeURIComponent(key)}`;
    return requestJson(this.endpoint, "POST", path, body);
  }
}

/** The URL path of an experiment, or of its arena if `experimentId` is undefined. */
export function getSourcePath(arenaId: number, experimentId?: number): string {
  return `/v1/arenas/${arenaId}${experimentId === undefined ? "" : `/experiments/${experimentId}`}`;
}

/** Concatenates the array `key` of all pages of `path`. */
async function listAllItems<Item>(
  endpoint: Endpoint,
  path: string,
  key: "arenas" | "participants",
): Promise<Item[]> {
  type Page = Record<typeof key, Item[]> & { nextAfter: number | null };
  const items: Item[] = [];
  for (let query = ""; ;) {
    const page = await requestJson<Page>(endpoint, "GET", path + query);
    items.push(...page[key]);
    if (page.nextAfter === null) {
      return items;
    }
    query = `?after=${page.nextAfter}`;
  }
}

function parseLastLine(lines: Uint8Array): ImportLine {
  return parseJson(lines.subarray(lines.lastIndexOf(LINE_FEED, -2) + 1)) ?? {};
}
