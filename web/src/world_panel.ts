import type { Api, Arena, ArenaControls, Permissions } from "tickarena";
import { getElement, setText } from "./dom";
import { reportOutcome } from "./messages";

const PERMISSION_PRESETS: Record<string, Permissions> = {
  own: { canMoveUnowned: false },
  scene: {},
  all: { canMoveOthers: true, canRemoveOthers: true },
};

/** Returns the key of the preset that equals `controls`, or "custom". */
function findPreset(controls: ArenaControls): string {
  const preset = Object.entries(PERMISSION_PRESETS).find(
    ([, { canMoveUnowned = true, canMoveOthers = false, canRemoveOthers = false }]) =>
      controls.canMoveUnowned === canMoveUnowned &&
      controls.canMoveOthers === canMoveOthers &&
      controls.canRemoveOthers === canRemoveOthers,
  );
  return preset?.[0] ?? "custom";
}

/** A teacher's controls of the world. */
export function startWorldPanel(arena: Arena, api: Api): void {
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
  // Frames do not carry the permissions. Only the newest request or change may set the menu.
  let requestCount = 0;
  const showPermissions = async () => {
    const requestNumber = ++requestCount;
    const preset = await api.getControls(arena.id).then(findPreset, () => "");
    if (requestNumber === requestCount) {
      permissionsSelect.value = preset;
    }
  };
  permissionsSelect.onchange = () => {
    ++requestCount;
    const outcome = arena.setPermissions(PERMISSION_PRESETS[permissionsSelect.value]);
    reportOutcome(outcome);
    void outcome.then(showPermissions);
    permissionsSelect.blur();
  };
  addEventListener("focus", () => void showPermissions());
  void showPermissions();
  arena.on("tick", () => {
    const { isPaused = false, isSpawnLocked = false } = arena.getProperties() ?? {};
    setText("pause", isPaused ? "Resume" : "Pause");
    getElement<HTMLButtonElement>("step").disabled = !isPaused;
    lockCheckbox.checked = isSpawnLocked;
  });
}
