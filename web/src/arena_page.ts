import { Api, type Arena } from "tickarena";
import { ApprovedNames } from "./approved_names";
import { CameraControls } from "./camera_controls";
import type { CodePanelOptions } from "./code/code_panel";
// Loaded with the page, because a style sheet that fails to load on demand is not requested again.
import "./code/code_panel.css";
import { setAction } from "./controls";
import { addShortcutListener, getElement, showHeading, showPage, showToast } from "./dom";
import { ExperimentPanel } from "./experiment_panel";
import { InputReporter } from "./input_reporter";
import { joinWithStoredIdentity } from "./join_page";
import { makeLink, makeRecentReplayLink, type PageLink } from "./links";
import { MatchDisplay } from "./match_display";
import { describeError, reportOutcome } from "./messages";
import { PermissionsMenu } from "./permissions_menu";
import { PointerTools } from "./pointer_tools";
import { setPracticeMode, type SimulationClock, startPractice } from "./practice";
import { importCodePanel } from "./program_loader";
import { Playback } from "./render/playback";
import { Renderer } from "./render/renderer";
import { RosterPanel } from "./roster_panel";
import { RoundPanel } from "./round_panel";
import { startSharePanel } from "./share_panel";
import { showSidePanel } from "./side_panel";
import { startStatusBar } from "./status_bar";
import { startSteering } from "./steering";
import { startWorldPanel } from "./world_panel";

const ROLE_LABELS = {
  admin: "Admin",
  teacher: "Teacher",
  student: "Student",
  spectator: "Spectator",
};

function openInNewTab(url: string): void {
  open(url, "_blank", "noopener");
}

/** Returns the roster if the participant is a teacher. */
function startPanels(link: PageLink, arena: Arena, camera: CameraControls) {
  const experiments = new ExperimentPanel(link, arena.id, openInNewTab);
  if (arena.role !== "teacher") {
    const hasMatch = arena.getMatch() !== undefined;
    showSidePanel(
      hasMatch ? "Match" : "Experiments",
      ["experiment-section"],
      hasMatch && arena.role === "student",
    );
    return undefined;
  }
  const sectionIds = ["world-section", "share-section", "roster-section", "experiment-section"];
  showSidePanel("Controls", sectionIds, true);
  const api = new Api(link);
  startWorldPanel(arena);
  if (arena.getMatch()) {
    new RoundPanel(api, arena);
  }
  getElement("save-scene").onclick = () =>
    openInNewTab(makeLink(link.token, { arena: arena.id, editor: 1 }));
  startSharePanel(api, arena.id);
  experiments.addRecorder(arena);
  getElement("open-replay").hidden = false;
  getElement("open-replay").onclick = () =>
    openInNewTab(makeRecentReplayLink(link.token, arena.id, arena.tickInfo.tick));
  return new RosterPanel(api, arena, camera, new PermissionsMenu(api, arena));
}

function addCodeToggle(arena: Arena, options: CodePanelOptions): void {
  const [toggle, panel, otherToggle] = ["code-toggle", "code-panel", "panel-toggle"].map(
    getElement<HTMLElement>,
  );
  const setOpen = (isOpen: boolean) => {
    panel.hidden = !isOpen;
    toggle.ariaExpanded = String(isOpen);
  };
  let startup: Promise<void> | undefined;
  const startPanel = () =>
    (startup ??= importCodePanel()
      .then(({ startCodePanel }) => startCodePanel(arena, options))
      .catch((error: unknown) => {
        startup = undefined;
        throw error;
      }));
  if (options.inputReporter?.hasUnsavedPrograms()) {
    // The hidden panel saves them. After a failure, a click on the toggle starts it again.
    startPanel().catch(() => undefined);
  }
  toggle.hidden = false;
  otherToggle.addEventListener("click", () => setOpen(false));
  setAction("code-toggle", async () => {
    await startPanel();
    if (otherToggle.ariaExpanded === "true") {
      otherToggle.click();
    }
    setOpen(panel.hidden);
  });
}

