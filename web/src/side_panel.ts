import { getElement, setText } from "./dom";

const OPEN_WINDOW_WIDTH_MIN_PX = 700;
const RESPONSE_TIMEOUT_MS = 2000;

/**
 * Shows the sections of the side panel that have one of `sectionIds`, and its toggle. On a window
 * narrower than `windowWidthMinPx` the panel starts closed.
 */
export function showSidePanel(
  label: string,
  sectionIds: string[],
  startsOpen: boolean,
  windowWidthMinPx = OPEN_WINDOW_WIDTH_MIN_PX,
): void {
  const toggle = getElement("panel-toggle");
  const setOpen = (isOpen: boolean) => {
    getElement("panel").hidden = !isOpen;
    toggle.ariaExpanded = String(isOpen);
  };
  sectionIds.forEach((id) => (getElement(id).hidden = false));
  setText("panel-toggle", label);
  toggle.hidden = false;
  toggle.onclick = () => setOpen(toggle.ariaExpanded !== "true");
  setOpen(startsOpen && innerWidth >= windowWidthMinPx);
}

/**
 * While the panel is in view, calls `refresh`, and again `intervalMs` after each call. Calls
 * `onOutdated` when the last successful call is too old to be shown as current.
 */
export function pollWhileVisible(
  refresh: () => Promise<void>,
  intervalMs: number,
  onOutdated = (): void => undefined,
): void {
  let pollTimer: ReturnType<typeof setTimeout> | undefined;
  let expiryTimer: typeof pollTimer;
  let isPolling = false;
  const poll = async () => {
    if (isPolling || document.hidden || getElement("panel").hidden) {
      return;
    }
    isPolling = true;
    clearTimeout(pollTimer);
    try {
      await refresh();
      clearTimeout(expiryTimer);
      expiryTimer = setTimeout(onOutdated, intervalMs + RESPONSE_TIMEOUT_MS);
    } catch {
      onOutdated();
    }
    isPolling = false;
    pollTimer = setTimeout(startPoll, intervalMs);
  };
  const startPoll = () => void poll();
  getElement("panel-toggle").addEventListener("click", () => setTimeout(startPoll));
  document.addEventListener("visibilitychange", startPoll);
  // After the caller has opened the panel. A closed one sends nothing, however large the audience.
  queueMicrotask(startPoll);
}
