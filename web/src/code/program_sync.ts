import type {
  Api,
  ErrorCode,
  ProgramLanguage,
  ProgramSummary,
  StoredProgram,
  TickarenaError,
} from "tickarena";
import type { DraftArena, DraftOrigin, Drafts, SyncState } from "./drafts";
import { LANGUAGE_LABELS } from "./languages";

/** The servers keep no more versions of a program either. */
const PENDING_COUNT_MAX = 32;
/** Each may be as large as a source, and the browser's storage is a few MB. */
const REFUSED_COUNT_MAX = 4;
/** A repetition with the same text would get these again. */
const REFUSAL_CODES: ErrorCode[] = ["too_large", "limit_exceeded", "invalid_argument"];

export interface DraftStatus {
  /**
   * "saved": at the last exchange, the servers' newest version had the draft's text. "deleted": they
   * no longer had its program. "unconfirmed": it is unchanged since a save, but that exchange failed.
   */
  kind: "saved" | "deleted" | "unconfirmed" | "unsaved";
  origin?: DraftOrigin;
  error?: unknown;
}

/** Returns undefined if `request` fails with `code`. */
function ignoreError<Value>(code: ErrorCode, request: Promise<Value>): Promise<Value | undefined> {
  return request.catch((error: TickarenaError) => {
    if (error.code !== code) {
      throw error;
    }
    return undefined;
  });
}

/**
 * Copies drafts to the arena's stored programs and back. It never replaces text that the other side
 * has not seen: a draft that conflicts with a newer version is saved as a further program. A text is
 * recorded as pending before it is sent, and any tab repeats it until the servers have answered.
 * Performs no I/O except through `api` and `drafts`, and has no timers.
 */
export class ProgramSync {
  private queue: Promise<unknown> = Promise.resolve();
  /** The result of each language's last syncDraft(). */
  private readonly statuses = new Map<ProgramLanguage, DraftStatus>();
  /** The versions that prepareSave() waits for, by language and text. */
  private readonly requestedVersions = new Map<string, DraftOrigin | undefined>();

  /** `onConflict` gets the name of the further program. */
  constructor(
    readonly api: Api,
    private readonly arena: DraftArena,
    private readonly drafts: Drafts,
    private readonly onConflict: (name: string) => void,
  ) {}

  /** Newest first. */
  async listOwnPrograms(): Promise<ProgramSummary[]> {
    return (await this.api.listPrograms(this.arena.id))
      .filter(({ participantId }) => participantId === this.arena.participantId)
      .sort((first, second) => second.savedAt - first.savedAt || second.id - first.id);
  }

  getStatus(language: ProgramLanguage): DraftStatus {
    const { origin } = this.drafts.readState(language);
    const last = this.statuses.get(language);
    const isConfirmed = last && JSON.stringify(last.origin) === JSON.stringify(origin);
    const unchangedKind = isConfirmed ? last.kind : "unconfirmed";
    const kind = origin && !this.hasChanges(language) ? unchangedKind : "unsaved";
    return { kind, origin, error: last?.error };
  }

  hasChanges(language: ProgramLanguage): boolean {
    const { origin, pendingSources } = this.drafts.readState(language);
    const source = this.drafts.readSource(language) ?? origin?.source;
    return pendingSources.length > 0 || source !== origin?.source;
  }

  /** Saves the draft's changes, or else continues with what another device has saved. */
  syncDraft(language: ProgramLanguage): Promise<void> {
    return this.runInOrder(() => this.exchangeDraft(language));
  }

  /**
   * Makes `source` a version of the draft, also if it is replaced before the servers answer.
   * Returns a function that syncs the draft unless that version exists, and returns the version.
   */
  prepareSave(
    language: ProgramLanguage,
    source = this.drafts.readSource(language) ?? "",
  ): () => Promise<DraftOrigin> {
    const key = `${language}:${source}`;
    const { origin: base } = this.drafts.readState(language);
    this.requestedVersions.set(key, undefined);
    this.addPendingSource(language, source);
    return () =>
      this.runInOrder(async () => {
        while (!this.requestedVersions.get(key)) {
          // Another tab may have sent the text, so that only it got the version.
          const sentVersion = await this.findSentVersion(language, source, base);
          if (sentVersion) {
            this.requestedVersions.set(key, sentVersion);
          } else {
            this.addPendingSource(language, source);
            await this.exchangeDraft(language);
          }
        }
        return this.requestedVersions.get(key) as DraftOrigin;
      });
  }

