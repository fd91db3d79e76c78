import { Api, type Arena, isRetryable, joinArena, type TickarenaError } from "tickarena";
import { getElement, setText, showNotice, showPage } from "./dom";
import type { PageLink } from "./links";

const JOIN_TIMEOUT_MS = 60_000;

interface Identity {
  name?: string;
  identityToken?: string;
}

function readIdentity(storage: Storage, key: string): Identity | undefined {
  return (JSON.parse(storage.getItem(key) ?? "null") as Identity | null) ?? undefined;
}

/** Classroom computers are shared, so `previous` is offered and never assumed. */
async function askForIdentity(
  link: PageLink,
  arenaId: number,
  previous?: Identity,
): Promise<Identity> {
  // Any request reports a damaged, expired or revoked link, before the student types a name.
  await new Api(link).listExperiments(arenaId).catch((error: unknown) => {
    if (!isRetryable(error)) {
      throw error;
    }
  });
  const input = getElement<HTMLInputElement>("student-name");
  getElement("rejoin").hidden = !previous;
  setText("rejoin", `Continue as ${previous?.name}`);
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

/** A tab keeps its identity through a reload. A student in a new tab may return to the last one. */
export async function joinWithStoredIdentity(link: PageLink, arenaId: number): Promise<Arena> {
  const key = `identity:${arenaId}:${link.token}`;
  const isStudent = link.role === "student";
  const identity =
    readIdentity(sessionStorage, key) ??
    (isStudent && !link.name
      ? await askForIdentity(link, arenaId, readIdentity(localStorage, key))
      : { name: link.name });
  showNotice("Joining the arena…");
  const arena = await joinArena(link.url, { ...identity, timeoutMs: JOIN_TIMEOUT_MS }).catch(
    (error: TickarenaError) => {
      throw error.code === "limit_exceeded"
        ? new Error("This link or its arena is full. Ask your teacher for a new link.")
        : error;
    },
  );
  const text = JSON.stringify({ name: identity.name, identityToken: arena.identityToken });
  sessionStorage.setItem(key, text);
  if (isStudent) {
    localStorage.setItem(key, text);
  }
  return arena;
}
