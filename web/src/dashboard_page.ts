import type { Api, ArenaSummary } from "tickarena";
import { createElement, getElement, showHeading, showPage } from "./dom";
import { makeReplayLink, shareLink } from "./links";
import { reportError } from "./messages";

const TEMPLATES = [
  { kind: "demo", name: "Playground", summary: "Crates, balls and chains to push around" },
  { kind: "field", name: "Open field", summary: "Scattered crates and balls, seen from above" },
  { kind: "maze", name: "Maze", summary: "Walls to steer around by hand or by program" },
  { kind: "sumo", name: "Sumo ring", summary: "Push the other rovers out" },
  { kind: "pile", name: "Ball pit", summary: "A heap under gravity, seen from the side" },
  { kind: "pendulums", name: "Pendulum lab", summary: "Measure periods and energy" },
  { kind: "chains", name: "Chains", summary: "Jointed bodies to pull and untangle" },
  { kind: "empty", name: "Empty", summary: "A bare floor to build on" },
];

/** The page of a teacher account or an admin: creates, opens, shares and deletes arenas. */
export async function openDashboardPage(api: Api): Promise<void> {
  await refreshArenaList(api);
  getElement("templates").append(
    ...TEMPLATES.map(({ kind, name, summary }, index) =>
      createElement(
        "label",
        {},
        createElement("input", { type: "radio", name: "kind", value: kind, checked: index === 0 }),
        createElement("b", {}, name),
        createElement("small", {}, summary),
      ),
    ),
  );
  const form = getElement<HTMLFormElement>("create-form");
  form.onsubmit = (event) => {
    event.preventDefault();
    form.inert = true;
    createArena(api, form)
      .catch(reportError)
      .finally(() => (form.inert = false));
  };
  showHeading("Arenas", "dashboard");
  showPage("dashboard-page");
}

async function createArena(api: Api, form: HTMLFormElement): Promise<void> {
  const nameInput = getElement<HTMLInputElement>("arena-name");
  const file = getElement<HTMLInputElement>("scene-file").files?.[0];
  const scene = file ? await file.text() : { kind: new FormData(form).get("kind") };
  await api.createArena(nameInput.value, scene);
  nameInput.value = "";
  await refreshArenaList(api);
}

async function refreshArenaList(api: Api): Promise<void> {
  const arenas = await api.listArenas();
  arenas.sort((first, second) => second.createdAt - first.createdAt);
  getElement("arena-list").replaceChildren(...arenas.map((arena) => createArenaRow(api, arena)));
}

function createArenaRow(api: Api, arena: ArenaSummary): HTMLElement {
  const createButton = (text: string, className: string, action: () => Promise<void>) =>
    createElement("button", { className, onclick: () => action().catch(reportError) }, text);
  const created = new Date(arena.createdAt * 1000).toLocaleDateString();
  return createElement(
    "li",
    {},
    createElement(
      "span",
      { className: "name" },
      createElement("b", {}, arena.name),
      createElement("small", {}, `Created ${created} · ${arena.state} · tick ${arena.tick}`),
    ),
    createButton("Open", "primary", async () => {
      location.hash = `token=${(await api.createLink(arena.id, "teacher")).token}`;
    }),
    createButton("Replay", "", async () => {
      const { token } = await api.createLink(arena.id, "teacher");
      location.assign(makeReplayLink({ ...api.endpoint, token }, 0));
    }),
    createButton("Student link", "", async () => {
      await shareLink((await api.createLink(arena.id, "student")).url, "student link");
    }),
    createButton("Delete", "danger", async () => {
      const experimentCount = (await api.listExperiments(arena.id)).length;
      const deleteExperiments = experimentCount > 0;
      const warning = deleteExperiments
        ? ` Its saved experiments (${experimentCount}) are deleted too.`
        : "";
      if (
        confirm(`Delete “${arena.name}” and its whole history?${warning} This cannot be undone.`)
      ) {
        await api.deleteArena(arena.id, { deleteExperiments });
        await refreshArenaList(api);
      }
    }),
  );
}
