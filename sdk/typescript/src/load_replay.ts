import { Api, type ArenaDetails, type Experiment, getSourcePath } from "./api.js";
import { parseLink, readTokenClaims, requireArenaId, retryTransfer, sendRequest } from "./http.js";
import { Replay } from "./replay.js";
import { TickarenaError } from "./types.js";
import { WasmInstance } from "./wasm.js";

const VERIFICATION_TIMEOUT_MS = 5000;
const VERIFICATION_POLL_INTERVAL_MS = 30;
const RUNNING_STATES: ArenaDetails["state"][] = ["waiting", "starting", "live", "overloaded"];

export interface ReplayOptions {
  /**
   * The id or name of a saved experiment, which any role may replay. Default: the `&experiment=` of
   * the link; without one, the arena's history, which needs the teacher role.
   */
  experiment?: number | string;
  /**
   * An arena's history starts at the nearest stored checkpoint before this tick, or else at its
   * oldest retained tick. Default: 0.
   */
  fromTick?: number;
  onProgress?: (fraction: number) => void;
}

/** Downloads a saved experiment, or an arena's history up to its newest verified tick. */
export async function loadReplay(link: string, options: ReplayOptions = {}): Promise<Replay> {
  const endpoint = parseLink(link);
  const arenaId = requireArenaId(endpoint);
  const { experiment: selector = endpoint.experimentId, fromTick = 0, onProgress } = options;
  const api = new Api(endpoint);
  const experiment =
    selector === undefined
      ? undefined
      : findExperiment(await retryTransfer(() => api.listExperiments(arenaId)), selector);
  const source = experiment ?? (await waitForVerification(api, arenaId));
  const lastTick = "lastTick" in source ? source.lastTick : source.verifiedTick;

  const wasm = await WasmInstance.create();
  const handle = wasm.call("create_replay");
  const versionQuery = `?engine_version_max=${wasm.call("get_engine_version_max", handle)}`;
  const addPage = async (query: string) => {
    const path = `${getSourcePath(arenaId, experiment?.id)}/history${versionQuery}${query}`;
    wasm.callOrThrow(
      "add_page",
      handle,
      await retryTransfer(() => sendRequest(endpoint, "GET", path)),
    );
    return wasm.callForNumbers("get_tick_range", handle);
  };
  const startsAtCheckpoint = !experiment && fromTick > 0;
  const firstRange = await addPage(
    startsAtCheckpoint
      ? `&from_tick=${Math.max(source.firstTick, Math.min(fromTick, lastTick))}&from_checkpoint=true`
      : "",
  );
  const [firstTick] = firstRange;
  let loadedTick = firstRange[1];
  while (loadedTick < lastTick) {
    onProgress?.((loadedTick - firstTick) / (lastTick - firstTick));
    const previousTick = loadedTick;
    [, loadedTick] = await addPage(`&from_tick=${loadedTick + 1}`);
    if (loadedTick === previousTick) {
      const message = `the history ends at tick=${loadedTick}, expected lastTick=${lastTick}`;
      throw new TickarenaError("unavailable", message);
    }
  }
  const names = ["teacher", "admin"].includes(readTokenClaims(endpoint.token).role)
    ? await retryTransfer(() => api.getParticipantNames(arenaId))
    : new Map<number, string>();
  return new Replay(wasm, handle, firstTick, loadedTick, names, source.name, experiment);
}

/** `verifiedTick` trails the ticks that clients have seen. After the timeout it may still do so. */
async function waitForVerification(api: Api, arenaId: number): Promise<ArenaDetails> {
  const fetchDetails = () => retryTransfer(() => api.getArena(arenaId));
  let details = await fetchDetails();
  const [targetTick, deadline] = [details.tick, performance.now() + VERIFICATION_TIMEOUT_MS];
  while (
    details.verifiedTick < targetTick &&
    RUNNING_STATES.includes(details.state) &&
    performance.now() < deadline
  ) {
    await new Promise((resolve) => setTimeout(resolve, VERIFICATION_POLL_INTERVAL_MS));
    details = await fetchDetails();
  }
  return details;
}

function findExperiment(experiments: Experiment[], selector: number | string): Experiment {
  const experiment = experiments.find(({ id, name }) => id === selector || name === selector);
  if (!experiment) {
    throw new TickarenaError("not_found", `the arena has no experiment=${selector}`);
  }
  return experiment;
}
