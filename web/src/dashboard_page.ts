import { Api, type ArenaSummary, type TickarenaError } from "tickarena";
import {
  createButton,
  createRow,
  formatCount,
  formatDate,
  markListOutdated,
  setSubmitAction,
  showRows,
} from "./controls";
import { CreationKey } from "./creation_key";
import { createElement, getElement, setText, showHeading, showPage, showToast } from "./dom";
import { copyShareLink, makeLink, makeRecentReplayLink, type PageLink } from "./links";
import { describeError, reportError } from "./messages";
import { repeatRequest } from "./retries";

export const TEMPLATES = [
  { kind: "demo", name: "Playground", summary: "Crates, balls and chains to push around" },
  { kind: "field", name: "Open field", summary: "Scattered crates and balls, seen from above" },
  { kind: "maze", name: "Maze", summary: "Walls to steer around by hand or by program" },
  { kind: "sumo", name: "Sumo ring", summary: "Push the other rovers out" },
  {
    kind: "line_following",
    name: "Line following",
    summary: "Steer by floor sensors to the finish",
  },
  {
    kind: "collect",
    name: "Collect and deliver",
    summary: "Bring crates to the depot with a gripper",
  },
  { kind: "maze_race", name: "Labyrinth race", summary: "Be the first at the finish" },
  { kind: "football", name: "Football", summary: "Two against two" },
  { kind: "team_event", name: "Team event", summary: "Two teams, 300 rovers and 100 balls" },
  { kind: "pile", name: "Ball pit", summary: "A heap under gravity, seen from the side" },
  { kind: "pendulums", name: "Pendulum lab", summary: "Measure periods and energy" },
  { kind: "chains", name: "Chains", summary: "Jointed bodies to pull and untangle" },
  { kind: "empty", name: "Empty", summary: "A bare floor to build on" },
];

const STATE_LABELS: Record<ArenaSummary["state"], string> = {
  starting: "Starting",
  live: "Running",
  overloaded: "Overloaded",
  waiting: "Waiting",
  paused: "Paused by full disks",
  hibernated: "Idle",
  suspended: "Stopped after a fault",
  imported: "Imported experiment",
};

/** The page of a teacher account or an admin: creates, imports, opens and deletes arenas. */
export async function openDashboardPage(link: PageLink): Promise<void> {
  const api = new Api(link);
  await refreshArenaList(api);
  const sceneInput = getElement<HTMLInputElement>("scene-file");
  // The preselected template does not count, so that the editor starts empty.
  let template: string | undefined;
  const pickTemplate = (kind: string) => ([template, sceneInput.value] = [kind, ""]);
  getElement("templates").append(
    ...TEMPLATES.map(({ kind, name, summary }, index) =>
      createElement(
        "label",
        { onclick: () => pickTemplate(kind) },
        createElement("input", {
          type: "radio",
          name: "kind",
          value: kind,
          defaultChecked: index === 0,
        }),
        createElement("img", { src: `templates.svg#${kind}`, alt: "" }),
        createElement("b", {}, name),
        createElement("small", {}, summary),
      ),
    ),
  );
  // Otherwise choosing the same path again keeps the outdated file.
  sceneInput.onclick = () => (sceneInput.value = "");
  const openEditor = () => location.assign(makeLink(link.token, { editor: 1, template }));
  getElement("create-form").querySelector(".row")?.append(createButton("Scene editor", openEditor));
  const creationKey = new CreationKey();
  setSubmitAction("create-form", () =>
    showErrorIn("create-error", () => createArena(api, creationKey)),
  );
  const importInput = getElement<HTMLInputElement>("import-file");
  importInput.onchange = () =>
    showErrorIn("import-error", () => importExperiment(api, importInput));
  showHeading("Arenas", "Dashboard");
  showPage("dashboard-page");
}

/** An error about a file stays on the page, because the user needs it while editing that file. */
async function showErrorIn(elementId: string, action: () => Promise<void>): Promise<void> {
  setText(elementId, "");
  await action().catch((error: unknown) => {
    setText(elementId, describeError(error));
    getElement(elementId).scrollIntoView({ block: "nearest" });
  });
}

export async function readSceneFile(file: File): Promise<string> {
  const bytes = await file.arrayBuffer().catch(() => {
    // Browsers refuse to read a file that was saved again after it was chosen.
    throw new Error(`${file.name} has changed since you chose it. Choose it again.`);
  });
  try {
    return new TextDecoder("utf-8", { fatal: true }).decode(bytes);
  } catch {
    throw new Error(`${file.name} is not UTF-8 text. Save it with the encoding UTF-8.`);
  }
}

async function createArena(api: Api, creationKey: CreationKey): Promise<void> {
  const form = getElement<HTMLFormElement>("create-form");
  const sceneInput = getElement<HTMLInputElement>("scene-file");
  const file = sceneInput.files?.[0];
  const scene = file ? await readSceneFile(file) : { kind: new FormData(form).get("kind") };
  const name = getElement<HTMLInputElement>("arena-name").value;
  await creationKey.runCreation((idempotencyKey) =>
    api.createArena(name, scene, { idempotencyKey }),
  );
  form.reset();
  await refreshAfterChange(api, `“${name}” was created`);
  showNewestArena();
}