function addGripperButton(arena: Arena, onInput: () => void): void {
  const button = getElement("gripper");
  const isHolding = () =>
    arena
      .getScoreboard()
      ?.players.some(
        ({ participantId, heldBodyId }) => participantId === arena.participantId && heldBodyId,
      );
  button.hidden = false;
  button.onclick = () => {
    reportOutcome(arena.setGripper(!isHolding()));
    onInput();
  };
  addShortcutListener(({ key, repeat }) => key.toLowerCase() === "g" && !repeat && button.click());
  arena.on("tick", () => (button.ariaPressed = String(isHolding())));
}

/** Returns the clock of the private simulation, if the link asks for one and it could be started. */
async function addPracticeToggle(
  link: PageLink,
  arena: Arena,
): Promise<SimulationClock | undefined> {
  const reportFailure = (error: unknown) =>
    void showToast(`Practice could not be started. ${describeError(error)}`);
  const practice = link.isPractice ? await startPractice(arena).catch(reportFailure) : undefined;
  const toggle = getElement("practice-toggle");
  toggle.hidden = false;
  toggle.onclick = () => setPracticeMode(!practice);
  if (practice) {
    toggle.textContent = "Back to the class";
    arena.on("tick", () => {
      if (arena.getScoreboard()?.phase === "countdown") {
        showToast("Your class is starting a round.");
      }
    });
  }
  return practice;
}

export async function openArenaPage(link: PageLink, arenaId: number): Promise<void> {
  const [liveArena, renderer] = await Promise.all([
    joinWithStoredIdentity(link, arenaId),
    Renderer.create(getElement("stage")),
  ]);
  const practiceClock =
    liveArena.role === "spectator" ? undefined : await addPracticeToggle(link, liveArena);
  const practice = practiceClock?.simulation;
  const arena = practice ?? liveArena;
  // For the browser's console and for tests.
  Object.assign(window, { arena, camera: renderer.camera });

  showHeading(liveArena.name, liveArena.participantName || ROLE_LABELS[liveArena.role]);
  showPage("arena-page");
  startStatusBar(arena, practice && "Practice");
  const cameraControls = new CameraControls(renderer, arena);
  let tools: PointerTools | undefined;
  if (arena.role !== "spectator") {
    getElement("participant-controls").hidden = false;
    tools = new PointerTools(arena, renderer.camera);
    cameraControls.setGestureHandler(tools);
    const inputReporter = !practice && arena.getMatch() ? new InputReporter(arena) : undefined;
    const reportKeys = () => inputReporter?.reportKeys();
    startSteering(arena, reportKeys);
    addCodeToggle(liveArena, { linkToken: link.token, practiceClock, inputReporter });
    if (arena.getMatch()?.gripperReach) {
      addGripperButton(arena, reportKeys);
    }
    getElement("return-rover").hidden = false;
    getElement("return-rover").onclick = () =>
      practice ? practice.reset() : reportOutcome(arena.returnRover());
  }
  const roster = practice ? undefined : startPanels(link, arena, cameraControls);
  if (practice?.getMatch()) {
    showSidePanel("Match", [], false);
  }
  const matchDisplay = arena.getMatch() && new MatchDisplay(arena, cameraControls);
  const nameSource = roster ?? (matchDisplay && !practice ? new ApprovedNames(arena) : undefined);
  if (link.followedId) {
    cameraControls.followRover(link.followedId);
  }

  const playback = new Playback();
  const addTick = () => playback.addTick(arena.tickInfo.tick, arena.getBodyTable());
  addTick();
  arena.on("tick", () => document.hidden || addTick());
  arena.on("tick", ({ isSnapshot }) => isSnapshot && renderer.invalidateShapes());
  document.addEventListener("visibilitychange", () => {
    if (!document.hidden && arena.status === "stale") {
      arena.resync();
    }
  });
  const drawFrame = () => {
    requestAnimationFrame(drawFrame);
    const table = playback.sampleTable();
    cameraControls.update(table);
    matchDisplay?.update(nameSource?.names);
    renderer.draw(arena, table, {
      participantId: arena.participantId,
      names: nameSource?.names,
      ...tools?.getHighlight(),
    });
  };
  drawFrame();
  if (practice) {
    getElement("code-toggle").click();
  }
}
