import type { Api } from "tickarena";
import { importWithRetry } from "./dom";

/** The editors are loaded on demand, so that joining a lesson does not download them. */
export function importCodePanel(): Promise<typeof import("./code/code_panel")> {
  return importWithRetry(() => import("./code/code_panel")).catch((cause: unknown) => {
    throw new Error("The editor could not be loaded. Try again in a moment.", { cause });
  });
}

/** Shows a teacher the programs of one student. */
export async function showPrograms(
  api: Api,
  arenaId: number,
  participantId: number,
  name: string,
  selection?: { id: number; version: number },
): Promise<void> {
  const { showProgramsDialog } = await importCodePanel();
  await showProgramsDialog({
    api,
    arenaId,
    participantIds: [participantId],
    title: `Programs of ${name}`,
    selection,
  });
}
