import { type Endpoint, requestJson, sendRequest } from "./http.js";
import type { Role } from "./types.js";

export interface ArenaSummary {
  id: number;
  name: string;
  owner: string;
  /** Seconds since 1970. */
  createdAt: number;
  state: string;
  tick: number;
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

export interface ShareLink {
  url: string;
  token: string;
  role: Role;
  /** Seconds since 1970. */
  expiresAt: number;
}

/** Arena administration over HTTP, for teachers and admins. Failures are TickarenaErrors. */
export class Api {
  constructor(readonly endpoint: Endpoint) {}

  /** `scene` is a scene document, or the text of a scene file. */
  createArena(name: string, scene: object | string): Promise<ArenaSummary> {
    return requestJson(this.endpoint, "POST", "/v1/arenas", { name, scene });
  }

  async listArenas(): Promise<ArenaSummary[]> {
    const arenas: ArenaSummary[] = [];
    for (let query = ""; ;) {
      const page = await requestJson<{ arenas: ArenaSummary[]; nextAfter: number | null }>(
        this.endpoint,
        "GET",
        `/v1/arenas${query}`,
      );
      arenas.push(...page.arenas);
      if (page.nextAfter === null) {
        return arenas;
      }
      query = `?after=${page.nextAfter}`;
    }
  }

  getArena(arenaId: number): Promise<ArenaSummary> {
    return requestJson(this.endpoint, "GET", `/v1/arenas/${arenaId}`);
  }

  /** Fails with "conflict" if the arena has experiments, unless `deleteExperiments` is set. */
  async deleteArena(arenaId: number, { deleteExperiments = false } = {}): Promise<void> {
    const path = `/v1/arenas/${arenaId}?delete_experiments=${deleteExperiments}`;
    await sendRequest(this.endpoint, "DELETE", path);
  }

  /** The range defaults to all verified ticks. Fails with "conflict" if `name` has another range. */
  saveExperiment(
    arenaId: number,
    name: string,
    range: { firstTick?: number; lastTick?: number } = {},
  ): Promise<Experiment> {
    const body = { name, first_tick: range.firstTick, last_tick: range.lastTick };
    return requestJson(this.endpoint, "POST", `/v1/arenas/${arenaId}/experiments`, body);
  }

  async listExperiments(arenaId: number): Promise<Experiment[]> {
    const path = `/v1/arenas/${arenaId}/experiments`;
    return (await requestJson<{ experiments: Experiment[] }>(this.endpoint, "GET", path))
      .experiments;
  }

  async deleteExperiment(arenaId: number, experimentId: number): Promise<void> {
    await sendRequest(this.endpoint, "DELETE", `/v1/arenas/${arenaId}/experiments/${experimentId}`);
  }

  createLink(
    arenaId: number,
    role: Exclude<Role, "admin">,
    ttlSeconds?: number,
  ): Promise<ShareLink> {
    const body = { role, ttl_s: ttlSeconds };
    return requestJson(this.endpoint, "POST", `/v1/arenas/${arenaId}/links`, body);
  }
}
