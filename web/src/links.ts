import type { Endpoint } from "tickarena";
import { showToast } from "./dom";

/** Returns a link that opens the replay of the token's arena at `tick`. */
export function makeReplayLink({ baseUrl, token }: Endpoint, tick: number): string {
  return `${baseUrl}/#token=${token}&replay=${tick}`;
}

export async function shareLink(url: string, description: string): Promise<void> {
  try {
    await navigator.clipboard.writeText(url);
    showToast(`The ${description} is on your clipboard.`);
  } catch {
    // Browsers deny the clipboard to a page without HTTPS.
    prompt(`Copy the ${description}:`, url);
  }
}
