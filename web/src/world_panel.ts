import type { Arena, Permissions } from "tickarena";
import { getElement, setText } from "./dom";
import { reportOutcome } from "./messages";

const PERMISSION_PRESETS: Record<string, Permissions> = {
  own: { canMoveUnowned: false },
  scene: {},
  all: { canMoveOthers: true, canRemoveOthers: true },
};

/** A teacher's controls of the world. */
export function startWorldPanel(arena: Arena): void {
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
