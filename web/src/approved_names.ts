import { Api, type Arena } from "tickarena";

/** A spectator waits for a random part of this, which spreads the requests of a large audience. */
const REFRESH_DELAY_MAX_MS = 10_000;

/** The names that a teacher has approved. They are fetched only when the match announces a change. */
export class ApprovedNames {
  names: ReadonlyMap<number, string> = new Map();
  private revision?: string;
  private isRefreshing = false;

  constructor(private readonly arena: Arena) {
    arena.on("tick", () => void this.refreshNames());
  }

  private async refreshNames(): Promise<void> {
    const { baseUrl, identityToken: token, id, role, tickInfo } = this.arena;
    const revision = `${tickInfo.generation}:${this.arena.getScoreboard()?.namesRevision}`;
    if (this.isRefreshing || revision === this.revision) {
      return;
    }
    this.isRefreshing = true;
    const waitRandomly = () =>
      new Promise((resolve) => setTimeout(resolve, Math.random() * REFRESH_DELAY_MAX_MS));
    if (role === "spectator" && this.revision) {
      await waitRandomly();
    }
    try {
      this.names = await new Api({ baseUrl, token }).getApprovedNames(id);
      this.revision = revision;
    } catch {
      // A name may have been withdrawn.
      this.names = new Map();
      await waitRandomly();
    }
    this.isRefreshing = false;
  }
}
