import {
  Api,
  type Arena,
  isRetryable,
  joinArena,
  readTokenClaims,
  type TickarenaError,
} from "tickarena";
import { getElement, setText, showNotice, showPage } from "./dom";
import { makeLink, type PageLink } from "./links";
import { describeError } from "./messages";
import { reloadWhenLinkOpens, WAITING_TEXT } from "./retries";
import { STATUS_TEXTS } from "./status_bar";
import { readJsonItem, writeItem } from "./storage";

const JOIN_TIMEOUT_MS = 60_000;
/** After this time, the page says why it is waiting, or shows the form without the link's check. */
const RESPONSE_TIMEOUT_MS = 2000;

interface Identity {
  name?: string;
  identityToken?: string;
}

interface NavigateEvent extends Event {
  destination: { url: string; sameDocument: boolean };
}

/** Reports a damaged, expired or revoked link, before the student types a name. */
async function checkLink(link: PageLink, arenaId: number): Promise<void> {
  const timeout = new Promise((resolve) => setTimeout(resolve, RESPONSE_TIMEOUT_MS));
  await Promise.race([new Api(link).listExperiments(arenaId), timeout]).catch((error: unknown) => {
    if (!isRetryable(error)) {
      throw error;
    }
  });
}

/** Classroom computers are shared, so `previous` is offered and never assumed. */
function askForIdentity(previous: Identity | undefined, problem: string): Promise<Identity> {
  const input = getElement<HTMLInputElement>("student-name");
  getElement("rejoin").hidden = !previous;
  setText("rejoin", `Continue as ${previous?.name}`);
  setText("join-error", problem);
  showPage("join-page");
  input.focus();
  return new Promise((resolve) => {
    getElement("rejoin").onclick = () => resolve(previous ?? {});
    getElement("join-form").onsubmit = (event) => {
      event.preventDefault();
      resolve({ name: input.value.trim() });
    };
  });
}

/** Keeps trying for as long as the servers are unavailable. */
async function joinWhenAvailable(link: PageLink, identity: Identity): Promise<Arena> {
  const showReason = (reason = "") => showNotice("Joining the arena…", reason);
  showReason();
  const timer = setTimeout(showReason, RESPONSE_TIMEOUT_MS, WAITING_TEXT);
  let claimsRover: boolean | undefined;
  try {
    for (;;) {
      try {
        return await joinArena(link.url, {
          ...identity,
          claimsRover,
          storesIdentity: link.role === "student",
          timeoutMs: JOIN_TIMEOUT_MS,
          onStatus: (status) => {
            if (["full", "suspended", "paused", "waiting"].includes(status)) {
              clearTimeout(timer);
              showReason(STATUS_TEXTS[status].banner);
            }
          },
        });
      } catch (error) {
        const { code } = error as TickarenaError;
        if (identity.identityToken && code === "unauthenticated") {
          // The cluster's key was replaced. The link may be signed with a key that is still valid.
          identity = { name: identity.name };
        } else if (code === "arena_full" || code === "participant_blocked") {
          // The student can still watch, and steering repeats the claim.
          claimsRover = false;
        } else if (!isRetryable(error)) {
          throw error;
        }
      }
    }
  } finally {
    clearTimeout(timer);
  }
}

/** Returns the text for the name form, or undefined if no other name or identity would help. */
function describeJoinProblem(error: TickarenaError, identity: Identity): string | undefined {
  if (error.code === "token_revoked" && identity.identityToken) {
    return "The teacher has removed you from this arena.";
  }
  if (error.code === "limit_exceeded") {
    return "This link or its arena is full. Ask your teacher, and then try again.";
  }
  return ["invalid_argument", "malformed", "too_large"].includes(error.code)
    ? describeError(error)
    : undefined;
}

/** Leads the next student at this tab to the name form. `tabKey` is that of a link without a name. */
function allowStudentChange(link: PageLink, tabKey: string): void {
  const forgetIdentity = () => writeItem("sessionStorage", tabKey, "");
  addEventListener("popstate", forgetIdentity);
  // Firefox has no popstate event for a navigation to the link that is already open.
  const openLink = location.href;
  (window as { navigation?: EventTarget }).navigation?.addEventListener("navigate", (event) => {
    const { url, sameDocument } = (event as NavigateEvent).destination;
    if (sameDocument && url === openLink && url === location.href) {
      forgetIdentity();
      setTimeout(() => location.reload());
    }
  });
  const button = getElement("change-student");
  button.hidden = false;
  button.onclick = () => {
    history.replaceState(null, "", makeLink(link.token));
    forgetIdentity();
    location.reload();
  };
}

/**
 * A tab keeps its identity through a reload, and the SDK keeps one for each name of a student. A
 * student who opens a link anew is asked for a name, also in a tab that has had that link.
 */
export async function joinWithStoredIdentity(link: PageLink, arenaId: number): Promise<Arena> {
  const browserKey = `identity:${arenaId}:${link.token}`;
  const tabKey = browserKey + (link.name ?? "");
  const isStudent = link.role === "student";
  const needsName = isStudent && !link.name;
  const [navigation] = performance.getEntriesByType("navigation") as PerformanceNavigationTiming[];
  if (needsName && navigation.type === "navigate") {
    // A reload at the name form must not find the previous student either.
    writeItem("sessionStorage", tabKey, "");
  }
  let identity = readJsonItem<Identity>("sessionStorage", tabKey);
  identity ??= needsName ? undefined : { name: link.name };
  for (let problem: string | undefined; ; identity = undefined) {
    if (!identity) {
      await checkLink(link, arenaId);
      const previous = problem ? undefined : readJsonItem<Identity>("localStorage", browserKey);
      identity = await askForIdentity(previous, problem ?? "");
    }
    try {
      const arena = await joinWhenAvailable(link, identity);
      const text = JSON.stringify({ name: identity.name, identityToken: arena.identityToken });
      writeItem("sessionStorage", tabKey, text);
      arena.on("close", (error) => {
        if (error && ["not_found", "unauthenticated", "conflict"].includes(error.code)) {
          // A restore brings a missing arena back, and a valid link replaces an identity with a
          // deleted key.
          void reloadWhenLinkOpens(link, ["not_found"]).catch(() => undefined);
        }
      });
      if (isStudent) {
        if (!readTokenClaims(link.token).subject) {
          allowStudentChange(link, browserKey);
        }
        const isStored = writeItem("localStorage", browserKey, text);
        // The stored identity then leads a removed student to the form.
        arena.on(
          "close",
          (error) => isStored && error?.code === "token_revoked" && location.reload(),
        );
      }
      return arena;
    } catch (error) {
      problem = describeJoinProblem(error as TickarenaError, identity);
      if (!isStudent || !problem) {
        throw error;
      }
      getElement<HTMLInputElement>("student-name").value = identity.name ?? "";
    }
  }
}
