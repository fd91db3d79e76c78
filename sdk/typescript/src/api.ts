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

  async deleteArena(arenaId: number): Promise<void> {
    await sendRequest(this.endpoint, "DELETE", `/v1/arenas/${arenaId}`);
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
