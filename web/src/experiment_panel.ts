import { type Api, type Experiment, type Replay, TickarenaError } from "tickarena";
import { createElement, getElement, showToast } from "./dom";
import { reportError } from "./messages";

/** Saves and lists the arena's experiments. Calls `playRange` when the user selects one. */
export function startExperimentPanel(
  api: Api,
  arenaId: number,
  replay: Replay,
  playRange: (firstTick: number, lastTick: number) => void,
): void {
  const nameInput = getElement<HTMLInputElement>("experiment-name");
  const [firstInput, lastInput] = ["experiment-first-tick", "experiment-last-tick"].map(
    getElement<HTMLInputElement>,
  );
  firstInput.max = lastInput.max = lastInput.value = String(replay.lastTick);

  const createRow = ({ name, firstTick, lastTick }: Experiment) =>
    createElement(
      "li",
      {},
      createElement(
        "span",
        { className: "name" },
        createElement("b", {}, name),
        createElement("small", {}, `Ticks ${firstTick} to ${lastTick}`),
      ),
      createElement(
        "button",
        // One that was saved after this page loaded its history needs a reload.
        {
          onclick: () =>
            lastTick > replay.lastTick ? location.reload() : playRange(firstTick, lastTick),
        },
        "Replay",
      ),
    );
  const refreshList = async () =>
    getElement("experiment-list").replaceChildren(
      ...(await api.listExperiments(arenaId)).map(createRow),
    );
  const saveExperiment = async () => {
    const range = { firstTick: firstInput.valueAsNumber, lastTick: lastInput.valueAsNumber };
    await api.saveExperiment(arenaId, nameInput.value, range);
    nameInput.value = "";
    await refreshList();
  };

  getElement("experiment-form").onsubmit = (event) => {
    event.preventDefault();
    saveExperiment().catch((error: unknown) =>
      error instanceof TickarenaError && error.code === "conflict"
        ? showToast("Another experiment already has that name.")
        : reportError(error),
    );
  };
  refreshList().catch(reportError);
}
