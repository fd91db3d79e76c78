import { type Arena, type Endpoint, joinArena } from "tickarena";
import { CameraControls } from "./camera_controls";
import { getElement, showHeading, showPage } from "./dom";
import { PointerTools } from "./pointer_tools";
import { Playback } from "./render/playback";
import { Renderer } from "./render/renderer";
import { startStatusBar } from "./status_bar";
import { startSteering } from "./steering";
import { startTeacherPanel } from "./teacher_panel";

const JOIN_TIMEOUT_MS = 60_000;

/** The identity is kept per tab: a reload has the same rover, and another window gets its own. */
async function joinWithStoredIdentity({ token }: Endpoint): Promise<Arena> {
  const key = `identity:${token}`;
  const identityToken = sessionStorage.getItem(key) ?? undefined;
  const arena = await joinArena(location.href, { identityToken, timeoutMs: JOIN_TIMEOUT_MS });
  sessionStorage.setItem(key, arena.identityToken);
  return arena;
}

export async function openArenaPage(endpoint: Endpoint): Promise<void> {
  const stage = getElement("stage");
  const renderer = await Renderer.create(stage);
  const arena = await joinWithStoredIdentity(endpoint);
  // For the browser's console and for tests.
  Object.assign(window, { arena, camera: renderer.camera });

  showHeading(arena.name, arena.role);
  showPage("arena-page");
  startStatusBar(arena);
  const cameraControls = new CameraControls(renderer, arena);
  let tools: PointerTools | undefined;
  if (arena.role !== "spectator") {
    getElement("participant-controls").hidden = false;
    tools = new PointerTools(arena, renderer.camera);
    cameraControls.setGestureHandler(tools);
    startSteering(arena);
  }
  if (arena.role === "teacher") {
    startTeacherPanel(arena, cameraControls);
  }

  const playback = new Playback();
  const addTick = () => playback.addTick(arena.tickInfo.tick, arena.getBodyTable());
  addTick();
  arena.on("tick", () => document.hidden || addTick());
  document.addEventListener("visibilitychange", () => {
    if (!document.hidden && arena.status === "stale") {
      arena.resync();
    }
  });
  const drawFrame = () => {
    requestAnimationFrame(drawFrame);
    const table = playback.sampleTable();
    cameraControls.update(table);
    renderer.draw(arena, table, {
      participantId: arena.participantId,
      ...tools?.getHighlight(),
    });
  };
  drawFrame();
}
