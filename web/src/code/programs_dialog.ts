import type { Api, StoredProgram } from "tickarena";
import { createButton, createRow, downloadFile, formatDate } from "../controls";
import { createElement } from "../dom";
import { describeError, reportError } from "../messages";
import { type Editor, loadEditor } from "./editor";
import { LANGUAGE_LABELS } from "./languages";

const FILE_EXTENSIONS = { javascript: "js", python: "py", blocks: "json" };

export interface ProgramsDialogOptions {
  api: Api;
  arenaId: number;
  participantIds: number[];
  title: string;
  /** The program to show at first. */
  selection?: { id: number; version: number };
  /** Adds a button that continues with the shown version. */
  onOpen?: (program: StoredProgram) => Promise<void>;
  onDelete?: () => void;
  /** Further buttons, by label. Each closes the dialog. */
  actions?: Record<string, () => Promise<void>>;
}

/** Lists one user's programs, and shows any of their versions. */
export async function showProgramsDialog(options: ProgramsDialogOptions): Promise<void> {
  const { api, arenaId, participantIds, selection, onOpen } = options;
  const list = createElement("ul", { className: "list" });
  Object.assign(list.dataset, { state: "current", empty: "No programs yet." });
  const toolbar = createElement("div", { className: "row", hidden: true });
  const preview = createElement("div", { className: "editor", hidden: true });
  const notice = createElement("p", { className: "error", role: "alert" });
  const dialog = createElement("dialog", { id: "programs-dialog", ariaLabel: options.title });
  let editor: Editor | undefined;

  /** A modal dialog covers the toasts. */
  const runAction = async (action: () => Promise<void>) => {
    notice.textContent = "";
    await action().catch((error: unknown) =>
      dialog.open ? void (notice.textContent = describeError(error)) : reportError(error),
    );
  };
  const closePreview = () => {
    editor?.destroy();
    editor = undefined;
    preview.replaceChildren();
    toolbar.hidden = preview.hidden = true;
  };
  const showVersion = async (id: number, version?: number) => {
    const program = await api.getProgram(arenaId, id, version);
    const createEditor = await loadEditor(program.language);
    if (!dialog.open) {
      return;
    }
    closePreview();
    const versions = program.versions.map(
      (entry) =>
        new Option(`Version ${entry.version}, ${formatDate(entry.savedAt)}`, `${entry.version}`),
    );
    const select = createElement("select", { ariaLabel: "Version" }, ...versions.reverse());
    select.value = String(program.version);
    select.onchange = () => runAction(() => showVersion(id, Number(select.value)));
    const fileName = `${program.name}.${FILE_EXTENSIONS[program.language]}`;
    const openProgram = async () => {
      await onOpen?.(program);
      dialog.close();
    };
    toolbar.replaceChildren(
      createElement("bdi", {}, program.name),
      select,
      createButton("Download", () => downloadFile(fileName, program.source)),
      ...(onOpen ? [createButton("Edit", () => runAction(openProgram), "primary")] : []),
    );
    toolbar.hidden = preview.hidden = false;
    editor = createEditor({ parent: preview, source: program.source });
  };
  const refreshList = async () => {
    const programs = (await api.listPrograms(arenaId)).filter((program) =>
      participantIds.includes(program.participantId),
    );
    const rows = programs.map(({ id, name, language, version, savedAt }) => {
      const deleteProgram = async () => {
        if (confirm(`Delete “${name}” with all its versions?`)) {
          await api.deleteProgram(arenaId, id);
          options.onDelete?.();
          closePreview();
          await refreshList();
        }
      };
      return createRow(
        name,
        `${LANGUAGE_LABELS[language]} · version ${version} · ${formatDate(savedAt)}`,
        createButton("View", () => runAction(() => showVersion(id))),
        createButton("Delete", () => runAction(deleteProgram), "danger"),
      );
    });
    list.replaceChildren(...rows);
  };

  await refreshList();
  const buttons = Object.entries(options.actions ?? {}).map(([label, action]) =>
    createButton(label, () => runAction(() => action().then(() => dialog.close()))),
  );
  dialog.append(
    createElement(
      "div",
      { className: "card" },
      createElement("h2", {}, createElement("bdi", {}, options.title)),
      list,
      toolbar,
      preview,
      notice,
      createElement(
        "div",
        { className: "row" },
        ...buttons,
        createButton("Close", () => dialog.close()),
      ),
    ),
  );
  dialog.onclose = () => {
    closePreview();
    dialog.remove();
  };
  document.body.appendChild(dialog).showModal();
  if (selection) {
    await runAction(() => showVersion(selection.id, selection.version));
  }
}
