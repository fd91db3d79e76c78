import { Api, type Arena, type Permissions } from "tickarena";
import type { CameraControls } from "./camera_controls";
import { createElement, getElement, setText } from "./dom";
import { readRovers } from "./geometry";
import { makeReplayLink, shareLink } from "./links";
import { reportError, reportOutcome } from "./messages";
import { getParticipantColor } from "./render/palette";

const PERMISSION_PRESETS: Record<string, Permissions> = {
  own: { canMoveUnowned: false },
  scene: {},
  all: { canMoveOthers: true, canRemoveOthers: true },
};

const REFRESH_INTERVAL_TICKS = 6;
/** On a narrower window the panel starts closed. */
const PANEL_WINDOW_WIDTH_MIN_PX = 800;

export function startTeacherPanel(arena: Arena, camera: CameraControls): void {
  const toggle = getElement("panel-toggle");
  const setPanelOpen = (isOpen: boolean) => {
    getElement("teacher-panel").hidden = !isOpen;
    toggle.ariaExpanded = String(isOpen);
  };
  toggle.hidden = false;
  toggle.onclick = () => setPanelOpen(toggle.ariaExpanded !== "true");
  setPanelOpen(innerWidth >= PANEL_WINDOW_WIDTH_MIN_PX);

  addWorldControls(arena);
  addShareButtons(arena);
  let rosterKey: string | undefined;
  arena.on("tick", ({ tick }) => {
    if (tick % REFRESH_INTERVAL_TICKS !== 0) {
      return;
    }
    const ids = [...readRovers(arena.getBodyTable()).keys()].sort(
      (first, second) => first - second,
    );
    if (rosterKey !== ids.join()) {
      rosterKey = ids.join();
      getElement("roster").replaceChildren(...ids.map((id) => createRosterRow(arena, camera, id)));
    }
  });
}

function addWorldControls(arena: Arena): void {
  const lockCheckbox = getElement<HTMLInputElement>("lock-spawning");
  const permissionsSelect = getElement<HTMLSelectElement>("permissions");
  getElement("pause").onclick = () =>
    reportOutcome(arena.setPaused(!arena.getProperties()?.isPaused));
  getElement("step").onclick = () => reportOutcome(arena.stepOnce());
  getElement("reset").onclick = () => {
    if (confirm("Restore the scene? Everything that was added is removed.")) {
      reportOutcome(arena.resetWorld());
    }
  };
  lockCheckbox.onclick = (event) => {
    // The box shows the arena's state, which changes only when the command is applied.
    event.preventDefault();
    reportOutcome(arena.setSpawnLocked(!arena.getProperties()?.isSpawnLocked));
  };
  permissionsSelect.onchange = () => {
    reportOutcome(arena.setPermissions(PERMISSION_PRESETS[permissionsSelect.value]));
    permissionsSelect.blur();
  };
  arena.on("tick", () => {
    const { isPaused = false, isSpawnLocked = false } = arena.getProperties() ?? {};
    setText("pause", isPaused ? "Resume" : "Pause");
    getElement<HTMLButtonElement>("step").disabled = !isPaused;
    lockCheckbox.checked = isSpawnLocked;
  });
}

function addShareButtons(arena: Arena): void {
  const api = new Api({ baseUrl: arena.baseUrl, token: arena.identityToken });
  const output = getElement<HTMLInputElement>("share-link");
  getElement("open-replay").onclick = () =>
    open(makeReplayLink(api.endpoint, 0), "_blank", "noopener");
  output.onfocus = () => output.select();
  const createLink = async (role: "student" | "spectator" | "teacher") => {
    output.value = (await api.createLink(arena.id, role)).url;
    output.hidden = false;
    await shareLink(output.value, `${role} link`);
  };
  for (const role of ["student", "spectator", "teacher"] as const) {
    getElement(`share-${role}`).onclick = () => createLink(role).catch(reportError);
  }
}

function createRosterRow(arena: Arena, camera: CameraControls, id: number): HTMLElement {
  const isOwn = id === arena.participantId;
  const swatch = createElement("span", { className: "swatch" });
  swatch.style.background = `#${getParticipantColor(id).toString(16).padStart(6, "0")}`;
  const removeParticipant = () => {
    if (confirm(`Remove rover ${id} and everything that it added?`)) {
      reportOutcome(arena.removeParticipant(id, !isOwn));
    }
  };
  return createElement(
    "li",
    {},
    swatch,
    createElement("span", { className: "name" }, isOwn ? "You" : `Rover ${id}`),
    createElement("button", { onclick: () => camera.followRover(id) }, "Follow"),
    createElement("button", { className: "danger", onclick: removeParticipant }, "Remove"),
  );
}