  /** Makes the draft a new program. */
  saveDraftAs(language: ProgramLanguage, name: string): Promise<void> {
    return this.runInOrder(async () => {
      const { api, arena, drafts } = this;
      await this.sendPendingSources(language);
      const [source, { generation }] = [drafts.readSource(language) ?? "", arena.tickInfo];
      const program = await api.createProgram(arena.id, { name, language, source });
      drafts.updateState(language, { origin: makeOrigin(program, source, generation) });
    });
  }

  /** Saves the present draft first. An older version becomes an unsaved change of the newest one. */
  openProgram({ id, language, source }: StoredProgram): Promise<void> {
    return this.runInOrder(async () => {
      const { generation } = this.arena.tickInfo;
      let newest: StoredProgram;
      do {
        await this.exchangeDraft(language);
        newest = await this.api.getProgram(this.arena.id, id);
      } while (this.hasChanges(language));
      this.drafts.writeSource(language, source);
      this.drafts.updateState(language, { origin: makeOrigin(newest, newest.source, generation) });
    });
  }

  private runInOrder<Value>(task: () => Promise<Value>): Promise<Value> {
    const result = this.queue.then(task);
    this.queue = result.catch(() => undefined);
    return result;
  }

  private addPendingSource(language: ProgramLanguage, source: string): void {
    const { pendingSources } = this.drafts.readState(language);
    if (!pendingSources.includes(source)) {
      pendingSources.push(source);
      // The first may have been sent.
      pendingSources.splice(1, pendingSources.length - PENDING_COUNT_MAX);
      this.drafts.updateState(language, { pendingSources });
    }
  }

  /** Searches the versions of the draft's program since `base`, unless `source` is still pending. */
  private async findSentVersion(language: ProgramLanguage, source: string, base?: DraftOrigin) {
    const { origin, pendingSources } = this.drafts.readState(language);
    const { generation } = this.arena.tickInfo;
    if (origin?.generation !== generation || pendingSources.includes(source)) {
      return undefined;
    }
    const firstVersion = base?.id === origin.id ? base.version : 1;
    for (let version = origin.version; version >= firstVersion; version--) {
      const program = await this.fetchProgram(language, origin.id, version);
      if (!program || program.source === source) {
        return program && makeOrigin(program, source, generation);
      }
    }
    return undefined;
  }

  /** Returns a function that tells whether a response still applies to the state in `drafts`. */
  private watchState(language: ProgramLanguage): () => boolean {
    const describeState = () => {
      const { origin, pendingSources, newName } = this.drafts.readState(language);
      return JSON.stringify([origin, pendingSources[0], newName]);
    };
    const description = describeState();
    return () => describeState() === description;
  }

  private async exchangeDraft(language: ProgramLanguage): Promise<void> {
    const { drafts } = this;
    try {
      let kind: DraftStatus["kind"] | undefined;
      do {
        await this.sendPendingSources(language);
        if (this.hasChanges(language)) {
          this.addPendingSource(language, drafts.readSource(language) ?? "");
          await this.sendPendingSources(language);
        }
        kind = await this.followNewestVersion(language);
      } while (!kind);
      this.statuses.set(language, { kind, origin: drafts.readState(language).origin });
    } catch (error) {
      this.statuses.set(language, { kind: "unconfirmed", error });
      throw error;
    }
  }

  /** Returns undefined if the exchange must be repeated. */
  private async followNewestVersion(language: ProgramLanguage) {
    const { drafts, arena } = this;
    const isCurrent = this.watchState(language);
    const [{ origin }, { generation }] = [drafts.readState(language), arena.tickInfo];
    const id =
      origin?.id ??
      (await this.listOwnPrograms()).find((program) => program.language === language)?.id;
    const newest = await this.fetchProgram(language, id);
    if (!isCurrent()) {
      return undefined;
    }
    if (this.hasChanges(language)) {
      return "unconfirmed";
    }
    if (newest && (!origin || isContinuation(newest, origin, generation))) {
      if (newest.source !== drafts.readSource(language)) {
        drafts.writeSource(language, newest.source);
      }
      drafts.updateState(language, { origin: makeOrigin(newest, newest.source, generation) });
      return "saved";
    }
    if (!origin || (!newest && origin.generation === generation)) {
      return "deleted";
    }
    // A restore has taken the draft's version back.
    this.addPendingSource(language, origin.source);
    return undefined;
  }

