import { type Arena, readTokenClaims } from "tickarena";
import { readItem, readJsonItem, writeItem } from "../storage";

/** The programs that this browser keeps for one identity: one for each arena. */
export class Drafts {
  /** Its item has the names of the arenas that have a draft, by id. */
  private readonly identityKey: string;
  /** Releases up to 0.3.0 stored one draft for each name. It is never written. */
  private readonly nameKey: string;

  constructor(private readonly arena: Arena) {
    const name = arena.participantName.normalize().toLowerCase();
    const { subject = "" } = readTokenClaims(arena.identityToken);
    // A guest gets another subject with each link, so the name identifies them.
    const isGuest = subject.startsWith("guest-");
    this.identityKey = `drafts:${JSON.stringify(isGuest ? [arena.role, name] : [subject])}`;
    this.nameKey = `program:${name}`;
  }

  readSource(): string | undefined {
    return (
      readItem("localStorage", this.getKey(this.arena.id)) ?? readItem("localStorage", this.nameKey)
    );
  }

  /** Returns false if the draft will not survive a reload. */
  writeSource(source: string): boolean {
    const { id, name } = this.arena;
    const isStored = writeItem("localStorage", this.getKey(id), source);
    writeItem(
      "localStorage",
      this.identityKey,
      JSON.stringify({ ...this.readArenaNames(), [id]: name }),
    );
    return isStored;
  }

  /** The identity's drafts of other arenas, which may have been deleted since. */
  listOtherDrafts(): [arenaName: string, source: string][] {
    return Object.entries(this.readArenaNames())
      .filter(([id]) => Number(id) !== this.arena.id)
      .map(([id, name]): [string, string] => [
        name,
        readItem("localStorage", this.getKey(id)) ?? "",
      ])
      .filter(([, source]) => source);
  }

  private readArenaNames(): Record<string, string> {
    return readJsonItem("localStorage", this.identityKey) ?? {};
  }

  private getKey(arenaId: number | string): string {
    return `${this.identityKey}:${arenaId}`;
  }
}
