import {
  Api,
  type Endpoint,
  loadReplay,
  readTokenClaims,
  type Replay,
  TICKS_PER_SECOND,
} from "tickarena";
import { CameraControls } from "./camera_controls";
import { addShortcutListener, getElement, setText, showHeading, showNotice, showPage } from "./dom";
import { startExperimentPanel } from "./experiment_panel";
import { makeReplayLink, shareLink } from "./links";
import { MeasurementPanel } from "./measurement_panel";
import { Renderer } from "./render/renderer";

/** Leaves time to draw while a long jump is being computed. */
const SEEK_TIMEOUT_MS = 10;

/** Replays an arena's history in the browser, with a timeline, plots and CSV export. */
export async function openReplayPage(endpoint: Endpoint, initialTick: number): Promise<void> {
  const showProgress = (fraction: number) =>
    showNotice("Loading the history…", `${Math.floor(100 * fraction)} %`);
  showProgress(0);
  const api = new Api(endpoint);
  const { name, id } = await api.getArena(readTokenClaims(endpoint.token).arenaId ?? 0);
  const replay = await loadReplay(location.href, { onProgress: showProgress });
  const renderer = await Renderer.create(getElement("stage"));
  // For the browser's console and for tests.
  Object.assign(window, { replay, camera: renderer.camera });

  showHeading(name, "replay");
  showPage("arena-page");
  for (const elementId of ["status-bar", "timeline", "measurement-panel"]) {
    getElement(elementId).hidden = false;
  }
  const timeline = new Timeline(replay.lastTick, initialTick);
  getElement("copy-tick-link").onclick = () =>
    shareLink(makeReplayLink(endpoint, replay.tick), "teacher link to this tick");
  const panel = new MeasurementPanel(replay, `arena-${id}.csv`);
  startExperimentPanel(api, id, replay, (firstTick, lastTick) => {
    timeline.playRange(firstTick, lastTick);
    panel.setRange(firstTick, lastTick);
  });
  const cameraControls = new CameraControls(renderer, replay);
  cameraControls.setGestureHandler(panel);
  void showVerification(replay);

  const drawFrame = () => {
    requestAnimationFrame(drawFrame);
    replay.seek(timeline.advance(), SEEK_TIMEOUT_MS);
    setText("tick", String(replay.tick));
    setText("hash", replay.stateHash);
    const table = replay.getBodyTable();
    cameraControls.update(table);
    renderer.draw(replay, table, { selectedBodyId: panel.bodyId });
    panel.showTick(replay.tick);
  };
  drawFrame();
}

async function showVerification(replay: Replay): Promise<void> {
  try {
    await replay.verify((tick) =>
      setText("status", `Verifying ${Math.floor((100 * tick) / (replay.lastTick || 1))} %`),
    );
    setText("status", `All ${replay.lastTick} hashes match`);
    getElement("status").dataset.level = "good";
  } catch (error) {
    setText("status", (error as Error).message);
    getElement("status").dataset.level = "bad";
  }
}

/** The play button, the slider and the speed. */
class Timeline {
  private readonly slider = getElement<HTMLInputElement>("timeline-slider");
  private isPlaying = false;
  /** Playing stops here. */
  private endTick: number;
  private frameTime = performance.now();

  constructor(
    lastTick: number,
    /** Fractional while playing. */
    private tick: number,
  ) {
    this.slider.max = String(lastTick);
    this.endTick = lastTick;
    this.slider.oninput = () => {
      this.endTick = lastTick;
      this.tick = this.slider.valueAsNumber;
    };
    const togglePlaying = () => {
      this.endTick = this.tick >= this.endTick ? lastTick : this.endTick;
      this.isPlaying = !this.isPlaying;
      this.tick = this.tick >= lastTick ? 0 : this.tick;
    };
    getElement("play").onclick = togglePlaying;
    addShortcutListener(({ key }) => key === "k" && togglePlaying());
  }

  playRange(firstTick: number, lastTick: number): void {
    this.tick = firstTick;
    this.endTick = lastTick;
    this.isPlaying = true;
  }

  /** Returns the tick to show now. */
  advance(now = performance.now()): number {
    const speed = this.isPlaying ? Number(getElement<HTMLSelectElement>("speed").value) : 0;
    const elapsedTicks = ((now - this.frameTime) / 1000) * TICKS_PER_SECOND;
    this.tick = Math.max(0, Math.min(this.endTick, this.tick + speed * elapsedTicks));
    this.frameTime = now;
    this.isPlaying &&= this.tick < this.endTick;
    this.slider.valueAsNumber = Math.floor(this.tick);
    setText("play", this.isPlaying ? "Pause" : "Play");
    setText("timeline-time", `${(this.tick / TICKS_PER_SECOND).toFixed(2)} s`);
    return Math.floor(this.tick);
  }
}
