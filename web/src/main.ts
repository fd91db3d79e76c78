import { isRetryable } from "tickarena";
import { openArenaPage } from "./arena_page";
import { openDashboardPage } from "./dashboard_page";
import { getElement, showNotice } from "./dom";
import { makeLink, type PageLink, readPageLink } from "./links";
import { describeError } from "./messages";
import { reloadWhenLinkOpens, WAITING_TEXT } from "./retries";
import { readItem, writeItem } from "./storage";

/** The browsers' and the bundler's messages for a part of the app that was not downloaded. */
const IMPORT_FAILURE_PATTERN = /dynamically imported module|module script failed|preload CSS/;
const RELOAD_DELAY_KEY = "reload-delay";
const RELOAD_DELAY_INCREMENT_MS = 3000;
const RELOAD_DELAY_MAX_MS = 30_000;

async function openPage(): Promise<void> {
  const link = readPageLink();
  if (!link) {
    showNotice(
      "Open a link to join an arena",
      "Students and spectators get their link from the teacher. If you run this server, " +
        "“tickarena up” has printed the links in your terminal.",
    );
    return;
  }
  try {
    await openLink(link);
    if (readItem("sessionStorage", RELOAD_DELAY_KEY)) {
      writeItem("sessionStorage", RELOAD_DELAY_KEY, "");
    }
  } catch (error) {
    if (!isRetryable(error) && !IMPORT_FAILURE_PATTERN.test(String(error))) {
      throw error;
    }
    showNotice("Loading…", WAITING_TEXT);
    // The link may open while what this page needs stays unavailable.
    const delayMs = Number(readItem("sessionStorage", RELOAD_DELAY_KEY) ?? 0);
    const nextDelayMs = Math.min(delayMs + RELOAD_DELAY_INCREMENT_MS, RELOAD_DELAY_MAX_MS);
    writeItem("sessionStorage", RELOAD_DELAY_KEY, String(nextDelayMs));
    await new Promise((resolve) => setTimeout(resolve, delayMs));
    await reloadWhenLinkOpens(link);
  }
}

async function openLink(link: PageLink): Promise<void> {
  const { arenaId } = link;
  if (arenaId === undefined && !link.isEditor) {
    return openDashboardPage(link);
  }
  if (link.isAccount) {
    getElement("home").hidden = false;
    getElement("home").onclick = () => location.assign(makeLink(link.token));
  }
  if (arenaId === undefined || link.isEditor) {
    return (await import("./scene_editor/editor_page")).openEditorPage(link);
  }
  if (link.replayTick === undefined && link.experimentId === undefined) {
    return openArenaPage(link, arenaId);
  }
  // Loaded on demand, so that joining a lesson does not download the plots.
  const { openReplayPage } = await import("./replay_page");
  return openReplayPage(link, arenaId);
}

// Unlike hashchange, this also follows a navigation to the link that is already open.
addEventListener("popstate", () => location.reload());
openPage().catch((error: unknown) => showNotice("This link did not open", describeError(error)));
