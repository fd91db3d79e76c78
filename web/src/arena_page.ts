import { Api, type Arena } from "tickarena";
import { ApprovedNames } from "./approved_names";
import { CameraControls } from "./camera_controls";
// Loaded with the page, because a style sheet that fails to load on demand is not requested again.
import "./code/code_panel.css";
import { setAction } from "./controls";
import { addShortcutListener, getElement, showHeading, showPage } from "./dom";
import { ExperimentPanel } from "./experiment_panel";
import { joinWithStoredIdentity } from "./join_page";
import { makeRecentReplayLink, type PageLink } from "./links";
import { MatchDisplay } from "./match_display";
import { reportOutcome } from "./messages";
import { PermissionsMenu } from "./permissions_menu";
import { PointerTools } from "./pointer_tools";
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
  startSharePanel(api, arena.id);
  experiments.addRecorder(arena);
  getElement("open-replay").hidden = false;
  getElement("open-replay").onclick = () =>
    openInNewTab(makeRecentReplayLink(link.token, arena.id, arena.tickInfo.tick));
  return new RosterPanel(api, arena, camera, new PermissionsMenu(api, arena));
}

/** Firefox caches a failed import for the life of the page, so a repetition needs another URL. */
async function importCodePanel(): Promise<typeof import("./code/code_panel")> {
  try {
    return await import("./code/code_panel");
  } catch (error) {
    const url = /https?:\S+\.js/.exec(String(error))?.[0];
    if (!url) {
      throw error;
    }
    return import(/* @vite-ignore */ `${url}?time=${Date.now()}`) as ReturnType<
      typeof importCodePanel
    >;
  }
}

/** The editor is loaded on demand, so that joining a lesson does not download it. */
function addCodeToggle(arena: Arena): void {
  const [toggle, panel, otherToggle] = ["code-toggle", "code-panel", "panel-toggle"].map(
    getElement<HTMLElement>,
  );
  const setOpen = (isOpen: boolean) => {
    panel.hidden = !isOpen;
    toggle.ariaExpanded = String(isOpen);
  };
  let isStarted = false;
  toggle.hidden = false;
  otherToggle.addEventListener("click", () => setOpen(false));
  setAction("code-toggle", async () => {
    if (!isStarted) {
      const { startCodePanel } = await importCodePanel().catch((cause: unknown) => {
        throw new Error("The editor could not be loaded. Try again in a moment.", { cause });
      });
      await startCodePanel(arena);
      isStarted = true;
    }
    if (otherToggle.ariaExpanded === "true") {
      otherToggle.click();
    }
    setOpen(panel.hidden);
  });
}

function addGripperButton(arena: Arena): void {
  const button = getElement("gripper");
  const isHolding = () =>
    arena
      .getScoreboard()
      ?.players.some(
        ({ participantId, heldBodyId }) => participantId === arena.participantId && heldBodyId,
      );
  button.hidden = false;
  button.onclick = () => reportOutcome(arena.setGripper(!isHolding()));
  addShortcutListener(({ key, repeat }) => key.toLowerCase() === "g" && !repeat && button.click());
  arena.on("tick", () => (button.ariaPressed = String(isHolding())));
}

export async function openArenaPage(link: PageLink, arenaId: number): Promise<void> {
  const [arena, renderer] = await Promise.all([
    joinWithStoredIdentity(link, arenaId),
    Renderer.create(getElement("stage")),
  ]);
  // For the browser's console and for tests.
  Object.assign(window, { arena, camera: renderer.camera });

  showHeading(arena.name, arena.participantName || ROLE_LABELS[arena.role]);
  showPage("arena-page");
  startStatusBar(arena);
  const cameraControls = new CameraControls(renderer, arena);
  let tools: PointerTools | undefined;
  if (arena.role !== "spectator") {
    getElement("participant-controls").hidden = false;
    tools = new PointerTools(arena, renderer.camera);
    cameraControls.setGestureHandler(tools);
    startSteering(arena);
    addCodeToggle(arena);
    if (arena.getMatch()?.gripperReach) {
      addGripperButton(arena);
    }
    getElement("return-rover").hidden = false;
    getElement("return-rover").onclick = () => reportOutcome(arena.returnRover());
  }
  const roster = startPanels(link, arena, cameraControls);
  const matchDisplay = arena.getMatch() && new MatchDisplay(arena, cameraControls);
  const nameSource = roster ?? (matchDisplay && new ApprovedNames(arena));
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
}
