import { Api, type Arena, createSimulation, type Simulation, TICKS_PER_SECOND } from "tickarena";

const TICK_MS = 1000 / TICKS_PER_SECOND;
/** A slower device, or a hidden tab, runs in slow motion. */
const BACKLOG_TICK_COUNT_MAX = 4;

/** Runs `simulation` in real time. */
export class SimulationClock {
  /** While this is set, a due step runs only if it returns true. */
  requestStep?: () => boolean;
  /** Of the new simulation. Its own count continues through reset(). */
  readonly initialStepCount: number;
  private dueTime = performance.now();
  private readonly timer = setInterval(() => this.runDueSteps(), TICK_MS / 2);

  constructor(readonly simulation: Simulation) {
    this.initialStepCount = simulation.stepCount;
  }

  runDueSteps(): void {
    const now = performance.now();
    this.dueTime = Math.max(this.dueTime, now - BACKLOG_TICK_COUNT_MAX * TICK_MS);
    for (; this.dueTime <= now && (this.requestStep?.() ?? true); this.dueTime += TICK_MS) {
      this.simulation.step();
    }
  }

  stop(): void {
    clearInterval(this.timer);
  }
}

/** Starts a private copy of the scene of `arena`, which runs in this page. */
export async function startPractice(arena: Arena): Promise<SimulationClock> {
  const api = new Api({ baseUrl: arena.baseUrl, token: arena.identityToken });
  const scene = await api.getScene(arena.id);
  return new SimulationClock(await createSimulation(scene, { stepsOnWait: false }));
}

/** Reloads the page in the other mode. The tab keeps its identity, and a teacher's token. */
export function setPracticeMode(isPractice: boolean): void {
  const parameters = new URLSearchParams(location.hash.slice(1));
  parameters.delete("practice");
  history.replaceState(history.state, "", `#${parameters}${isPractice ? "&practice" : ""}`);
  location.reload();
}
