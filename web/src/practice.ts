import { Api, type Arena, createSimulation, type Simulation, TICKS_PER_SECOND } from "tickarena";

const TICK_MS = 1000 / TICKS_PER_SECOND;
/** A slower device, or a hidden tab, runs in slow motion. */
const BACKLOG_TICK_COUNT_MAX = 4;

/** Runs `simulation` in real time. Returns a function that stops it. */
export function startClock(simulation: Simulation): () => void {
  let dueTime = performance.now();
  const timer = setInterval(() => {
    const now = performance.now();
    dueTime = Math.max(dueTime, now - BACKLOG_TICK_COUNT_MAX * TICK_MS);
    for (; dueTime <= now; dueTime += TICK_MS) {
      simulation.step();
    }
  }, TICK_MS / 2);
  return () => clearInterval(timer);
}

/** A private copy of the scene of `arena`, which runs in this page. */
export async function startPractice(arena: Arena): Promise<Simulation> {
  const api = new Api({ baseUrl: arena.baseUrl, token: arena.identityToken });
  const simulation = await createSimulation(await api.getScene(arena.id), { stepsOnWait: false });
  startClock(simulation);
  return simulation;
}

/** Reloads the page in the other mode. The tab keeps its identity, and a teacher's token. */
export function setPracticeMode(isPractice: boolean): void {
  const parameters = new URLSearchParams(location.hash.slice(1));
  parameters.delete("practice");
  history.replaceState(history.state, "", `#${parameters}${isPractice ? "&practice" : ""}`);
  location.reload();
}