  private async sendPendingSources(language: ProgramLanguage): Promise<void> {
    const { drafts } = this;
    let refusal: TickarenaError | undefined;
    while (drafts.readState(language).pendingSources.length > 0) {
      const state = drafts.readState(language);
      const [source] = state.pendingSources;
      const isCurrent = this.watchState(language);
      const removeSource = (fields: Partial<SyncState>) => {
        const pendingSources = drafts.readState(language).pendingSources.slice(1);
        drafts.updateState(language, { ...fields, pendingSources, newName: undefined });
      };
      try {
        const fields = await this.sendSource(language, state, isCurrent);
        if (fields?.origin && this.requestedVersions.has(`${language}:${source}`)) {
          this.requestedVersions.set(`${language}:${source}`, fields.origin);
        }
        if (fields?.origin && isCurrent()) {
          removeSource(fields);
        } else if (fields && isCurrent()) {
          drafts.updateState(language, fields);
        }
      } catch (error) {
        if (!REFUSAL_CODES.includes((error as TickarenaError).code)) {
          throw error;
        }
        refusal = error as TickarenaError;
        if (isCurrent()) {
          const replacedSources = source === drafts.readSource(language) ? [] : [source];
          const sources = new Set([
            ...drafts.readState(language).refusedSources,
            ...replacedSources,
          ]);
          removeSource({ refusedSources: [...sources].slice(-REFUSED_COUNT_MAX) });
        }
      }
    }
    if (refusal) {
      throw refusal;
    }
  }

  /**
   * Takes the first pending text one step further. Returns its version as `origin`, or the `newName`
   * to record before it becomes a new program, or undefined if the step must be repeated.
   */
  private async sendSource(
    language: ProgramLanguage,
    { origin, pendingSources: [source], newName }: SyncState,
    isCurrent: () => boolean,
  ): Promise<Partial<SyncState> | undefined> {
    const { api, arena } = this;
    const { generation } = arena.tickInfo;
    const accept = (program?: ProgramSummary) =>
      program && { origin: makeOrigin(program, source, generation) };
    if (newName !== undefined) {
      const creation = api.createProgram(arena.id, { name: newName, language, source });
      let program = await ignoreError("conflict", creation);
      if (!program) {
        // Another device may have continued with what an unanswered request created.
        const programs = await this.listOwnPrograms();
        const id = programs.find(({ name }) => name === newName)?.id;
        const first = await this.fetchProgram(language, id, 1);
        if (first?.source !== source) {
          return { newName: findUnusedName(newName, programs) };
        }
        program = first;
      }
      if (newName !== (origin?.name ?? LANGUAGE_LABELS[language])) {
        this.onConflict(newName);
      }
      return accept(program);
    }
    if (!origin) {
      return { newName: LANGUAGE_LABELS[language] };
    }
    const save = (baseVersion: number) => {
      const request = api.saveProgram(arena.id, origin.id, { source, baseVersion });
      return ignoreError("not_found", ignoreError("conflict", request));
    };
    // A tab that is being closed can send only one request.
    const isEdit = source !== origin.source && origin.generation === generation;
    const saved = isEdit && (await save(origin.version));
    if (saved) {
      return accept(saved);
    }
    const newest = await this.fetchProgram(language, origin.id);
    if (!newest) {
      return { newName: origin.name };
    }
    if (newest.source === source) {
      return accept(newest);
    }
    if (newest.source === origin.source) {
      return isCurrent() ? accept(await save(newest.version)) : undefined;
    }
    // The text is unchanged, or another device has continued with what an unanswered request saved.
    const version = origin.version + Number(source !== origin.source);
    const earlier = await this.fetchProgram(language, origin.id, version);
    return earlier?.source === source
      ? accept(earlier)
      : { newName: findUnusedName(origin.name, await this.listOwnPrograms()) };
  }

  /** After a restore, `id` may be that of any other program. `version` defaults to the newest. */
  private async fetchProgram(language: ProgramLanguage, id?: number, version?: number) {
    const { api, arena } = this;
    const program = id && (await ignoreError("not_found", api.getProgram(arena.id, id, version)));
    return program && program.language === language && program.participantId === arena.participantId
      ? program
      : undefined;
  }
}

function makeOrigin(program: ProgramSummary, source: string, generation: number): DraftOrigin {
  return { id: program.id, name: program.name, version: program.version, source, generation };
}

/** Whether a draft that equals `origin` loses nothing by becoming `newest`. */
function isContinuation(newest: StoredProgram, origin: DraftOrigin, generation: number): boolean {
  return (
    newest.source === origin.source ||
    (newest.version > origin.version && origin.generation === generation)
  );
}

function findUnusedName(preferredName: string, programs: ProgramSummary[]): string {
  const stem = [...preferredName.replace(/ \(\d+\)$/, "")].slice(0, 30).join("");
  let name = preferredName;
  for (let number = 2; programs.some((program) => program.name === name); number++) {
    name = `${stem} (${number})`;
  }
  return name;
}
