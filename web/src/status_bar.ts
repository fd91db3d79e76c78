import type { Arena, ArenaStatus } from "tickarena";
import { getElement, setText } from "./dom";
import { describeError } from "./messages";

interface StatusText {
  label: string;
  level: "good" | "warning" | "bad";
  banner?: string;
}

export const STATUS_TEXTS: Record<ArenaStatus, StatusText> = {
  live: { label: "Live", level: "good" },
  stale: { label: "Stale", level: "warning", banner: "What you see is behind the arena." },
  connecting: { label: "Reconnecting", level: "bad", banner: "Connection lost. Reconnecting…" },
  paused: {
    label: "Paused",
    level: "warning",
    banner: "The arena is waiting for its servers and will continue from this tick.",
  },
  overloaded: {
    label: "Overloaded",
    level: "warning",
    banner: "The servers are busy, so time runs slowly.",
  },
  full: {
    label: "Waiting",
    level: "warning",
    banner: "The servers have no room for more viewers. This page keeps trying.",
  },
  waiting: {
    label: "Waiting",
    level: "warning",
    banner: "The servers have no room for this arena now. It will run by itself once they do.",
  },
  suspended: { label: "Suspended", level: "bad", banner: "This arena was stopped after a fault." },
  closed: { label: "Closed", level: "bad" },
};

const TEACHER_PAUSE_TEXT: StatusText = {
  label: "Paused",
  level: "warning",
  banner: "Paused by the teacher",
};

const NO_ROVER_TEXT: StatusText = {
  ...STATUS_TEXTS.live,
  banner: "You have no rover: it was removed, or there was no room. Steer to get a new one.",
};
/** After a restore, a rover is unknown until the session has opened again. */
const NO_ROVER_TICK_COUNT_MIN = 60;

/** Slow enough to read, and to compare between two screens. */
const FIGURE_INTERVAL_TICKS = 30;

/** Keeps the tick, the state hash and the status in the page's header current. */
export function startStatusBar(arena: Arena, liveLabel = "Live"): void {
  let closeText: string | undefined;
  let noRoverTickCount = 0;
  const getStatusText = () => {
    if (arena.status !== "live") {
      return STATUS_TEXTS[arena.status];
    }
    if (arena.getProperties()?.isPaused) {
      return TEACHER_PAUSE_TEXT;
    }
    return noRoverTickCount < NO_ROVER_TICK_COUNT_MIN ? STATUS_TEXTS.live : NO_ROVER_TEXT;
  };
  const showFigures = () => {
    setText("tick", String(arena.tickInfo.tick));
    setText("hash", arena.tickInfo.stateHash);
  };
  const update = () => {
    const { label, level, banner = closeText } = getStatusText();
    setText("status", label === STATUS_TEXTS.live.label ? liveLabel : label);
    getElement("status").dataset.level = level;
    setText("banner", banner ?? "");
    getElement("banner").hidden = banner === undefined;
    // A view that is not live may stay at its tick, which must then be the one shown.
    if (arena.status !== "live" || arena.tickInfo.tick % FIGURE_INTERVAL_TICKS === 0) {
      showFigures();
    }
  };
  arena.on("status", update);
  arena.on("tick", () => {
    noRoverTickCount = arena.role !== "student" || arena.getRover() ? 0 : noRoverTickCount + 1;
    update();
  });
  arena.on("close", (error) => {
    closeText = error && describeError(error);
    update();
  });
  getElement("status-bar").hidden = false;
  showFigures();
  update();
}
