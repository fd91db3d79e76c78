import { Api, type Arena, type ProgramLanguage, readTokenClaims } from "tickarena";
import { copyLink } from "../clipboard";
import { createButton, setMenuAction } from "../controls";
import { createElement, getElement, showToast } from "../dom";
import type { InputReporter } from "../input_reporter";
import { makeLink } from "../links";
import { reportError } from "../messages";
import type { SimulationClock } from "../practice";
import { DraftEditor, waitBriefly } from "./draft_editor";
import { Drafts } from "./drafts";
import { getExamples } from "./examples";
import { LANGUAGE_LABELS } from "./languages";
import { printLine } from "./output_panel";
import { ProgramRun } from "./program_run";
import { fetchPythonFiles, preloadSandbox } from "./program_sandbox";
import { ProgramSync } from "./program_sync";
import { showProgramsDialog } from "./programs_dialog";
import type { OutputLine, PythonFiles } from "./protocol";

export { showProgramsDialog };

export interface CodePanelOptions {
  /** The token of the page's link. */
  linkToken: string;
  /** Replaces the arena as the target of programs. Each run resets it. */
  practiceClock?: SimulationClock;
  inputReporter?: InputReporter;
}

/** Edits and runs a program. */
class CodePanel {
  private readonly drafts: Drafts;
  private readonly sync: ProgramSync;
  private readonly draftEditor: DraftEditor;
  private readonly languageSelect = createElement(
    "select",
    { id: "language", ariaLabel: "Language" },
    ...Object.entries(LANGUAGE_LABELS).map(([language, label]) => new Option(label, language)),
  );
  private readonly exampleSelect = getElement<HTMLSelectElement>("examples");
  private readonly stopButton = getElement<HTMLButtonElement>("stop-program");
  private pythonFiles?: PythonFiles;
  private run?: ProgramRun;

  constructor(
    private readonly arena: Arena,
    private readonly options: CodePanelOptions,
  ) {
    this.drafts = new Drafts(arena, options.linkToken);
    const api = new Api({ baseUrl: arena.baseUrl, token: arena.identityToken });
    this.sync = new ProgramSync(api, arena, this.drafts, (name) =>
      showToast(`Another tab or device has saved other text, so yours is now “${name}”.`),
    );
    options.inputReporter?.resumeProgramReports(({ language, source }) =>
      this.sync.prepareSave(language, source),
    );
    this.draftEditor = new DraftEditor(arena, this.drafts, this.sync, () => this.runProgram());
  }

  async start(): Promise<void> {
    const request = this.findFirstLanguage();
    const language = await waitBriefly(request);
    // JavaScript needs no further download.
    await this.showLanguage(language ?? "javascript").catch(() => this.showLanguage("javascript"));
    const onclick = () => this.runProgram();
    Object.assign(getElement("run-program"), { disabled: false, onclick });
    this.stopButton.onclick = () => this.run?.stop();
    setMenuAction(
      this.languageSelect,
      () =>
        void this.selectLanguage(this.languageSelect.value as ProgramLanguage).catch(reportError),
    );
    setMenuAction(this.exampleSelect, () => this.loadExample());
    this.exampleSelect.onfocus = () => this.showExamples();
    this.exampleSelect.before(this.languageSelect);
    this.exampleSelect.after(createButton("Programs…", () => this.showPrograms()));
    getElement("editor").after(this.draftEditor.status);
    // A late answer still opens the student's program, unless they have begun to work.
    const showLateLanguage = async (lateLanguage?: ProgramLanguage) => {
      const hasBegun =
        this.languageSelect.disabled ||
        this.drafts.readLanguage() ||
        this.sync.hasChanges("javascript") ||
        this.run;
      if (lateLanguage && lateLanguage !== this.draftEditor.language && !language && !hasBegun) {
        await this.showLanguage(lateLanguage);
      }
    };
    request.then(showLateLanguage).catch(() => undefined);
  }

  /** The one that the user chose last, or else that of their newest stored program. */
  private async findFirstLanguage(): Promise<ProgramLanguage | undefined> {
    return this.drafts.readLanguage() ?? (await this.sync.listOwnPrograms())[0]?.language;
  }

  private async selectLanguage(language: ProgramLanguage): Promise<void> {
    await this.showLanguage(language).catch((cause: unknown) => {
      const label = LANGUAGE_LABELS[language];
      throw new Error(`${label} could not be loaded. Try again in a moment.`, { cause });
    });
    this.drafts.writeLanguage(language);
  }

  private async showLanguage(language: ProgramLanguage): Promise<void> {
    const { draftEditor, languageSelect } = this;
    languageSelect.disabled = true;
    try {
      this.pythonFiles ??= language === "python" ? await fetchPythonFiles() : undefined;
      await draftEditor.showLanguage(language, this.listExamples(language)[0][1]);
    } finally {
      Object.assign(languageSelect, { disabled: false, value: draftEditor.language });
    }
    this.showExamples();
  }

