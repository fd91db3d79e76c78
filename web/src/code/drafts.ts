import { type Arena, type ProgramLanguage, readTokenClaims } from "tickarena";
import { listKeys, readItem, readJsonItem, writeItem } from "../storage";

/** The version of a stored program from which a draft continues. */
export interface DraftOrigin {
  id: number;
  name: string;
  version: number;
  source: string;
  /** The log generation in which the servers last had this version. */
  generation: number;
}

/** How a draft relates to the servers. All tabs of a browser share it. */
export interface SyncState {
  origin?: DraftOrigin;
  /** The texts to save, in order. The servers may have the first without having answered. */
  pendingSources: string[];
  /** The name with which the first pending text may have been sent as a new program. */
  newName?: string;
  /** Texts that were replaced in the editor, and that the servers then refused. */
  refusedSources: string[];
}

export type DraftArena = Pick<
  Arena,
  "id" | "name" | "role" | "identityToken" | "participantId" | "participantName" | "tickInfo"
>;

/** Release 0.4.0 omitted `source` if the servers lacked the version. */
type LegacyOrigin = Pick<DraftOrigin, "id" | "name" | "version"> & { source?: string };

const readText = (key: string) => readItem("localStorage", key);
const readJson = <Value>(key: string) => readJsonItem<Value>("localStorage", key);
const writeJson = (key: string, value: unknown) =>
  writeItem("localStorage", key, JSON.stringify(value));

/**
 * The programs that this browser keeps for one participant: one for each language. The text and its
 * SyncState are separate items, so that a tab that saves never overwrites what another one types.
 */
export class Drafts {
  private readonly participantKey: string;
  /** The same for one user's participants. Its item has their arenas' names, by participant key. */
  private readonly userKey: string;
  /** Release 0.4.0 kept a guest's drafts by name, and 0.3.0 all. These items are never written. */
  private readonly legacyUserKey: string;
  private readonly legacyNameKey: string;
  /** False for a guest who came with a personal link: the name may be another user's here. */
  private readonly ownsLegacyKeys: boolean;

  /** `linkToken` is that of the page's link. */
  constructor(
    private readonly arena: DraftArena,
    linkToken: string,
  ) {
    const name = arena.participantName.normalize().toLowerCase();
    const { subject = "" } = readTokenClaims(arena.identityToken);
    const isGuest = subject.startsWith("guest-");
    // A guest gets another subject with each share link, so only the name connects their lessons.
    const hasShareLink = !readTokenClaims(linkToken).subject;
    const [guestId, subjectId] = [[arena.role, name], [subject]].map((id) => JSON.stringify(id));
    this.participantKey = `draft:${JSON.stringify([subject, arena.id])}`;
    this.userKey = `user:${hasShareLink ? guestId : subjectId}`;
    this.legacyUserKey = `drafts:${isGuest ? guestId : subjectId}`;
    this.legacyNameKey = `program:${name}`;
    this.ownsLegacyKeys = hasShareLink || !isGuest;
  }

  readLanguage(): ProgramLanguage | undefined {
    return (
      readJson(`${this.userKey}:language`) ??
      (this.ownsLegacyKeys ? readJson(`${this.legacyUserKey}:language`) : undefined)
    );
  }

  writeLanguage(language: ProgramLanguage): void {
    writeJson(`${this.userKey}:language`, language);
  }

  readSource(language: ProgramLanguage): string | undefined {
    return readText(`${this.participantKey}:${language}`);
  }

  /** Returns false if the draft will not survive a reload. */
  writeSource(language: ProgramLanguage, source: string): boolean {
    const { participantKey, userKey, arena } = this;
    const isStored = writeItem("localStorage", `${participantKey}:${language}`, source);
    writeJson(userKey, { ...readJson<object>(userKey), [participantKey]: arena.name });
    return isStored;
  }

  readState(language: ProgramLanguage): SyncState {
    const emptyState = { pendingSources: [], refusedSources: [] };
    return readJson(`${this.participantKey}:${language}:state`) ?? emptyState;
  }

  updateState(language: ProgramLanguage, fields: Partial<SyncState>): void {
    const state = { ...this.readState(language), ...fields };
    writeJson(`${this.participantKey}:${language}:state`, state);
  }

  /** Continues with the draft of an earlier release, if no other participant may have written it. */
  importLegacyDraft(language: ProgramLanguage): void {
    const { source, origin, isOwn } = this.readLegacyDraft(language);
    if (source === undefined || !isOwn || this.readSource(language) !== undefined) {
      return;
    }
    if (origin?.source !== undefined) {
      const { generation } = this.arena.tickInfo;
      this.updateState(language, { origin: { ...origin, source: origin.source, generation } });
    }
    this.writeSource(language, source);
  }

  /** The user's further texts in this browser. Their arenas may have been deleted since. */
  listOtherDrafts(language: ProgramLanguage): [arenaName: string, source: string][] {
    const readNames = (key: string) => Object.entries(readJson<Record<string, string>>(key) ?? {});
    const arenaNames = new Map<string | undefined, string>();
    for (const [id, name] of this.ownsLegacyKeys ? readNames(this.legacyUserKey) : []) {
      if (Number(id) !== this.arena.id) {
        arenaNames.set(readText(this.getLegacyKey(language, id)), name);
      }
    }
    for (const [key, name] of readNames(this.userKey)) {
      arenaNames.set(readText(`${key}:${language}`), name);
    }
    const { source, isOffered } = this.readLegacyDraft(language);
    for (const text of [isOffered ? source : "", ...this.readState(language).refusedSources]) {
      arenaNames.set(text, this.arena.name);
    }
    arenaNames.delete(this.readSource(language));
    return [...arenaNames].flatMap(([text, name]) => (text ? [[name, text]] : []));
  }

  /** Each participant who saved the draft has left an origin, which is the only sign of its author. */
  private readLegacyDraft(language: ProgramLanguage) {
    const key = this.getLegacyKey(language, this.arena.id);
    const source =
      readText(key) ?? (language === "javascript" ? readText(this.legacyNameKey) : undefined);
    const ownKey = `${key}:origin:${this.arena.participantId}`;
    const origin = readJson<LegacyOrigin>(ownKey);
    const otherOrigins = listKeys("localStorage")
      .filter((originKey) => originKey.startsWith(`${key}:origin:`) && originKey !== ownKey)
      .map((originKey) => readJson<LegacyOrigin>(originKey));
    const hasAccess = origin !== undefined || this.ownsLegacyKeys;
    const isSavedByOther = otherOrigins.some((other) => other?.source === source);
    return {
      source,
      origin,
      isOwn: origin?.source === source || (hasAccess && otherOrigins.length === 0),
      // Without an origin, the other participant is this user with an earlier share link.
      isOffered: origin ? origin.source !== source && !isSavedByOther : hasAccess,
    };
  }

  private getLegacyKey(language: ProgramLanguage, arenaId: number | string): string {
    return `${this.legacyUserKey}:${arenaId}${language === "javascript" ? "" : `:${language}`}`;
  }
}
