import { isRetryable, type ProgramLanguage, type StoredProgram } from "tickarena";
import { createElement, getElement, showToast } from "../dom";
import { describeError } from "../messages";
import type { DraftOrigin, Drafts } from "./drafts";
import { type Editor, LANGUAGE_LABELS, loadEditor } from "./editor";
import type { ProgramSync } from "./program_sync";

/** A draft is saved this long after its last change, and again after a failure. */
const SAVE_DELAY_MS = 5000;
/** After this time, the editor opens without waiting for the stored programs. */
const RESPONSE_TIMEOUT_MS = 2000;

export function waitBriefly<Value>(request: Promise<Value>): Promise<Value | undefined> {
  const timeout = new Promise<undefined>((resolve) => setTimeout(resolve, RESPONSE_TIMEOUT_MS));
  return Promise.race([request, timeout]).catch(() => undefined);
}

/** The editor of one language's draft. It keeps the draft in the browser and on the servers. */
export class DraftEditor {
  readonly status = createElement("small", { id: "save-status", dir: "auto" });
  language: ProgramLanguage = "javascript";
  editor!: Editor;
  /** The draft as this tab last read or wrote it. */
  private knownSource?: string;
  private hasWarned = false;
  private readonly saveTimers = new Map<ProgramLanguage, ReturnType<typeof setTimeout>>();
  private readonly saveErrors = new Map<ProgramLanguage, string>();

  constructor(
    private readonly drafts: Drafts,
    private readonly sync: ProgramSync,
    private readonly onRun: () => void,
  ) {
    // Each tab follows the stored draft, so an edit never starts from an outdated one.
    for (const type of ["storage", "pageshow", "focus"]) {
      addEventListener(type, () => this.loadDraft());
    }
    let { generation } = sync.arena.tickInfo;
    sync.arena.on("tick", (info) => {
      if (info.generation !== generation && this.knownSource !== undefined) {
        // A restore may have taken the stored programs back.
        void this.verifyStatus();
        this.scheduleSave(this.language);
      }
      generation = info.generation;
    });
    document.addEventListener("visibilitychange", () =>
      [...this.saveTimers.keys()].forEach((language) => this.scheduleSave(language, 0)),
    );
  }

  /** `defaultSource` is shown if there is no draft. */
  async showLanguage(language: ProgramLanguage, defaultSource: string): Promise<void> {
    const refresh = this.sync.refreshDraft(language).then(() => this.loadDraft());
    const [createEditor] = await Promise.all([loadEditor(language), waitBriefly(refresh)]);
    const parent = getElement("editor");
    const open = (source: string) => {
      parent.replaceChildren();
      const onChange = (text: string) => this.writeDraft(text);
      this.editor = createEditor({ parent, source, onChange, onRun: this.onRun });
    };
    (this.editor as Editor | undefined)?.destroy();
    this.language = language;
    this.knownSource = this.drafts.readSource(language);
    try {
      open(this.knownSource ?? defaultSource);
    } catch (error) {
      // The damaged text stays the draft until the first edit.
      showToast(describeError(error));
      open(defaultSource);
    }
    if (this.knownSource !== undefined) {
      this.scheduleSave(language);
    }
    this.showStatus();
  }

  /** Returns a function that saves the present text, also if it has been edited since. */
  prepareSave(name?: string): () => Promise<DraftOrigin> {
    const { language } = this;
    const source = this.editor.getSource();
    this.writeDraft(source);
    let result: Promise<DraftOrigin> | undefined;
    const save = () => {
      // The queue keeps the order of both.
      void this.verifyStatus();
      return this.saveDraft(language, source, name);
    };
    return () =>
      (result ??= save().catch((error: unknown) => {
        result = undefined;
        throw error;
      }));
  }

  /** Checks that the servers still have what the status calls saved. */
  async verifyStatus(): Promise<void> {
    await this.sync.verifyOrigin(this.language).catch(() => undefined);
    this.showStatus();
  }

  /** The caller then shows the program's language. */
  async openProgram(program: StoredProgram): Promise<void> {
    await this.sync.openProgram(program);
    this.loadDraft();
  }

  private loadDraft(): void {
    const source = this.drafts.readSource(this.language);
    if (this.editor && source !== undefined && source !== this.knownSource) {
      this.knownSource = source;
      this.editor.setSource(source);
    }
    this.showStatus();
  }

  private writeDraft(source: string): void {
    // Writing a loaded draft back could overwrite a still newer one.
    if (source === this.knownSource) {
      return;
    }
    this.knownSource = source;
    if (!this.drafts.writeSource(this.language, source) && !this.hasWarned) {
      this.hasWarned = true;
      showToast("This browser does not keep your program. Wait for “saved” before you leave.");
    }
    this.scheduleSave(this.language);
    this.showStatus();
  }

  private scheduleSave(language: ProgramLanguage, delayMs = SAVE_DELAY_MS): void {
    clearTimeout(this.saveTimers.get(language));
    const save = () => {
      this.saveTimers.delete(language);
      this.saveDraft(language).catch(() => undefined);
    };
    this.saveTimers.set(language, setTimeout(save, delayMs));
  }

  private async saveDraft(language: ProgramLanguage, source?: string, name?: string) {
    try {
      const origin = await this.sync.saveDraft(language, source, name);
      this.saveErrors.delete(language);
      if (origin.source !== this.drafts.readSource(language)) {
        this.scheduleSave(language);
      }
      return origin;
    } catch (error) {
      this.saveErrors.set(language, describeError(error));
      if (isRetryable(error)) {
        this.scheduleSave(language);
      }
      throw error;
    } finally {
      this.showStatus();
    }
  }

  private showStatus(): void {
    const { drafts, language } = this;
    const [source, origin] = [drafts.readSource(language), drafts.readOrigin(language)];
    const error = this.saveErrors.get(language);
    const state =
      origin && origin.source === source
        ? `version ${origin.version} saved`
        : `only in this browser${error ? `. ${error}` : ""}`;
    this.status.textContent =
      source === undefined ? "" : `${origin?.name ?? LANGUAGE_LABELS[language]}: ${state}`;
  }
}
