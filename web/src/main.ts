import { openArenaPage } from "./arena_page";
import { openDashboardPage } from "./dashboard_page";
import { getElement, showNotice } from "./dom";
import { makeLink, readPageLink } from "./links";
import { describeError } from "./messages";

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