  private showExamples(): void {
    const { exampleSelect } = this;
    const { language } = this.draftEditor;
    exampleSelect.replaceChildren(
      exampleSelect.options[0],
      ...this.listExamples(language).map(([title, source]) => new Option(title, source)),
      ...this.drafts
        .listOtherDrafts(language)
        .map(([name, source]) => new Option(`My program in “${name}”`, source)),
    );
    exampleSelect.value = "";
  }

  private listExamples(language: ProgramLanguage) {
    return getExamples(
      language,
      this.arena.role === "teacher",
      this.arena.getMatch()?.starterProgram,
    );
  }

  private loadExample(): void {
    this.replaceSource(this.exampleSelect.value);
    this.exampleSelect.value = "";
  }

  private replaceSource(source: string): void {
    const { editor, language } = this.draftEditor;
    const isExample =
      this.listExamples(language).some(([, text]) => text === editor.getSource()) &&
      !this.draftEditor.hasLoadFailed;
    if (isExample || confirm("Replace your program?")) {
      if (!isExample) {
        // The replaced text remains as an earlier version.
        this.draftEditor.saveVersion();
      }
      editor.setSource(source);
    }
  }

  private runProgram(): void {
    const { editor, language } = this.draftEditor;
    // This reports a pending edit, which replaces a draft that did not open.
    editor.getSource();
    if (this.draftEditor.hasLoadFailed) {
      showToast("Your program is not open. Open it from “Programs…”, or choose an example.");
      return;
    }
    const { practiceClock, inputReporter } = this.options;
    const practice = practiceClock?.simulation;
    const previousCompletion = (this.run?.stop() ?? Promise.resolve()).then(
      () => void practice?.reset(),
    );
    getElement("program-output").replaceChildren();
    const save = this.draftEditor.saveVersion();
    const text = { language, source: this.drafts.readSource(language) ?? "" };
    this.stopButton.disabled = false;
    const showLine = (line: OutputLine) => {
      const { level, text, lineNumber } = line;
      printLine(
        language === "blocks" ? { level, text: text.replace("TickarenaError: ", "") } : line,
      );
      if (level === "error" && lineNumber && editor === this.draftEditor.editor) {
        editor.markError(lineNumber, text);
      }
    };
    const run: ProgramRun = new ProgramRun(
      practice ?? this.arena,
      { source: editor.prepareRun(), python: language === "python" ? this.pythonFiles : undefined },
      previousCompletion,
      (line) => this.run === run && showLine(line),
      () => {
        this.stopButton.disabled = true;
        inputReporter?.setProgram(undefined);
      },
      practiceClock,
    );
    this.run = run;
    inputReporter?.setProgram({ text, save });
  }

  /** No browser stores the identity of a teacher link, so each of its tabs is a new participant. */
  private async listOwnParticipantIds(): Promise<number[]> {
    const { id: arenaId, participantId, identityToken, role } = this.arena;
    const { linkId } = readTokenClaims(identityToken);
    if (role !== "teacher" || !linkId) {
      return [participantId];
    }
    const { participants } = await this.sync.api.getRoster(arenaId);
    const name = participants.find(({ id }) => id === participantId)?.name;
    const entries = participants.filter((entry) => entry.linkId === linkId && entry.name === name);
    return [participantId, ...entries.map(({ id }) => id)];
  }

  private async showPrograms(): Promise<void> {
    const { arena, draftEditor } = this;
    const saveCopy = async () => {
      const name = prompt("Name of the new program");
      if (name) {
        await draftEditor.saveAs(name);
      }
    };
    const personalLink = `${makeLink(arena.identityToken)}&${new URLSearchParams({ name: arena.participantName })}`;
    const copyPersonalLink = () =>
      copyLink(personalLink, "personal link", "Whoever opens it continues as you.");
    return showProgramsDialog({
      api: this.sync.api,
      arenaId: arena.id,
      participantIds: await this.listOwnParticipantIds(),
      title: "My programs",
      onOpen: async (program) => {
        const isOwn = program.participantId === arena.participantId;
        if (isOwn) {
          await draftEditor.openProgram(program);
        }
        await this.selectLanguage(program.language);
        if (!isOwn) {
          this.replaceSource(program.source);
        }
      },
      onDelete: () => void draftEditor.syncDrafts(),
      actions: {
        "Save as…": saveCopy,
        ...(arena.role === "student" && { "Link for another device": copyPersonalLink }),
      },
    });
  }
}

export async function startCodePanel(arena: Arena, options: CodePanelOptions): Promise<void> {
  await Promise.all([preloadSandbox(), new CodePanel(arena, options).start()]);
}