async function importExperiment(api: Api, input: HTMLInputElement): Promise<void> {
  const file = input.files?.[0];
  if (!file) {
    return;
  }
  const onProgress = (stage: string, fraction: number) => {
    const percent = Math.floor(100 * fraction);
    setText("import-progress", `Importing ${file.name}: ${stage}, ${percent} %`);
  };
  setText("import-progress", `Importing ${file.name}`);
  input.disabled = true;
  try {
    await api.importExperiment(file, { onProgress });
  } catch (error) {
    const { code, message } = error as TickarenaError;
    if (code === "unsupported_version" || /not an experiment|body is empty/.test(message)) {
      throw new Error(
        `${file.name} is not an experiment file that these servers can read. Choose a file made with Export, not a CSV or a scene.`,
      );
    }
    throw ["malformed", "corrupt_data"].includes(code) && message.startsWith("the file")
      ? new Error(`${file.name} is damaged or incomplete. Export the experiment again.`)
      : error;
  } finally {
    Object.assign(input, { disabled: false, value: "" });
    setText("import-progress", "");
  }
  await refreshAfterChange(api, `${file.name} was imported`);
  showNewestArena();
}

function showNewestArena(): void {
  const list = getElement("arena-list");
  (list.firstElementChild ?? list).scrollIntoView({ block: "center" });
}

/** Returns false if the list is outdated. Its request is then repeated in the background. */
async function refreshOrRepeat(api: Api): Promise<boolean> {
  try {
    await refreshArenaList(api);
    return true;
  } catch {
    markListOutdated("arena-list");
    repeatRequest(() => refreshArenaList(api)).catch(reportError);
    return false;
  }
}

/** The list's own error would suggest that `change` had failed. */
async function refreshAfterChange(api: Api, change: string): Promise<void> {
  if (!(await refreshOrRepeat(api))) {
    showToast(`${change}, but the list is not up to date yet.`);
  }
}

async function refreshArenaList(api: Api): Promise<void> {
  const arenas = await api.listArenas();
  arenas.sort((first, second) => second.createdAt - first.createdAt || second.id - first.id);
  showRows("arena-list", arenas, (arena) => createArenaRow(api, arena));
}

function createKeepRunningCheckbox(api: Api, { id, keepsRunning }: ArenaSummary): HTMLElement {
  const checkbox = createElement("input", { type: "checkbox", checked: keepsRunning });
  checkbox.onchange = async () => {
    checkbox.disabled = true;
    await api.setKeepRunning(id, checkbox.checked).catch((error: unknown) => {
      checkbox.checked = !checkbox.checked;
      reportError(error);
    });
    checkbox.disabled = false;
    await refreshOrRepeat(api);
  };
  const title = "Otherwise the arena stops a minute after everyone has left, until someone returns";
  return createElement("label", { title }, checkbox, "Keep running");
}

function createArenaRow(api: Api, arena: ArenaSummary): HTMLElement {
  const { id, name, state, createdAt } = arena;
  const { token } = api.endpoint;
  const openImport = async () => {
    const experiment = (await api.listExperiments(id)).at(0)?.id;
    location.assign(makeLink(token, { arena: id, experiment, replay: 0 }));
  };
  const openReplay = async () =>
    location.assign(makeRecentReplayLink(token, id, (await api.getArena(id)).tick));
  const copyStudentLink = async () => void (await copyShareLink(api, id, "student"));
  const deleteArena = async () => {
    const { experimentCount } = await api.getArena(id);
    const deleteExperiments = experimentCount > 0;
    const experiments = ` and ${formatCount(experimentCount, "saved experiment")}`;
    const data = `its whole history${deleteExperiments ? experiments : ""}`;
    if (confirm(`Delete “${name}” with ${data}? This cannot be undone.`)) {
      await api.deleteArena(id, { deleteExperiments });
      await refreshAfterChange(api, `“${name}” was deleted`);
    }
  };
  const deleteIfPresent = () =>
    deleteArena().catch((error: unknown) => {
      // An earlier deletion has taken effect, although its response was lost.
      if ((error as TickarenaError).code !== "not_found") {
        throw error;
      }
      return refreshArenaList(api);
    });
  const buttons =
    state === "imported"
      ? [createButton("Replay", openImport, "primary")]
      : [
          createKeepRunningCheckbox(api, arena),
          createButton("Open", () => location.assign(makeLink(token, { arena: id })), "primary"),
          createButton("Student link", copyStudentLink),
          createButton("Replay", openReplay),
        ];
  const detail = `${STATE_LABELS[state]} · ${formatDate(createdAt)}`;
  return createRow(name, detail, ...buttons, createButton("Delete", deleteIfPresent, "danger"));
}
