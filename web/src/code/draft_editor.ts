import type { Arena, ProgramLanguage, StoredProgram } from "tickarena";
import { createElement, getElement, showToast } from "../dom";
import { describeError } from "../messages";
import type { DraftOrigin, Drafts } from "./drafts";
import { type Editor, loadEditor } from "./editor";
import { LANGUAGE_LABELS } from "./languages";
import type { ProgramSync } from "./program_sync";

/** A draft is saved this long after its last change, and again after a failure. */
const SAVE_DELAY_MS = 5000;
/** An unchanged draft on the screen is compared with the servers' newest version this often. */
const POLL_INTERVAL_MS = 10_000;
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
  /** Whether the editor shows other text than the draft, which is damaged or was declined. */
  hasLoadFailed = false;
  /** The draft as this tab last read or wrote it. */
  private knownSource?: string;
  private hasWarned = false;
  private syncTimer?: ReturnType<typeof setTimeout>;

  constructor(
    arena: Arena,
    private readonly drafts: Drafts,
    private readonly sync: ProgramSync,
    private readonly onRun: () => void,
  ) {
    // Each tab follows the stored draft, so an edit never starts from an outdated one.
    addEventListener("storage", () => this.loadDraft());
    const refresh = () => {
      this.loadDraft();
      void this.syncDrafts();
    };
    for (const type of ["pageshow", "focus", "online", "visibilitychange"]) {
      addEventListener(type, refresh);
    }
    // The panel has been opened again.
    new IntersectionObserver(([{ isIntersecting }]) => isIntersecting && refresh()).observe(
      getElement("code-panel"),
    );
    let { generation } = arena.tickInfo;
    arena.on("tick", (info) => {
      if (info.generation !== generation) {
        // A restore may have taken the stored programs back.
        void this.syncDrafts(listLanguages());
      }
      generation = info.generation;
    });
    listLanguages().forEach((language) => drafts.importLegacyDraft(language));
  }

  /** `defaultSource` is shown if there is no draft. */
  async showLanguage(language: ProgramLanguage, defaultSource: string): Promise<void> {
    const [createEditor] = await Promise.all([
      loadEditor(language),
      waitBriefly(this.syncDrafts([language])),
    ]);
    const parent = getElement("editor");
    const open = (source: string) => {
      parent.replaceChildren();
      const onChange = (text: string) => {
        this.hasLoadFailed = false;
        this.writeDraft(text);
      };
      this.editor = createEditor({ parent, source, onChange, onRun: this.onRun });
    };
    // Blocks report an edit only with the next frame, or when asked for their source.
    (this.editor as Editor | undefined)?.getSource();
    (this.editor as Editor | undefined)?.destroy();
    this.language = language;
    this.hasLoadFailed = false;
    this.knownSource = this.drafts.readSource(language);
    try {
      open(this.knownSource ?? defaultSource);
    } catch (error) {
      // The text that did not open stays the draft until the first edit.
      showToast(describeError(error));
      open(defaultSource);
      this.hasLoadFailed = true;
    }
    this.showStatus();
  }

  /** Saves the present text. Returns a function that gets its version, also after further edits. */
  saveVersion(): () => Promise<DraftOrigin> {
    this.writeEditorSource();
    const getVersion = this.sync.prepareSave(this.language);
    this.showStatus();
    void this.syncDrafts();
    return getVersion;
  }

  async saveAs(name: string): Promise<void> {
    this.writeEditorSource();
    await this.sync.saveDraftAs(this.language, name);
    await this.syncDrafts();
  }

  /** The caller then shows the program's language. */
  async openProgram(program: StoredProgram): Promise<void> {
    await this.sync.openProgram(program);
    this.loadDraft();
  }

  /** Syncs the drafts of `languages` and all that have changes. The status shows a failure. */
  async syncDrafts(languages = [this.language]): Promise<void> {
    const { sync } = this;
    const listChanged = () => listLanguages().filter((language) => sync.hasChanges(language));
    const syncLanguage = (language: ProgramLanguage) =>
      sync.syncDraft(language).catch(() => undefined);
    clearTimeout(this.syncTimer);
    this.syncTimer = undefined;
    await Promise.all([...new Set([...languages, ...listChanged()])].map(syncLanguage));
    this.loadDraft();
    if (this.syncTimer === undefined) {
      this.scheduleSync(listChanged().length > 0 ? SAVE_DELAY_MS : POLL_INTERVAL_MS);
    }
  }

  private scheduleSync(delayMs: number): void {
    clearTimeout(this.syncTimer);
    this.syncTimer = setTimeout(() => {
      const isShown = !document.hidden && !getElement("code-panel").hidden;
      void this.syncDrafts(isShown ? [this.language] : []);
    }, delayMs);
  }

  private loadDraft(): void {
    (this.editor as Editor | undefined)?.getSource();
    const source = this.drafts.readSource(this.language);
    if (this.editor && source !== undefined && source !== this.knownSource) {
      this.knownSource = source;
      try {
        this.editor.setSource(source);
      } catch (error) {
        this.hasLoadFailed = true;
        showToast(describeError(error));
      }
    }
    this.showStatus();
  }

  private writeEditorSource(): void {
    const source = this.editor.getSource();
    if (!this.hasLoadFailed) {
      this.writeDraft(source);
    }
  }

  private writeDraft(text: string): void {
    // The servers store UTF-8, which has no unpaired surrogates.
    const source = text.replace(/\p{Surrogate}/gu, "\ufffd");
    // Writing a loaded draft back could overwrite a still newer one.
    if (source === this.knownSource) {
      return;
    }
    this.knownSource = source;
    if (!this.drafts.writeSource(this.language, source) && !this.hasWarned) {
      this.hasWarned = true;
      showToast("This browser does not keep your program. Wait for “saved” before you leave.");
    }
    this.scheduleSync(SAVE_DELAY_MS);
    this.showStatus();
  }

  private showStatus(): void {
    const { kind, origin, error } = this.sync.getStatus(this.language);
    const state = {
      saved: `version ${origin?.version} saved`,
      unconfirmed: `version ${origin?.version}, not confirmed by the servers`,
      deleted: "deleted, and only in this browser",
      unsaved: "only in this browser",
    }[kind];
    const description = this.hasLoadFailed ? "not opened, and an edit here replaces it" : state;
    const cause = error ? `. ${describeError(error)}` : "";
    this.status.textContent =
      this.drafts.readSource(this.language) === undefined
        ? ""
        : `${origin?.name ?? LANGUAGE_LABELS[this.language]}: ${description}${cause}`;
  }
}

function listLanguages(): ProgramLanguage[] {
  return Object.keys(LANGUAGE_LABELS) as ProgramLanguage[];
}
