import type { Arena } from "tickarena";
import { getElement, setText } from "./dom";
import { reportOutcome } from "./messages";

/** A teacher's controls of the world. */
export function startWorldPanel(arena: Arena): void {
  const lockCheckbox = getElement<HTMLInputElement>("lock-spawning");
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
  arena.on("tick", () => {
    const { isPaused = false, isSpawnLocked = false } = arena.getProperties() ?? {};
    setText("pause", isPaused ? "Resume" : "Pause");
    getElement<HTMLButtonElement>("step").disabled = !isPaused;
    lockCheckbox.checked = isSpawnLocked;
  });
}
