import type { Api, Arena, ProgramLanguage, StoredProgram, TickarenaError } from "tickarena";
import { showToast } from "../dom";
import type { DraftOrigin, Drafts } from "./drafts";
import { LANGUAGE_LABELS } from "./editor";

/**
 * Copies drafts to the arena's stored programs and back. It never replaces text that the other side
 * has not seen: a draft that conflicts with a newer version is saved as a further program.
 */
export class ProgramSync {
  private queue: Promise<unknown> = Promise.resolve();

  constructor(
    readonly api: Api,
    readonly arena: Arena,
    private readonly drafts: Drafts,
  ) {}

  /** Newest first. */
  async listOwnPrograms() {
    return (await this.api.listPrograms(this.arena.id))
      .filter(({ participantId }) => participantId === this.arena.participantId)
      .sort((first, second) => second.savedAt - first.savedAt || second.id - first.id);
  }

  /** Continues with what another device has saved, unless the draft has unsaved changes. */
  refreshDraft(language: ProgramLanguage): Promise<void> {
    return this.runInOrder(async () => {
      const { drafts } = this;
      const origin = drafts.readOrigin(language);
      const program = (await this.listOwnPrograms()).find((entry) =>
        origin ? entry.id === origin.id : entry.language === language,
      );
      if (program && program.version > (origin?.version ?? 0)) {
        const stored = await this.api.getProgram(this.arena.id, program.id);
        if (drafts.readSource(language) === drafts.readOrigin(language)?.source) {
          this.setDraft(stored);
        }
      } else if (origin && program?.version !== origin.version) {
        // The program was deleted, or the arena was restored from an older backup.
        drafts.writeOrigin(language, { ...origin, source: undefined });
      }
    });
  }

  /** Saves the present draft first. */
  openProgram(program: StoredProgram): Promise<void> {
    return this.runInOrder(async () => {
      const source = this.drafts.readSource(program.language);
      const saved = source === undefined ? undefined : await this.save(program.language, source);
      // That save may have added a version to `program`.
      const newest = saved?.id === program.id ? saved : undefined;
      this.setDraft(program, newest);
    });
  }

  /** `source` defaults to the draft. `name` makes it a new program. */
  saveDraft(language: ProgramLanguage, source?: string, name?: string): Promise<DraftOrigin> {
    return this.runInOrder(() =>
      this.save(language, source ?? this.drafts.readSource(language) ?? "", name),
    );
  }

  /** Follows a deletion or a restore, after which the servers may lack the draft's version. */
  verifyOrigin(language: ProgramLanguage): Promise<void> {
    return this.runInOrder(async () => {
      const origin = this.drafts.readOrigin(language);
      if (origin?.source === undefined) {
        return;
      }
      const stored = await this.api
        .getProgram(this.arena.id, origin.id, origin.version)
        .catch((error: TickarenaError) => {
          if (error.code !== "not_found") {
            throw error;
          }
        });
      const isCurrent = JSON.stringify(this.drafts.readOrigin(language)) === JSON.stringify(origin);
      if (isCurrent && stored?.source !== origin.source) {
        this.drafts.writeOrigin(language, { ...origin, source: undefined });
      }
    });
  }

  private runInOrder<Value>(task: () => Promise<Value>): Promise<Value> {
    const result = this.queue.then(task);
    this.queue = result.catch(() => undefined);
    return result;
  }

  /** An older version becomes an unsaved change of the newest one. */
  private setDraft(program: StoredProgram, newest?: DraftOrigin): void {
    const { id, name, language, source, versions } = program;
    const { version } = versions[versions.length - 1];
    const origin = { id, name, version, source: version === program.version ? source : undefined };
    this.drafts.writeSource(language, source);
    this.drafts.writeOrigin(language, newest ?? origin);
  }

  private async save(language: ProgramLanguage, source: string, newName?: string) {
    const { api, arena, drafts } = this;
    const origin = drafts.readOrigin(language);
    if (!newName && origin?.source === source) {
      return origin;
    }
    const create = (name: string) => api.createProgram(arena.id, { name, language, source });
    const createCopy = async (error: TickarenaError) => {
      if (newName || !["conflict", "not_found"].includes(error.code)) {
        throw error;
      }
      const names = (await this.listOwnPrograms()).map(({ name }) => name);
      const stem = origin?.name.replace(/ \(\d+\)$/, "").slice(0, 30) ?? LANGUAGE_LABELS[language];
      let name = stem;
      for (let number = 2; names.includes(name); number++) {
        name = `${stem} (${number})`;
      }
      const program = await create(name);
      if (error.code === "conflict") {
        showToast(`Another tab or device has saved other text, so yours is now “${name}”.`);
      }
      return program;
    };
    const { id, name, version } = await (
      origin && !newName
        ? api.saveProgram(arena.id, origin.id, { source, baseVersion: origin.version })
        : create(newName ?? LANGUAGE_LABELS[language])
    ).catch(createCopy);
    const saved = { id, name, version, source };
    // Another tab of this browser may have opened another program meanwhile.
    if (drafts.readOrigin(language)?.id === origin?.id) {
      drafts.writeOrigin(language, saved);
    }
    return saved;
  }
}
