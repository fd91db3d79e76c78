import { getElement, setText } from "./dom";

/** On a narrower window the panel starts closed. */
const OPEN_WINDOW_WIDTH_MIN_PX = 700;

/** Shows the sections of the side panel that have one of `sectionIds`, and its toggle. */
export function showSidePanel(label: string, sectionIds: string[], startsOpen: boolean): void {
  const toggle = getElement("panel-toggle");
  const setOpen = (isOpen: boolean) => {
    getElement("panel").hidden = !isOpen;
    toggle.ariaExpanded = String(isOpen);
  };
  sectionIds.forEach((id) => (getElement(id).hidden = false));
  setText("panel-toggle", label);
  toggle.hidden = false;
  toggle.onclick = () => setOpen(toggle.ariaExpanded !== "true");
  setOpen(startsOpen && innerWidth >= OPEN_WINDOW_WIDTH_MIN_PX);
}

/** While the panel is in view, calls `refresh`, and again `intervalMs` after each call. */
export function pollWhileVisible(refresh: () => Promise<void>, intervalMs: number): void {
  const poll = async () => {
    if (!document.hidden && !getElement("panel").hidden) {
      // The status in the header already reports a lost connection, and the next poll recovers.
      await refresh().catch(() => undefined);
    }
    setTimeout(() => void poll(), intervalMs);
  };
  getElement("panel-toggle").addEventListener("click", () => void refresh().catch(() => undefined));
  // After the caller has opened the panel. A closed one sends nothing, however large the audience.
  queueMicrotask(() => void poll());
}
