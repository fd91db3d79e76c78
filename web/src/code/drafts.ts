import { type Arena, type ProgramLanguage, readTokenClaims } from "tickarena";
import { readItem, readJsonItem, writeItem } from "../storage";

/** The version of a stored program from which a draft continues. */
export interface DraftOrigin {
  id: number;
  name: string;
  version: number;
  /** Of that version; undefined if the draft must be saved whatever its text. */
  source?: string;
}

/** The programs that this browser keeps for one identity: one for each arena and language. */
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

  readLanguage(): ProgramLanguage | undefined {
    return readJsonItem("localStorage", `${this.identityKey}:language`);
  }

  writeLanguage(language: ProgramLanguage): void {
    writeItem("localStorage", `${this.identityKey}:language`, JSON.stringify(language));
  }

  readSource(language: ProgramLanguage): string | undefined {
    return (
      readItem("localStorage", this.getKey(language)) ??
      (language === "javascript" ? readItem("localStorage", this.nameKey) : undefined)
    );
  }

  /** Returns false if the draft will not survive a reload. */
  writeSource(language: ProgramLanguage, source: string): boolean {
    const { id, name } = this.arena;
    const isStored = writeItem("localStorage", this.getKey(language), source);
    writeItem(
      "localStorage",
      this.identityKey,
      JSON.stringify({ ...this.readArenaNames(), [id]: name }),
    );
    return isStored;
  }

  readOrigin(language: ProgramLanguage): DraftOrigin | undefined {
    return readJsonItem("localStorage", this.getOriginKey(language));
  }

  writeOrigin(language: ProgramLanguage, origin: DraftOrigin): void {
    writeItem("localStorage", this.getOriginKey(language), JSON.stringify(origin));
  }

  /** The identity's drafts of other arenas, which may have been deleted since. */
  listOtherDrafts(language: ProgramLanguage): [arenaName: string, source: string][] {
    return Object.entries(this.readArenaNames())
      .filter(([id]) => Number(id) !== this.arena.id)
      .map(([id, name]): [string, string] => [
        name,
        readItem("localStorage", this.getKey(language, id)) ?? "",
      ])
      .filter(([, source]) => source);
  }

  private readArenaNames(): Record<string, string> {
    return readJsonItem("localStorage", this.identityKey) ?? {};
  }

  private getKey(language: ProgramLanguage, arenaId: number | string = this.arena.id): string {
    return `${this.identityKey}:${arenaId}${language === "javascript" ? "" : `:${language}`}`;
  }

  private getOriginKey(language: ProgramLanguage): string {
    return `${this.getKey(language)}:origin:${this.arena.participantId}`;
  }
}
