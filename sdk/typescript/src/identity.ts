// Keeps one identity for each link and name. The Python SDK uses the same keys.
import { createIdentity, loadIdentity, storeIdentity } from "#platform";
import { isTokenError, type JoinResponse, readTokenClaims } from "./http.js";

/** Joins with the stored identity if it is valid, and otherwise stores a new one. */
export async function joinWithStoredIdentity(
  linkToken: string,
  name: string,
  joinWithToken: (token: string) => Promise<JoinResponse>,
): Promise<JoinResponse> {
  const joinIfValid = async (token: string) => {
    try {
      readTokenClaims(token.trim());
      return await joinWithToken(token.trim());
    } catch (error) {
      if (!isTokenError(error)) {
        throw error;
      }
    }
  };
  const lowerCaseName = name.trim().normalize().toLowerCase();
  const key = `${linkToken}\n${foldCase(lowerCaseName)}`;
  // The tokens of one link differ if its teacher copies it with another token, or after a new key.
  const { arenaId, linkId, linkNonce, subject } = readTokenClaims(linkToken);
  const linkKey =
    linkNonce && !subject ? `${arenaId} ${linkId} ${linkNonce}\n${foldCase(lowerCaseName)}` : key;
  // Release 0.2.0 stored identities under the lower-case name.
  const ownToken =
    (await useStorage(() => loadIdentity(key))) ??
    (await useStorage(() => loadIdentity(`${linkToken}\n${lowerCaseName}`)));
  const sharedToken = await useStorage(() => loadIdentity(linkKey));
  const storedToken = ownToken ?? sharedToken;
  let join = await joinIfValid(storedToken ?? "");
  if (!join && sharedToken !== storedToken) {
    // After a removal, another token of the link may have stored the new identity.
    join = await joinIfValid(sharedToken ?? "");
  }
  if (!join) {
    const newJoin = await joinWithToken(linkToken);
    // Concurrent programs all adopt the identity of the first one that creates this entry.
    const entryKey = storedToken === null ? key : `${key}\n${storedToken}`;
    const token = await useStorage(() => createIdentity(entryKey, newJoin.token));
    join = (token !== newJoin.token && (await joinIfValid(token ?? ""))) || newJoin;
  }
  for (const storedKey of new Set([key, linkKey])) {
    await useStorage(() => storeIdentity(storedKey, join.token));
  }
  return join;
}

/** Also equates ß with SS, and the Turkish ı and İ with I. */
function foldCase(lowerCaseName: string): string {
  return lowerCaseName.toUpperCase().toLowerCase().replaceAll("i\u0307", "i").normalize();
}

/** Returns null if the storage is unusable, so that the identity lasts for this run. */
async function useStorage<Result>(operation: () => Promise<Result>): Promise<Result | null> {
  try {
    return await operation();
  } catch {
    return null;
  }
}
