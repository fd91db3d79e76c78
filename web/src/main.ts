import { Api, parseLink, readTokenClaims } from "tickarena";
import { openArenaPage } from "./arena_page";
import { openDashboardPage } from "./dashboard_page";
import { showNotice } from "./dom";
import { describeError } from "./messages";

async function openPage(): Promise<void> {
  if (!location.hash.includes("token=")) {
    showNotice(
      "Open a link to join an arena",
      "Students and spectators get their link from the teacher. If you run this server, " +
        "“tickarena up” has printed the links in your terminal.",
    );
    return;
  }
  const endpoint = parseLink(location.href);
  const replayTick = new URLSearchParams(location.hash.slice(1)).get("replay");
  if (readTokenClaims(endpoint.token).arenaId === undefined) {
    await openDashboardPage(new Api(endpoint));
  } else if (replayTick !== null) {
    // Loaded on demand, because students never need it.
    const { openReplayPage } = await import("./replay_page");
    await openReplayPage(endpoint, Number(replayTick) || 0);
  } else {
    showNotice("Joining the arena…");
    await openArenaPage(endpoint);
  }
}

addEventListener("hashchange", () => location.reload());
openPage().catch((error: unknown) => showNotice("This link did not open", describeError(error)));
