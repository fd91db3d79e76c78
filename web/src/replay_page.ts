import { Api, loadReplay, readTokenClaims, type Replay, TICKS_PER_SECOND } from "tickarena";
import { CameraControls } from "./camera_controls";
import { copyLink } from "./clipboard";
import { createButton, createRow, setAction, showRows } from "./controls";
import { CreationKey } from "./creation_key";
import { getElement, setText, showHeading, showNotice, showPage, showToast } from "./dom";
import { ExperimentPanel } from "./experiment_panel";
import { canTeach, copyShareLink, makeLink, type PageLink } from "./links";
import { describeEvent, MatchDisplay } from "./match_display";
import { MeasurementPanel } from "./measurement_panel";
import { Renderer } from "./render/renderer";
import { startLinkList } from "./share_panel";
import { showSidePanel } from "./side_panel";
import { Timeline } from "./timeline";

/** The page handles input this often while a long jump is being computed. */
const SEEK_TIMEOUT_MS = 50;
/** The latest ones are listed. */
const EVENT_COUNT_MAX = 1000;
const EARLIER_TICK_COUNT = 5 * 60 * TICKS_PER_SECOND;

/** Replays an experiment or an arena's history, with a timeline, plots and CSV export. */
export async function openReplayPage(link: PageLink, arenaId: number): Promise<void> {
  const onProgress = (fraction: number) =>
    showNotice("Loading the history…", `${Math.floor(100 * fraction)} %`);
  onProgress(0);
  const replay = await loadReplay(link.url, { fromTick: link.replayTick, onProgress });
  const { name, firstTick } = replay.experiment ?? (await new Api(link).getArena(arenaId));
  const renderer = await Renderer.create(getElement("stage"));
  // For the browser's console and for tests.
  Object.assign(window, { replay, camera: renderer.camera });

  showHeading(name, replay.experiment ? "Experiment" : "History");
  showPage("arena-page");
  getElement("arena-page").classList.add("replay");
  getElement("status-bar").hidden = false;
  showSidePanel("Plots", ["measurement-section", "tick-section", "experiment-section"], true);
  const timeline = new Timeline(replay, link.replayTick ?? 0);
  const measurements = new MeasurementPanel(replay, `${name}.csv`);
  const experiments = new ExperimentPanel(link, arenaId, (url) => location.assign(url));
  const tickCount = replay.lastTick - replay.firstTick;
  if (canTeach(link.role)) {
    startLinkList(new Api(link), arenaId);
  }
  if (!replay.experiment && tickCount > 0) {
    experiments.addRangeForm(replay);
  }
  addTickActions(link, arenaId, replay);
  getElement("load-earlier").hidden = replay.firstTick < firstTick;
  const cameraControls = new CameraControls(renderer, replay);
  cameraControls.setGestureHandler(measurements);
  replay
    .verify((tick) => {
      const fraction = (tick - replay.firstTick) / (tickCount || 1);
      showStatus(`Verifying ${Math.floor(100 * fraction)} %`, "warning");
    })
    .then(() =>
      tickCount > 0
        ? showStatus(`All ${tickCount} hashes match`, "good")
        : showStatus("No ticks to replay yet", "warning"),
    )
    .then(() => replay.getMatch() && showEvents(replay))
    .catch((error: Error) => showStatus(error.message, "bad"));

  const matchDisplay = replay.getMatch() && new MatchDisplay(replay, cameraControls);
  let [table, tableTick] = [replay.getBodyTable(), replay.tick];
  const drawFrame = () => {
    requestAnimationFrame(drawFrame);
    const targetTick = timeline.advance();
    if (targetTick !== replay.tick) {
      try {
        replay.seek(targetTick, SEEK_TIMEOUT_MS);
      } catch (error) {
        showStatus((error as Error).message, "bad");
        return;
      }
    }
    const isSeeking = targetTick - replay.tick > TICKS_PER_SECOND;
    getElement("banner").hidden = !isSeeking;
    setText("banner", isSeeking ? `Computing the ticks up to ${targetTick}…` : "");
    setText("tick", String(replay.tick));
    setText("hash", replay.stateHash);
    // Drawing the ticks on the way would take longer than computing them.
    if (replay.tick === targetTick && tableTick !== targetTick) {
      [table, tableTick] = [replay.getBodyTable(), targetTick];
    }
    cameraControls.update(table);
    renderer.draw(replay, table, {
      names: replay.participantNames,
      selectedBodyId: measurements.findShownBodyId(),
    });
    matchDisplay?.update(replay.participantNames);
    measurements.showTick(replay.tick);
  };
  drawFrame();
}

/** Marks the events on the timeline, and lists them. */
async function showEvents(replay: Replay): Promise<void> {
  const events = (await replay.listEvents()).slice(-EVENT_COUNT_MAX);
  const slider = getElement<HTMLInputElement>("timeline-slider");
  getElement("event-ticks").append(...events.map(({ tick }) => new Option("", String(tick))));
  getElement("event-section").hidden = false;
  showRows("event-list", events, (event) => {
    const button = createButton("Show", () => {
      // A rule's own tick already shows its actions, such as the kick-off after a goal.
      slider.value = String(Number(event.tick) - Number(event.kind === "rule"));
      slider.dispatchEvent(new Event("input"));
    });
    return createRow(describeEvent(event, replay.participantNames), `Tick ${event.tick}`, button);
  });
}

function showStatus(text: string, level: "good" | "warning" | "bad"): void {
  setText("status", text);
  getElement("status").dataset.level = level;
}

function addTickActions(link: PageLink, arenaId: number, replay: Replay): void {
  const api = new Api(link);
  setAction("copy-tick-link", async () => {
    const { tick } = replay;
    const experiments = await api.listExperiments(arenaId);
    if (replay.experiment && !experiments.some(({ id }) => id === replay.experiment?.id)) {
      return showToast("This experiment was deleted, so no link was copied.");
    }
    const experiment =
      replay.experiment ??
      experiments.find(({ firstTick, lastTick }) => firstTick - 1 <= tick && tick <= lastTick);
    if (!experiment) {
      return showToast("Others can replay only experiments. Save one that includes this tick.");
    }
    if (!canTeach(link.role) && readTokenClaims(link.token).subject) {
      return showToast(
        `Your link is personal, so it was not copied. Tell others to open tick ${tick} of ${experiment.name}.`,
      );
    }
    const parameters = { experiment: experiment.id, replay: tick };
    await (canTeach(link.role)
      ? copyShareLink(api, arenaId, "spectator", parameters)
      : copyLink(makeLink(link.token, parameters), "link to this tick"));
  });

  getElement("fork").hidden = !link.isAccount;
  const creationKey = new CreationKey();
  setAction("fork", async () => {
    const { tick, experiment } = replay;
    const name = prompt(
      `Name of the new arena that starts at tick ${tick}:`,
      `Fork at tick ${tick}`,
    );
    if (name) {
      const fork = await creationKey.runCreation((idempotencyKey) =>
        api.forkArena(arenaId, { experimentId: experiment?.id, tick, name, idempotencyKey }),
      );
      location.assign(makeLink(link.token, { arena: fork.id }));
    }
  });

  setAction("load-earlier", () => {
    const tick = Math.max(0, replay.firstTick - EARLIER_TICK_COUNT);
    location.assign(makeLink(link.token, { arena: arenaId, replay: tick }));
  });
}
